// Sequential transfers of large files that bypass the page cache and overlap the disk with the caller's work. Their
// memory comes from two process-wide pools of fixed size. journal/data-path.md has the measurements.
#pragma once

#include <functional>
#include <future>
#include <memory>

#include "common/file.h"

namespace fta {

inline constexpr int64_t kDirectAlignmentBytes = 4096;
inline constexpr int64_t kDirectBufferBytes = 4 << 20;
inline constexpr int kPooledBufferCount = 40;  // For all writers, and again for all readers.

using AlignedBuffer = std::unique_ptr<char, std::function<void(char*)>>;

// Writes a new file. The tail, and so all of a small file, goes through the page cache. While the pool is empty, it
// writes smaller parts and waits for each. After an error it can only be destroyed. Not thread-safe.
class DirectWriter {
 public:
  explicit DirectWriter(File file) : file_(std::move(file)) {}
  DirectWriter(DirectWriter&&) = delete;

  // An error can concern the data of an earlier call.
  Status append(std::string_view data);

  // Writes what remains. The caller syncs get_file().
  Status finish();

  const File& get_file() const { return file_; }

 private:
  Status make_space();
  Status wait_for_write();

  File file_;
  AlignedBuffer buffer_;
  int64_t capacity_bytes_ = 0;
  int64_t buffered_bytes_ = 0;
  int64_t offset_ = 0;  // Of buffer_ in the file.
  std::future<Status> pending_write_;
};

// Reads one range, one buffer ahead of the caller. Not thread-safe.
class DirectReader {
 public:
  // Both offsets are multiples of kDirectAlignmentBytes. Returns null if the pool is empty or the file cannot be opened
  // for direct I/O: the caller then reads through the page cache.
  static std::unique_ptr<DirectReader> open(const std::filesystem::path& path, int64_t offset, int64_t end_offset);

  // Returns the next `size` bytes, valid until the next call; fewer at the end of the range or of the file. `size` is
  // the same in each call, and divides kDirectBufferBytes.
  Result<std::string_view> read(size_t size);

 private:
  void start_read();

  File file_;
  AlignedBuffer current_buffer_;
  AlignedBuffer next_buffer_;
  std::string_view unread_;
  int64_t offset_ = 0;
  int64_t end_offset_ = 0;
  std::future<Result<size_t>> pending_read_;
};

}  // namespace fta
