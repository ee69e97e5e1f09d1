#include <numeric>

#include "cli/file_upload.h"
#include "cli/path_list.h"
#include "cli/transfer.h"
#include "cli/walk.h"
#include "common/parallel.h"
#include "common/path.h"

namespace fta::cli {
namespace {

namespace fs = std::filesystem;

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

bool is_awaiting_tape(std::optional<catalog::Locality> locality) {
  return locality == catalog::Locality::disk || locality == catalog::Locality::unavailable;
}

// Returns false if the file is still waiting. Another file can have taken its path, so this compares the id.
Result<bool> report_archival(client::Client& client, const std::string& path, FileId file_id, Progress& progress) {
  const auto entry = FTA_TRY(find_entry(client, path));
  if (!entry || entry->file_id != file_id || entry->locality == catalog::Locality::lost) {
    progress.add_failure(path,
                         {ErrorCode::not_found, "it was deleted, moved, replaced or lost during the wait for tape"});
    return true;
  }
  if (is_awaiting_tape(entry->locality)) return false;
  progress.add_files();
  return true;
}

// `file_ids` is parallel to `files`.
Status wait_for_archive(const Session& session, const std::vector<LocalFile>& files,
                        const std::vector<FileId>& file_ids) {
  std::vector<size_t> waiting_indexes(files.size());
  std::iota(waiting_indexes.begin(), waiting_indexes.end(), 0);
  Progress progress(files.size(), 0);
  FTA_TRY(session.wait_until("the tape copies; the upload itself is durable", [&]() -> Result<bool> {
    constexpr size_t kFinished = SIZE_MAX;
    std::vector<std::string> paths;
    paths.reserve(waiting_indexes.size());
    for (const size_t index : waiting_indexes) paths.push_back(files[index].path);
    const auto localities = FTA_TRY(session.client.get_localities(paths));
    FTA_TRY(run_in_parallel(paths.size(), kMetadataThreadCount, [&](size_t index) -> Status {
      if (is_awaiting_tape(localities[index])) return {};
      size_t& file_index = waiting_indexes[index];
      if (FTA_TRY(report_archival(session.client, paths[index], file_ids[file_index], progress)))
        file_index = kFinished;
      return {};
    }));
    std::erase(waiting_indexes, kFinished);
    return waiting_indexes.empty();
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
  std::vector<FileId> file_ids(tree.files.size());
  const Status outcome = run_in_parallel(tree.files.size(), options.job_count, [&](size_t index) {
    const LocalFile& file = tree.files[index];
    const client::CallOptions call_options = session.make_transfer_options(batch.get_progress(), file.size);
    return batch.run_transfer(file.path, file.size, [&](const auto& set_offset) -> Result<bool> {
      FTA_TRY(file.scan_status);
      const FileUpload upload{file.local_path, file.path, options.may_replace, skips_identical};
      const UploadResult result = FTA_TRY(upload_file(session.client, upload, call_options, set_offset));
      file_ids[index] = result.file_id;
      return result.is_transferred;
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
  return options.waits_for_archive ? wait_for_archive(session, tree.files, file_ids) : Status();
}

}  // namespace fta::cli
