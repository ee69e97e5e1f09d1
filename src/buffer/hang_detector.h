#pragma once

#include <mutex>
#include <set>

#include "common/progress.h"

namespace fta::buffer {

// Notices a disk operation that does not return. Its clock advances only through advance_clock, so a pause of the
// process does not count. Thread-safe.
class HangDetector {
 public:
  static constexpr double kTimeoutS = 15;

  // A request that is inside one operation for `request_timeout_s` loses its connection.
  explicit HangDetector(double request_timeout_s) : request_timeout_s_(request_timeout_s) {}

  // Both timeouts grow with `byte_count`: the size of the file that `operation` may have to flush or to free.
  template <class Operation>
  auto watch_operation(const Operation& operation, int64_t byte_count = 0) {
    const double transfer_s = static_cast<double>(byte_count) / kMinDiskBytesPerS;
    const ExpectedWait wait(request_timeout_s_ + transfer_s);
    std::unique_lock lock(mutex_);
    const auto deadline = deadlines_s_.insert(now_s_ + kTimeoutS + transfer_s);
    lock.unlock();
    auto result = operation();
    lock.lock();
    deadlines_s_.erase(deadline);
    return result;
  }

  void advance_clock(double duration_s) {
    const std::lock_guard lock(mutex_);
    now_s_ += duration_s;
  }

  // True while an operation is past its timeout.
  bool is_hung() const {
    const std::lock_guard lock(mutex_);
    return !deadlines_s_.empty() && *deadlines_s_.begin() < now_s_;
  }

 private:
  const double request_timeout_s_;
  mutable std::mutex mutex_;
  double now_s_ = 0;
  std::multiset<double> deadlines_s_;
};

}  // namespace fta::buffer
