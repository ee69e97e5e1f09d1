#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <set>

#include "cli/link_conflicts.h"
#include "cli/local_files.h"
#include "cli/request_markers.h"
#include "cli/stage.h"
#include "cli/transfer.h"
#include "cli/walk.h"
#include "common/parallel.h"
#include "common/path.h"
#include "http/message.h"

namespace fta::cli {
namespace {

namespace fs = std::filesystem;

// Short, so that an interrupted command leaves no lasting pins. A file whose pin expires is staged again.
constexpr double kPinLifetimeS = 6 * 3600;

Status set_modification_time(const File& file, double time_s) {
  const auto time_us = static_cast<int64_t>(time_s * 1e6);
  const std::array<timespec, 2> times = {{{0, UTIME_OMIT}, {time_us / 1'000'000, time_us % 1'000'000 * 1000}}};
  // A file system that maps owners can refuse this.
  if (::futimens(file.get_descriptor(), times.data()) == 0 || errno == EPERM || errno == EOPNOTSUPP) return {};
  return make_system_error("futimens", file.get_path());
}

Result<bool> has_local_copy(client::Client& client, const fs::path& local_path, const RemoteFile& remote) {
  std::error_code ignored;
  const fs::file_status status = fs::status(local_path, ignored);
  if (!fs::exists(fs::symlink_status(local_path, ignored))) return false;
  // The final rename would replace a device, a pipe or a dangling link.
  if (!fs::is_regular_file(status)) {
    return make_error(ErrorCode::invalid_argument, "{} exists and is not a regular file", local_path.string());
  }
  const auto file = File::open(local_path, O_RDONLY);
  if (!file || file->get_size() != remote.size) return false;
  return has_same_content(FTA_TRY(client.get_entry(remote.path)), *file);
}

// `put -r` of an interrupted download archives its partial files too.
std::set<fs::path> list_partial_names(const RemoteTree& tree) {
  std::set<fs::path> names;
  for (const RemoteFile& file : tree.files) {
    if (file.path.ends_with(kPartialSuffix)) names.insert(fs::path(file.path).filename());
  }
  return names;
}

// The partial file takes none of `reserved_names`.
Status download_file(client::Client& client, const RemoteFile& remote, const fs::path& destination,
                     const std::set<fs::path>& reserved_names, const client::CallOptions& options,
                     const std::function<void(int64_t)>& set_offset) {
  // Like cp, this replaces the target of a link, and keeps the permissions of the previous file.
  std::error_code error;
  const fs::file_status previous = fs::status(destination, error);
  const fs::path local_path = fs::is_symlink(destination, error) ? fs::canonical(destination, error) : destination;
  if (local_path.empty())
    return make_error(ErrorCode::invalid_argument, "{}: {}", destination.string(), error.message());
  // File ids name immutable content, so what an earlier command left under this name is a prefix of the same bytes.
  fs::path partial_path = get_partial_path(local_path, remote.file_id.value);
  while (reserved_names.contains(partial_path.filename())) partial_path += kPartialSuffix;
  const File file = FTA_TRY(open_partial_file(partial_path, local_path));
  if (fs::exists(previous)) {
    fs::permissions(partial_path,
                    (previous.permissions() & fs::perms::all) | fs::perms::owner_read | fs::perms::owner_write, error);
  }
  int64_t written_bytes = FTA_TRY(mark_as_local(file.get_size()));
  // At least the last byte comes from the server, which confirms that the file still exists.
  client::Download download{.path = remote.path,
                            .offset = std::min(written_bytes, std::max<int64_t>(remote.size - 1, 0)),
                            .etag = http::format_etag(remote.file_id)};
  download.adler32 = FTA_TRY(compute_file_checksums(file, download.offset)).adler32;
  download.sink = [&](int64_t offset, std::string_view data) {
    written_bytes = std::max(written_bytes, offset + std::ssize(data));
    set_offset(offset);
    return mark_as_local(file.write_at(offset, data));
  };
  const auto digest = client.get_file(download, options);
  if (!digest) {
    // A refused token says nothing about the bytes that have arrived.
    const ErrorCode code = digest.error().code;
    const bool is_refused = code == ErrorCode::unauthenticated || code == ErrorCode::permission_denied;
    const bool is_resumable = written_bytes > 0 && (digest.error().is_retryable() || is_refused);
    if (!is_resumable) FTA_TRY(mark_as_local(remove_file(partial_path)));
    return tl::unexpected(digest.error());
  }
  if (written_bytes > digest->size) FTA_TRY(mark_as_local(file.truncate(digest->size)));
  FTA_TRY(mark_as_local(file.check_deferred_writes()));
  FTA_TRY(mark_as_local(set_modification_time(file, remote.created_at_s)));
  return mark_as_local(rename_partial_file(file, local_path));
}

// Downloads what is on disk while the rest is recalled, and releases each recalled file after its download.
class TreeDownload {
 public:
  TreeDownload(const Session& session, const RemoteTree& tree, int job_count,
               std::function<fs::path(const std::string&)> get_local_path, fs::path marker_directory,
               TransferBatch& batch)
      : session_(session),
        tree_(tree),
        partial_names_(list_partial_names(tree)),
        job_count_(job_count),
        get_local_path_(std::move(get_local_path)),
        marker_directory_(std::move(marker_directory)),
        batch_(batch) {}

