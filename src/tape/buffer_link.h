// Decides when a tape server that cannot reach buffer nodes takes its drives out of service.
#pragma once

#include <algorithm>
#include <cmath>

#include "common/config.h"

namespace fta::tape {

// A server that reaches no node can do no work, and stays out of service. One that reaches only some leaves its blocked
// work to the other servers for a short time, and rarely, because the fault can be that of the unreachable nodes.
class BufferLink {
 public:
  // An archive job whose replicas are unreachable is retried within this time, and so during a suspension.
  static constexpr double kMaxRetryDelayS = 2;

  enum class State { connected, degraded, suspended };

  struct Observation {
    int64_t live_count = 0;  // The buffer nodes that are ready and have a lease.
    int64_t unreachable_count = 0;
    bool has_blocked_work = false;  // Since the previous observation.
  };

  explicit BufferLink(const Settings& settings)
      : confirmation_s_(settings.lease_timeout_s + 4 * settings.heartbeat_interval_s),
        suspension_s_(kMinSuspensionS + settings.get_cycle_s()) {}

  double get_suspension_s() const { return suspension_s_; }

  State update_state(const Observation& observation, double now_s) {
    if (observation.unreachable_count == 0) {
      unreachable_since_s_ = INFINITY;
      return State::connected;
    }
    unreachable_since_s_ = std::min(unreachable_since_s_, now_s);
    if (now_s < unreachable_since_s_ + confirmation_s_) return State::connected;
    if (observation.has_blocked_work && now_s >= suspended_at_s_ + kSuspensionIntervalFactor * suspension_s_) {
      suspended_at_s_ = now_s;
    }
    const bool is_isolated = observation.unreachable_count == observation.live_count;
    return is_isolated || now_s < suspended_at_s_ + suspension_s_ ? State::suspended : State::degraded;
  }

 private:
  static constexpr double kMinSuspensionS = 3 * kMaxRetryDelayS;
  static constexpr double kSuspensionIntervalFactor = 10;

  const double confirmation_s_;  // Within this time, a node that has died loses its lease.
  const double suspension_s_;
  double unreachable_since_s_ = INFINITY;
  double suspended_at_s_ = -INFINITY;
};

}  // namespace fta::tape
