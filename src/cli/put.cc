#include <fcntl.h>

#include <numeric>

#include "cli/path_list.h"
#include "cli/transfer.h"
#include "cli/walk.h"
#include "common/parallel.h"
#include "common/path.h"

namespace fta::cli {
namespace {

namespace fs = std::filesystem;

// Up to this size a file is read twice, so that the server can refuse damaged content before it replaces anything.
constexpr int64_t kMaxPredigestedBytes = 16 << 20;

struct LocalFile {
  fs::path local_path;
  std::string path;
  int64_t size = 0;
  Status scan_status;  // An error if the archive cannot hold this entry.
};

struct LocalTree {
  std::vector<LocalFile> files;
  std::vector<std::string> empty_directories;
};

// Follows links to files. Anything else that the archive cannot hold fails alone; only the root throws.
void add_to_tree(const fs::directory_entry& entry, const std::string& path, bool is_root, LocalTree& tree) try {
  const auto reject = [&](const std::string& reason) {
    throw std::runtime_error(fmt::format("{}: {}", entry.path().string(), reason));
  };
  if (const auto normalized = normalize_path(path); !normalized) reject(normalized.error().message);
  if (entry.is_regular_file()) {
    tree.files.push_back({entry.path(), path, static_cast<int64_t>(entry.file_size())});
  } else if (entry.is_directory() && (is_root || !entry.is_symlink())) {
    fs::directory_iterator children(entry);
    if (children == fs::directory_iterator()) tree.empty_directories.push_back(path);
    for (const auto& child : children)
      add_to_tree(child, join_path(path, child.path().filename().string()), false, tree);
  } else {
    reject(entry.exists() ? "neither a regular file, a link to one, nor a directory" : "no such file or directory");
  }
} catch (const std::runtime_error& error) {
  if (is_root) throw;
  tree.files.push_back({entry.path(), path, 0, make_error(ErrorCode::invalid_argument, "{}", error.what())});
}

Result<LocalTree> scan_local_tree(const fs::path& root, const std::string& path) try {
  LocalTree tree;
  add_to_tree(fs::directory_entry(root), path, true, tree);
  std::ranges::sort(tree.files, {}, &LocalFile::path);
  return tree;
} catch (const std::runtime_error& error) {
  return make_error(ErrorCode::invalid_argument, "{}", error.what());
}

Result<std::optional<catalog::Entry>> find_entry(client::Client& client, const std::string& path) {
  auto entry = client.get_entry(path);
  if (entry) return std::move(*entry);
  if (entry.error().code == ErrorCode::not_found) return std::nullopt;
  return tl::unexpected(entry.error());
}

Status make_directories(client::Client& client, const std::string& path) {
  Status status = client.make_directory(path);
  if (!status && status.error().code == ErrorCode::parent_missing) {
    FTA_TRY(make_directories(client, fs::path(path).parent_path()));
    status = client.make_directory(path);
  }
  if (status || status.error().code != ErrorCode::already_exists) return status;
  if (FTA_TRY(client.get_entry(path)).is_directory) return {};
  return make_error(ErrorCode::not_a_directory, "{} is a file", path);
}

Result<bool> is_stored(client::Client& client, const std::string& path, const File& file) {
  const auto entry = FTA_TRY(find_entry(client, path));
  if (!entry || entry->locality == catalog::Locality::lost) return false;
  return has_same_content(*entry, file);
}

// Returns false if `skips_identical` and the archive has the file.
Result<bool> upload_file(client::Client& client, const LocalFile& local, bool may_replace, bool skips_identical,
                         const client::CallOptions& options, const std::function<void(int64_t)>& set_offset) {
  const File file = FTA_TRY(mark_as_local(File::open(local.local_path, O_RDONLY)));
  if (skips_identical && FTA_TRY(is_stored(client, local.path, file))) return false;
  std::error_code ignored;
  const auto modified_at = fs::last_write_time(local.local_path, ignored);
  client::Upload upload{.path = local.path, .size = local.size, .may_replace = may_replace};
  if (local.size <= kMaxPredigestedBytes) upload.adler32 = FTA_TRY(compute_file_adler32(file, local.size));
  upload.source = [&](int64_t offset, std::span<char> buffer) -> Status {
    const bool is_short = FTA_TRY(mark_as_local(file.read_at(offset, buffer))) < buffer.size();
    const bool is_last = offset + std::ssize(buffer) == local.size;
    if (is_short ||
        (is_last && (file.get_size() != local.size || fs::last_write_time(local.local_path, ignored) != modified_at))) {
      return make_error(ErrorCode::invalid_argument, "{} changed during the upload; nothing was stored",
                        file.get_path());
    }
    set_offset(offset);
    return {};
  };
  const auto digest = client.put_file(upload, options);
  if (digest) return true;
  if (digest.error().code != ErrorCode::already_exists) return tl::unexpected(digest.error());
  return make_error(ErrorCode::already_exists, "{} already exists{}; --force replaces it", local.path,
                    skips_identical ? ", and differs, is lost or has no CRC32C to compare" : "");
}

Status wait_for_archive(const Session& session, const std::vector<LocalFile>& files) {
  using catalog::Locality;
  std::vector<std::string> waiting_paths;
  waiting_paths.reserve(files.size());
  for (const LocalFile& file : files) waiting_paths.push_back(file.path);
  Progress progress(files.size(), 0);
  FTA_TRY(session.wait_until("the tape copies; the upload itself is durable", [&]() -> Result<bool> {
    const auto localities = FTA_TRY(session.client.get_localities(waiting_paths));
    size_t index = 0;
    for (std::string& path : std::exchange(waiting_paths, {})) {
      const std::optional<Locality> locality = localities[index++];
      if (locality == Locality::disk || locality == Locality::unavailable) {
        waiting_paths.push_back(std::move(path));
      } else if (!locality || locality == Locality::lost) {
        progress.add_failure(path, {ErrorCode::not_found, "it was deleted, moved or lost before it reached tape"});
      } else {
        progress.add_files();
      }
    }
    return waiting_paths.empty();
  }));
  return progress.report_outcome();
}

}  // namespace

Status put_files(const Session& session, const TransferOptions& options) {
  std::error_code ignored;
  const bool is_tree = fs::is_directory(options.local_path, ignored);
  if (is_tree && !options.is_recursive) {
    return make_error(ErrorCode::is_a_directory, "{} is a directory; -r uploads it", options.local_path);
  }
  std::string path = FTA_TRY(normalize_path(options.path));
  const auto existing = FTA_TRY(find_entry(session.client, path));
  if (!is_tree && (options.path.ends_with('/') || (existing && existing->is_directory))) {
    path = join_path(path, fs::path(options.local_path).filename().string());
  }
  const LocalTree tree = FTA_TRY(scan_local_tree(options.local_path, path));
  const bool skips_identical = options.is_recursive && existing;

  int64_t total_bytes = 0;
  for (const LocalFile& file : tree.files) total_bytes += file.size;
  TransferBatch batch(session, tree.files.size(), total_bytes);
  const Status outcome = run_in_parallel(tree.files.size(), options.job_count, [&](size_t index) {
    const LocalFile& file = tree.files[index];
    const client::CallOptions call_options = session.make_transfer_options(batch.get_progress(), file.size);
    return batch.run_transfer(file.path, file.size, [&](const auto& set_offset) -> Result<bool> {
      FTA_TRY(file.scan_status);
      return upload_file(session.client, file, options.may_replace, skips_identical, call_options, set_offset);
    });
  });
  const auto make_empty_directory = [&](size_t index) -> Status {
    Status status = make_directories(session.client, tree.empty_directories[index]);
    if (status || status.error().is_retryable()) return status;
    batch.get_progress().add_failure(tree.empty_directories[index], status.error());
    return {};
  };
  FTA_TRY(batch.print_summary("Uploaded", outcome.and_then([&] {
    return run_in_parallel(tree.empty_directories.size(), kMetadataThreadCount, make_empty_directory);
  })));
  return options.waits_for_archive ? wait_for_archive(session, tree.files) : Status();
}

}  // namespace fta::cli
