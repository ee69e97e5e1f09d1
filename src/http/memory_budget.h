// Limits the memory that the requests of one server hold. Internal to this module.
#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>

#include "common/clock.h"

namespace fta::http {

struct MemoryBudget {
  explicit MemoryBudget(size_t total_bytes) : free_bytes(static_cast<int64_t>(total_bytes)) {}

  std::atomic<int64_t> free_bytes;
  std::atomic<int64_t> refused_bytes = 0;  // Held by refused requests, which are about to free them.
};

// For ServerOptions::max_buffered_body_bytes and max_parsed_body_bytes.
struct MemoryBudgets {
  MemoryBudget buffered;
  MemoryBudget parsed;
};

// One request's share of a budget. Its first `exempt_bytes` are free: max_connections bounds their total.
class MemoryCharge {
 public:
  MemoryCharge(MemoryBudget& budget, int64_t exempt_bytes) : budget_(budget), exempt_bytes_(exempt_bytes) {}
  MemoryCharge(const MemoryCharge&) = delete;
  MemoryCharge& operator=(const MemoryCharge&) = delete;
  ~MemoryCharge() { release_bytes(); }

  // Returns false if the budget is exhausted. The caller must then free its memory and call release_bytes without
  // blocking, because the other requests wait for that instead of failing too.
  bool add_bytes(size_t byte_count) {
    constexpr double kPollIntervalS = 0.001;
    if (is_refused_) return false;
    const int64_t previous_bytes = get_charged_bytes();
    used_bytes_ += static_cast<int64_t>(byte_count);
    if (get_charged_bytes() == previous_bytes) return true;
    budget_.free_bytes -= get_charged_bytes() - previous_bytes;
    while (true) {
      const int64_t refused_bytes = budget_.refused_bytes;  // In the reverse order of release_bytes.
      const int64_t free_bytes = budget_.free_bytes;
      if (free_bytes >= 0) return true;
      if (free_bytes + refused_bytes < 0) break;
      sleep_for(kPollIntervalS);
    }
    is_refused_ = true;
    budget_.refused_bytes += get_charged_bytes();
    return false;
  }

  void release_bytes() {
    if (get_charged_bytes() > 0) budget_.free_bytes += get_charged_bytes();
    if (is_refused_) budget_.refused_bytes -= get_charged_bytes();
    used_bytes_ = 0;
  }

  int64_t get_used_bytes() const { return used_bytes_; }

 private:
  int64_t get_charged_bytes() const { return std::max<int64_t>(used_bytes_ - exempt_bytes_, 0); }

  MemoryBudget& budget_;
  const int64_t exempt_bytes_;
  int64_t used_bytes_ = 0;
  bool is_refused_ = false;
};

}  // namespace fta::http
