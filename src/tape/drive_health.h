// Decides when a drive is taken out of service.
#pragma once

#include <algorithm>
#include <cmath>
#include <unordered_set>

#include "common/ids.h"

namespace fta::tape {

// After three consecutive failed mounts, each failure suspends the drive. The suspension doubles with each further
// tape that fails in it, so that one bad tape cannot keep good drives out of service for long.
class DriveHealth {
 public:
  void record_success() { *this = {}; }

  // Returns the duration of the suspension, or zero.
  double record_failure(TapeId tape_id) {
    if (failed_tape_ids_.size() < kMaxDoublingCount) failed_tape_ids_.insert(tape_id);
    if (++failure_count_ < kMaxFailureCount) return 0;
    return std::ldexp(kBaseSuspensionS, static_cast<int>(failed_tape_ids_.size()));
  }

 private:
  static constexpr int kMaxFailureCount = 3;
  static constexpr size_t kMaxDoublingCount = 8;
  static constexpr double kBaseSuspensionS = 2.5;

  int64_t failure_count_ = 0;
  std::unordered_set<TapeId> failed_tape_ids_;
};

}  // namespace fta::tape
