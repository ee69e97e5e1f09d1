// The one interface for disk I/O on replicas, tapes and node state. Tests inject errors here through the fault points
// disk.read_error, disk.write_error, disk.sync_error and disk.full.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <span>
#include <string>
#include <string_view>

#include "common/result.h"

namespace fta {

// Owns a file descriptor. Positional reads and writes are thread-safe.
class File {
 public:
  // `flags` are those of open(2); O_CLOEXEC is added.
  static Result<File> open(const std::filesystem::path& path, int flags, mode_t mode = 0600);

  File() = default;
  File(File&& other) noexcept { *this = std::move(other); }
  File& operator=(File&& other) noexcept;
  ~File();

  // Fills `buffer`, or less at the end of the file. Returns the byte count.
  Result<size_t> read_at(int64_t offset, std::span<char> buffer) const;
  Status write_at(int64_t offset, std::string_view data) const;
  Status truncate(int64_t size) const;
  Result<int64_t> get_size() const;

  // After a failure the unsynced data is lost, even if a later sync succeeds.
  Status sync() const;
  // Returns the error that close(2) would. NFS reports a failed write, such as one over quota, no earlier.
  Status check_deferred_writes() const;

  // Takes the exclusive flock(2), which lasts until the file closes. Returns false if another holder has it.
  Result<bool> try_lock() const;

  int get_descriptor() const { return descriptor_; }
  const std::string& get_path() const { return path_; }

 private:
  int descriptor_ = -1;
  std::string path_;
};

// Makes the creations, renames and unlinks in `directory` durable.
Status sync_directory(const std::filesystem::path& directory);

// Creates `directory` and its missing ancestors durably.
Status create_synced_directories(const std::filesystem::path& directory);

Status rename_file(const std::filesystem::path& source, const std::filesystem::path& destination);

// Succeeds if `path` does not exist.
Status remove_file(const std::filesystem::path& path);

Result<std::string> read_file(const std::filesystem::path& path);

// Replaces the content of `path` atomically and durably. One writer at a time.
Status replace_file(const std::filesystem::path& path, std::string_view content, mode_t mode = 0600);

}  // namespace fta