  // `conflicts` has the error of each path that is not to be downloaded.
  Status run_download(const std::map<std::string, Error>& conflicts) {
    // First, because the archive can have a copy of a marker, which this removes.
    FTA_TRY(end_abandoned_requests(session_.client, marker_directory_));
    std::vector<std::string> online_paths;
    FTA_TRY(run_in_parallel(tree_.files.size(), job_count_, [&](size_t index) {
      const RemoteFile& file = tree_.files[index];
      const auto conflict = conflicts.find(file.path);
      return conflict == conflicts.end() ? classify_file(file, online_paths) : fail_file(file.path, conflict->second);
    }));
    do {
      std::vector<std::string> request_ids;
      Status status = run_round(std::exchange(online_paths, {}), request_ids);
      for (const std::string& request_id : request_ids) {
        const Status deleted = end_marked_request(session_.client, marker_directory_, request_id);
        if (!deleted)
          batch_.get_progress().print_notice(add_subject("stage request " + request_id, deleted.error()).message);
      }
      if (!status) return status;
    } while (!offline_paths_.empty());
    return {};
  }

 private:
  Status classify_file(const RemoteFile& file, std::vector<std::string>& online_paths) {
    const Result<bool> is_present = has_local_copy(session_.client, get_local_path_(file.path), file);
    if (is_present != false) {
      return batch_.run_transfer(file.path, file.size, [&](const auto&) { return is_present.map(std::logical_not()); });
    }
    const std::lock_guard lock(mutex_);
    (is_online(file.locality) ? online_paths : offline_paths_).push_back(file.path);
    return {};
  }

  Status run_round(const std::vector<std::string>& online_paths, std::vector<std::string>& request_ids) {
    const std::vector<std::string> staged_paths = std::exchange(offline_paths_, {});
    std::vector<File> markers;
    int64_t file_count = 0;
    for (const auto part : client::split_paths(staged_paths)) {
      auto request_id = session_.client.stage_files(part, kPinLifetimeS);
      if (!request_id && request_id.error().code == ErrorCode::permission_denied) {
        // Only GET tells whether another user's pin will bring a file back.
        FTA_TRY(download_files(part, /*can_stage=*/false));
        continue;
      }
      request_ids.push_back(FTA_TRY(std::move(request_id)));
      if (auto marker = create_request_marker(marker_directory_, request_ids.back())) {
        markers.push_back(std::move(*marker));
      } else {
        batch_.get_progress().print_notice(fmt::format("{}; if this command is killed, run `fta release --request {}`",
                                                       marker.error().message, request_ids.back()));
      }
      file_count += std::ssize(part);
    }
    if (file_count > 0) {
      batch_.get_progress().print_notice(fmt::format("recalling {} from tape", format_count(file_count, "file")));
    }
    FTA_TRY(download_files(online_paths));
    std::vector<std::string> out_of_scope_paths;
    FTA_TRY(wait_for_recalls(
        session_, request_ids, batch_.get_progress(),
        [&](const std::string& request_id, const auto& paths) -> Status {
          FTA_TRY(download_files(paths));
          return session_.client.release_files(request_id, paths);
        },
        &out_of_scope_paths));
    return download_files(out_of_scope_paths, /*can_stage=*/false);
  }

