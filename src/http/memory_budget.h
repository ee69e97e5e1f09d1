// Limits the memory that the requests of one server hold. Internal to this module.
#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>

namespace fta::http {

// The bytes that remain of ServerOptions::max_buffered_body_bytes and max_parsed_body_bytes.
struct MemoryBudgets {
  std::atomic<int64_t> free_buffered_bytes;
  std::atomic<int64_t> free_parsed_bytes;
};

// One request's share of a budget. Its first `exempt_bytes` are free: max_connections bounds their total.
class MemoryCharge {
 public:
  MemoryCharge(std::atomic<int64_t>& free_bytes, int64_t exempt_bytes)
      : free_bytes_(free_bytes), exempt_bytes_(exempt_bytes) {}
  MemoryCharge(const MemoryCharge&) = delete;
  MemoryCharge& operator=(const MemoryCharge&) = delete;
  ~MemoryCharge() { release_bytes(); }

  // Returns false and releases the whole charge if the budget is exhausted, so that the other requests can finish.
  bool add_bytes(size_t byte_count) {
    const int64_t previous_bytes = get_charged_bytes();
    used_bytes_ += static_cast<int64_t>(byte_count);
    peak_bytes_ = std::max(peak_bytes_, used_bytes_);
    const int64_t increase = get_charged_bytes() - previous_bytes;
    if (increase == 0 || (free_bytes_ -= increase) >= 0) return true;
    release_bytes();
    return false;
  }

  void release_bytes() {
    if (get_charged_bytes() > 0) free_bytes_ += get_charged_bytes();
    used_bytes_ = 0;
  }

  int64_t get_peak_bytes() const { return peak_bytes_; }

 private:
  int64_t get_charged_bytes() const { return std::max<int64_t>(used_bytes_ - exempt_bytes_, 0); }

  std::atomic<int64_t>& free_bytes_;
  const int64_t exempt_bytes_;
  int64_t used_bytes_ = 0;
  int64_t peak_bytes_ = 0;
};

}  // namespace fta::http
