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
  void record_success() {
    failure_count_ = 0;
    failed_tape_ids_.clear();
  }

  // Returns the duration of the suspension, or zero. A tape that `was_failing` in its previous mount too causes at most
  // one suspension.
  double record_failure(TapeId tape_id, bool was_failing = false) {
    if (!was_failing) ignored_tape_ids_.erase(tape_id);
    if (ignored_tape_ids_.contains(tape_id)) return 0;
    if (failed_tape_ids_.size() < kMaxDoublingCount) failed_tape_ids_.insert(tape_id);
    if (++failure_count_ < kMaxFailureCount) return 0;
    ignored_tape_ids_.insert(tape_id);
    return std::ldexp(kBaseSuspensionS, static_cast<int>(failed_tape_ids_.size()));
  }

 private:
  static constexpr int kMaxFailureCount = 3;
  static constexpr size_t kMaxDoublingCount = 8;
  static constexpr double kBaseSuspensionS = 2.5;

  int64_t failure_count_ = 0;
  std::unordered_set<TapeId> failed_tape_ids_;
  std::unordered_set<TapeId> ignored_tape_ids_;
};

}  // namespace fta::tape
