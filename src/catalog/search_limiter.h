// Limits how often a process searches for the primary while it knows none. Each search costs every member a fork and an
// authentication; unlimited, a few hundred processes keep the members from electing one, and so do ten if the members
// are slow. So the interval grows with the cluster and with the outage. See journal/scale-out.md.
#pragma once

#include <algorithm>
#include <mutex>
#include <optional>
#include <random>

#include "common/result.h"

namespace fta::catalog {

class SearchLimiter {
 public:
  // The interval stays well below the lease, so that no node is expired for finding the new primary late.
  SearchLimiter(int64_t node_count, double lease_timeout_s)
      : max_interval_s_(lease_timeout_s / 3),
        min_interval_s_(std::min(static_cast<double>(node_count) / kMaxClusterSearchesPerS, max_interval_s_)) {}

  // Returns `unavailable`, with the last failure's message, if the next search is not due.
  Status admit_search(double now_s) {
    const std::lock_guard lock(mutex_);
    if (!next_search_s_) return {};
    if (now_s < *next_search_s_) return make_error(ErrorCode::unavailable, "{}", message_);
    next_search_s_ = now_s + std::clamp((now_s - failed_at_s_) * kIntervalPerOutage, min_interval_s_, max_interval_s_);
    return {};
  }

  // The first delay is random, because all processes lose the primary at the same moment.
  void record_failure(double now_s, std::string message) {
    const std::lock_guard lock(mutex_);
    message_ = std::move(message);
    if (next_search_s_) return;
    std::random_device random;
    failed_at_s_ = now_s;
    next_search_s_ = now_s + std::uniform_real_distribution(0.0, min_interval_s_)(random);
  }

  void record_success() {
    const std::lock_guard lock(mutex_);
    next_search_s_.reset();
  }

 private:
  static constexpr double kMaxClusterSearchesPerS = 150;
  static constexpr double kIntervalPerOutage = 0.25;  // The most by which the backoff lengthens an outage.

  const double max_interval_s_;
  const double min_interval_s_;
  std::mutex mutex_;
  std::optional<double> next_search_s_;  // Empty while the primary is known.
  double failed_at_s_ = 0;               // The start of the outage.
  std::string message_;
};

}  // namespace fta::catalog