  Status fail_file(const std::string& path, const Error& error) {
    return batch_.run_transfer(path, 0, [&](const auto&) -> Result<bool> { return tl::unexpected(error); });
  }

  // With `can_stage`, files that are not on disk are left for the next round.
  Status download_files(std::span<const std::string> paths, bool can_stage = true) {
    return run_in_parallel(paths.size(), job_count_, [&](size_t index) -> Status {
      const auto file = std::ranges::lower_bound(tree_.files, paths[index], {}, &RemoteFile::path);
      FTA_CHECK(file != tree_.files.end() && file->path == paths[index]);
      Status status = batch_.run_transfer(file->path, file->size, [&](const auto& set_offset) -> Result<bool> {
        const client::CallOptions options = session_.make_transfer_options(batch_.get_progress(), file->size);
        FTA_TRY(
            download_file(session_.client, *file, get_local_path_(file->path), partial_names_, options, set_offset));
        return true;
      });
      if (status || status.error().code != ErrorCode::not_on_disk) return status;
      if (!can_stage) {
        return fail_file(file->path,
                         {ErrorCode::permission_denied, "it is not on disk, and recalling it needs storage.stage"});
      }
      const std::lock_guard lock(mutex_);
      offline_paths_.push_back(file->path);
      return {};
    });
  }

  const Session& session_;
  const RemoteTree& tree_;
  const std::set<fs::path> partial_names_;
  const int job_count_;
  const std::function<fs::path(const std::string&)> get_local_path_;
  const fs::path marker_directory_;
  TransferBatch& batch_;
  std::mutex mutex_;
  std::vector<std::string> offline_paths_;
};

}  // namespace

Status get_files(const Session& session, const TransferOptions& options) {
  const std::string root = FTA_TRY(normalize_path(options.path));
  const catalog::Entry root_entry = FTA_TRY(session.client.get_entry(root));
  if (root_entry.is_directory && !options.is_recursive) {
    return make_error(ErrorCode::is_a_directory, "{} is a directory; -r downloads it", root);
  }
  fs::path local_root = options.local_path;
  std::error_code ignored;
  if (!root_entry.is_directory && (!local_root.has_filename() || fs::is_directory(local_root, ignored))) {
    local_root /= fs::path(root).filename();
  }
  const auto get_local_path = [&](const std::string& path) {
    return path == root ? local_root : local_root / path.substr(join_path(root, "").size());
  };
  const RemoteTree tree = FTA_TRY(list_tree(session.client, root, root_entry));
  FTA_TRY(create_local_directory(local_root.parent_path()));
  if (root_entry.is_directory) FTA_TRY(create_local_directory(local_root));

  int64_t total_bytes = 0;
  for (const RemoteFile& file : tree.files) total_bytes += file.size;
  TransferBatch batch(session, tree.files.size(), total_bytes);
  for (const std::string& directory : tree.directories) {
    const Status status = create_local_directory(get_local_path(directory));
    if (!status) batch.get_progress().add_failure(directory, status.error());
  }
  for (const Error& error : tree.omissions) batch.get_progress().add_failure(root, error);
  fs::path marker_directory = "." / local_root.parent_path();
  std::map<std::string, Error> conflicts;
  if (root_entry.is_directory) {
    const auto writable_directory = std::ranges::find_if(tree.directories, [&](const std::string& directory) {
      return ::access(get_local_path(directory).c_str(), W_OK) == 0;
    });
    marker_directory = writable_directory == tree.directories.end() ? local_root : get_local_path(*writable_directory);
    conflicts = FTA_TRY(find_link_conflicts(session.client, tree, root, local_root));
  }
  return batch.print_summary(
      "Downloaded",
      TreeDownload(session, tree, options.job_count, get_local_path, marker_directory, batch).run_download(conflicts));
}

}  // namespace fta::cli
