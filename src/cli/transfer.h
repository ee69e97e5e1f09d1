// `fta put` and `fta get`.
#pragma once

#include <condition_variable>
#include <filesystem>

#include "cli/session.h"
#include "common/file.h"

namespace fta::cli {

struct TransferOptions {
  std::string local_path;
  std::string path;  // As typed: a trailing slash names a directory.
  bool is_recursive = false;
  bool may_replace = false;
  bool waits_for_archive = false;
  int job_count = 128;
};

Status put_files(const Session& session, const TransferOptions& options);
Status get_files(const Session& session, const TransferOptions& options);

// Empty if `path` does not exist.
Result<std::optional<catalog::Entry>> find_entry(client::Client& client, const std::string& path);

struct FileChecksums {
  uint32_t adler32 = kInitialAdler32;
  uint32_t crc32c = 0;
};

// Covers the first `size` bytes.
Result<FileChecksums> compute_file_checksums(const File& file, int64_t size);

// `entry` comes from Client::get_entry. Small edits often preserve the Adler-32 ("131" and "212"), so this compares the
// CRC32C too, and is false for an imported file, which has none.
Result<bool> has_same_content(const catalog::Entry& entry, const File& file);

// Runs the transfers of one command and counts them. Thread-safe.
class TransferBatch {
 public:
  // `set_offset` takes the number of bytes transferred so far. Returns false if the file was already in place.
  using Transfer = std::function<Result<bool>(const std::function<void(int64_t)>& set_offset)>;

  TransferBatch(const Session& session, int64_t file_count, int64_t total_bytes)
      : session_(session), file_count_(file_count), progress_(file_count, total_bytes) {}

  Progress& get_progress() { return progress_; }

  // Reports a failure that concerns only this file, and returns any other, which the remaining files would meet too.
  // not_on_disk is returned and not reported.
  Status run_transfer(const std::string& path, int64_t size, const Transfer& transfer);

  // Prints the summary. `outcome` is the error that ended the batch early, if any.
  Status print_summary(std::string_view verb, const Status& outcome);

 private:
  // More streams than this add seeks and reserved space, and no throughput.
  static constexpr int kMaxLargeTransferCount = 8;
  static constexpr int64_t kLargeFileBytes = 16 << 20;

  const Session& session_;
  const int64_t file_count_;
  Progress progress_;
  std::mutex mutex_;
  std::condition_variable slot_released_;
  int large_transfer_count_ = 0;
  bool is_aborted_ = false;
  int64_t transferred_count_ = 0;
  int64_t transferred_bytes_ = 0;
  int64_t skipped_count_ = 0;
};

}  // namespace fta::cli
