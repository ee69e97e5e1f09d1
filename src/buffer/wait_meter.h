#pragma once

#include <mutex>

#include "common/clock.h"

namespace fta::buffer {

// Sums the durations of operations, including those that still run: one that hangs must count too. Thread-safe.
class WaitMeter {
 public:
  struct Totals {
    double wait_s = 0;
    int64_t finished_count = 0;
  };

  template <class Operation>
  auto measure_operation(const Operation& operation) {
    add_running_operations(+1);
    auto result = operation();
    add_running_operations(-1);
    return result;
  }

  Totals get_totals() const {
    const std::lock_guard lock(mutex_);
    return {totals_.wait_s + running_count_ * (get_monotonic_s() - changed_at_s_), totals_.finished_count};
  }

 private:
  void add_running_operations(int change) {
    const std::lock_guard lock(mutex_);
    const double now_s = get_monotonic_s();
    totals_.wait_s += running_count_ * (now_s - changed_at_s_);
    changed_at_s_ = now_s;
    running_count_ += change;
    if (change < 0) ++totals_.finished_count;
  }

  mutable std::mutex mutex_;
  Totals totals_;  // Up to changed_at_s_.
  double changed_at_s_ = 0;
  int running_count_ = 0;
};

}  // namespace fta::buffer
