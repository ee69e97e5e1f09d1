// The bytes of one segment on their way between a drive's thread and a network thread.
#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "common/clock.h"
#include "common/progress.h"
#include "tape/format.h"

namespace fta::tape {

// Keeps the large chunks of one mount for reuse: allocating, clearing and freeing them would cost the drive's thread
// several percent of its time. It never holds more than were in use at once. Thread-safe.
class ChunkPool {
 public:
  explicit ChunkPool(int64_t full_chunk_bytes) : min_bytes_(full_chunk_bytes) {}

  // Returns a string of unspecified size and content for about `byte_count` bytes.
  std::string take_chunk(int64_t byte_count) {
    const std::scoped_lock lock(mutex_);
    // A small file must not hold a large chunk, since the drive's memory limit counts sizes, not capacities. The test
    // must not depend on the chunk's capacity, which its user can raise: no chunk below a refused one would be reused.
    if (chunks_.empty() || 2 * static_cast<size_t>(byte_count) < min_bytes_) return {};
    std::string chunk = std::move(chunks_.back());
    chunks_.pop_back();
    return chunk;
  }

  void return_chunk(std::string chunk) {
    const std::scoped_lock lock(mutex_);
    if (chunk.capacity() >= min_bytes_) chunks_.push_back(std::move(chunk));
  }

 private:
  const size_t min_bytes_;
  std::mutex mutex_;
  std::vector<std::string> chunks_;
};

// Thread-safe. The producer bounds the size, because one limit covers all the queues of a drive.
class ChunkQueue {
 public:
  // Returns false, dropping `chunk`, after abort.
  bool push(std::string chunk) {
    const std::scoped_lock lock(mutex_);
    if (error_) return false;
    byte_count_ += std::ssize(chunk);
    chunks_.push_back(std::move(chunk));
    changed_.notify_all();
    return true;
  }

  // Drops the content, and makes pop fail with the first error given.
  void abort(const Error& error) {
    const std::scoped_lock lock(mutex_);
    if (!error_) error_ = error;
    chunks_.clear();
    byte_count_ = 0;
    changed_.notify_all();
  }

  // Returns true as soon as pop would not block.
  bool wait_until_ready(double timeout_s) {
    std::unique_lock lock(mutex_);
    const ExpectedWait wait;
    return changed_.wait_for(lock, Seconds(timeout_s), [&] { return is_ready(); });
  }

  Result<std::string> pop() {
    std::unique_lock lock(mutex_);
    const ExpectedWait wait;
    changed_.wait(lock, [&] { return is_ready(); });
    if (error_) return tl::unexpected(*error_);
    std::string chunk = std::move(chunks_.front());
    chunks_.pop_front();
    byte_count_ -= std::ssize(chunk);
    return chunk;
  }

  int64_t get_byte_count() const {
    const std::scoped_lock lock(mutex_);
    return byte_count_;
  }

 private:
  bool is_ready() const { return error_ || !chunks_.empty(); }

  mutable std::mutex mutex_;
  std::condition_variable changed_;
  std::deque<std::string> chunks_;
  int64_t byte_count_ = 0;
  std::optional<Error> error_;
};

// Adapts a stream of parts, each valid until the next call and empty at the end, to exact reads.
inline ByteSource make_part_source(std::function<Result<std::string_view>()> read_part) {
  return [read_part = std::move(read_part), part = std::string_view()](std::span<char> buffer) mutable -> Status {
    while (!buffer.empty()) {
      if (part.empty()) part = FTA_TRY(read_part());
      if (part.empty()) return make_error(ErrorCode::corrupt, "the data ends {} bytes early", buffer.size());
      const size_t byte_count = part.copy(buffer.data(), buffer.size());
      part.remove_prefix(byte_count);
      buffer = buffer.subspan(byte_count);
    }
    return {};
  };
}

}  // namespace fta::tape
