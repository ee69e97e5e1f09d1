#include "common/direct_io.h"

#include <fcntl.h>
#include <sys/mman.h>

#include <cstring>
#include <mutex>
#include <vector>

#ifdef __SSE2__
#include <emmintrin.h>
#endif

namespace fta {
namespace {

constexpr int64_t kPrivateBufferBytes = 256 << 10;

// Thread-safe. A buffer becomes resident on its first use, and the most recently used one is taken first.
class BufferPool {
 public:
  BufferPool() {
    constexpr size_t kTotalBytes = kPooledBufferCount * kDirectBufferBytes;
    auto* memory = static_cast<char*>(std::aligned_alloc(kDirectBufferBytes, kTotalBytes));
    FTA_CHECK(memory != nullptr);
    ::madvise(memory, kTotalBytes, MADV_HUGEPAGE);  // Only a hint.
    for (size_t offset = 0; offset < kTotalBytes; offset += kDirectBufferBytes)
      free_buffers_.push_back(memory + offset);
  }

  // Returns null if every buffer is in use.
  AlignedBuffer take_buffer() {
    const std::scoped_lock lock(mutex_);
    if (free_buffers_.empty()) return nullptr;
    AlignedBuffer buffer(free_buffers_.back(), std::bind_front(&BufferPool::return_buffer, this));
    free_buffers_.pop_back();
    return buffer;
  }

 private:
  void return_buffer(char* buffer) {
    const std::scoped_lock lock(mutex_);
    free_buffers_.push_back(buffer);
  }

  std::mutex mutex_;
  std::vector<char*> free_buffers_;
};

// Separate pools keep stalled readers from slowing the writers. They are never destroyed, so exit needs no join.
BufferPool& get_write_pool() {
  static auto* const pool = new BufferPool;
  return *pool;
}

BufferPool& get_read_pool() {
  static auto* const pool = new BufferPool;
  return *pool;
}

// A file system without direct I/O refuses the flag, and its writes stay buffered.
void set_direct_mode(const File& file, bool is_direct) {
  ::fcntl(file.get_descriptor(), F_SETFL, is_direct ? O_DIRECT : 0);
}

size_t get_padding(const char* address, size_t alignment) { return -reinterpret_cast<uintptr_t>(address) % alignment; }

// Only the device reads `target`. Non-temporal stores neither load its lines nor evict the caller's from the cache.
void copy_bypassing_cache(std::string_view source, char* target) {
  size_t offset = 0;
#ifdef __SSE2__
  offset = source.copy(target, get_padding(target, sizeof(__m128i)));
  for (; offset + sizeof(__m128i) <= source.size(); offset += sizeof(__m128i)) {
    _mm_stream_si128(reinterpret_cast<__m128i*>(target + offset),
                     _mm_loadu_si128(reinterpret_cast<const __m128i*>(source.data() + offset)));
  }
  _mm_sfence();
#endif
  source.copy(target + offset, source.size() - offset, offset);
}

}  // namespace

Status DirectWriter::append(std::string_view data) {
  while (!data.empty()) {
    if (buffered_bytes_ == capacity_bytes_) FTA_TRY(make_space());
    const std::string_view part = data.substr(0, capacity_bytes_ - buffered_bytes_);
    copy_bypassing_cache(part, buffer_.get() + buffered_bytes_);
    buffered_bytes_ += std::ssize(part);
    data.remove_prefix(part.size());
  }
  return {};
}

// A stream starts with a private buffer, and holds one pooled buffer plus the one that is being written.
Status DirectWriter::make_space() {
  if (buffer_ == nullptr) {
    // For this size, aligned_alloc would map and unmap memory for every file.
    char* const memory = new char[kPrivateBufferBytes + kDirectAlignmentBytes];
    buffer_ = {memory + get_padding(memory, kDirectAlignmentBytes), [memory](char*) { delete[] memory; }};
    capacity_bytes_ = kPrivateBufferBytes;
    return {};
  }
  FTA_TRY(wait_for_write());
  AlignedBuffer next_buffer = get_write_pool().take_buffer();
  if (next_buffer != nullptr && capacity_bytes_ < kDirectBufferBytes) {
    std::memcpy(next_buffer.get(), buffer_.get(), buffered_bytes_);
    buffer_ = std::move(next_buffer);
    capacity_bytes_ = kDirectBufferBytes;
    return {};
  }
  if (offset_ == 0) set_direct_mode(file_, true);
  const std::string_view data(buffer_.get(), std::exchange(buffered_bytes_, 0));
  const int64_t offset = std::exchange(offset_, offset_ + std::ssize(data));
  if (next_buffer == nullptr) return file_.write_at(offset, data);
  auto write = [this, offset, data, buffer = std::exchange(buffer_, std::move(next_buffer))]() mutable {
    Status status = file_.write_at(offset, data);
    buffer.reset();
    return status;
  };
  pending_write_ = std::async(std::launch::async, std::move(write));
  return {};
}

Status DirectWriter::wait_for_write() { return pending_write_.valid() ? pending_write_.get() : Status(); }

Status DirectWriter::finish() {
  FTA_TRY(wait_for_write());
  if (offset_ > 0) set_direct_mode(file_, false);
  const AlignedBuffer buffer = std::move(buffer_);
  return file_.write_at(offset_, {buffer.get(), static_cast<size_t>(buffered_bytes_)});
}

std::unique_ptr<DirectReader> DirectReader::open(const std::filesystem::path& path, int64_t offset,
                                                 int64_t end_offset) {
  auto reader = std::make_unique<DirectReader>();
  reader->next_buffer_ = get_read_pool().take_buffer();
  if (reader->next_buffer_ == nullptr) return nullptr;
  if (end_offset - offset > kDirectBufferBytes) {
    reader->current_buffer_ = get_read_pool().take_buffer();
    if (reader->current_buffer_ == nullptr) return nullptr;
  }
  Result<File> file = File::open(path, O_RDONLY | O_DIRECT);
  if (!file) return nullptr;
  reader->file_ = std::move(*file);
  reader->offset_ = offset;
  reader->end_offset_ = end_offset;
  reader->start_read();
  return reader;
}

void DirectReader::start_read() {
  const std::span buffer(next_buffer_.get(), std::min(kDirectBufferBytes, end_offset_ - offset_));
  if (!buffer.empty()) pending_read_ = std::async(std::launch::async, &File::read_at, &file_, offset_, buffer);
  offset_ += std::ssize(buffer);
}

Result<std::string_view> DirectReader::read(size_t size) {
  if (unread_.empty() && pending_read_.valid()) {
    unread_ = {next_buffer_.get(), FTA_TRY(pending_read_.get())};
    std::swap(current_buffer_, next_buffer_);
    if (std::ssize(unread_) == kDirectBufferBytes) start_read();
  }
  const std::string_view part = unread_.substr(0, size);
  unread_.remove_prefix(part.size());
  return part;
}

}  // namespace fta
