// Failure detection from heartbeat counts, with no comparison of clocks between machines (R5).
#pragma once

#include <map>
#include <optional>

#include "catalog/node_operations.h"

namespace fta::scheduler {

// A node's lease has expired when its heartbeat count has not changed for either of two periods:
// - The timeout, while the observer's own calls succeeded promptly. A catalog outage or a pause of the observer leaves
//   a gap between two observations, and every node then gets a full timeout again.
// - Twice the timeout in heartbeat time, which advances by one interval whenever the live nodes have committed one
//   heartbeat each, on average. It stops during an outage but survives a gap, so that a catalog that is often slow
//   cannot keep a dead node's lease. The second timeout is slack for a node that reconnects later than the others.
// Not thread-safe.
class LeaseMonitor {
 public:
  LeaseMonitor(double lease_timeout_s, double heartbeat_interval_s)
      : timeout_s_(lease_timeout_s), heartbeat_interval_s_(heartbeat_interval_s) {}

  // `now_s` is the observer's monotonic time after ListNodes returned `list`.
  void observe_heartbeats(const catalog::NodeList& list, double now_s);

  // Call it when ListNodes fails.
  void record_failure() { observed_at_s_.reset(); }

  bool is_lease_expired(const catalog::NodeInfo& node) const;

  // True if there is no leader, its process has been replaced, or its lease has expired.
  bool is_leader_lost(const catalog::NodeList& list) const;

 private:
  struct Observation {
    Incarnation incarnation;
    int64_t heartbeat_count = 0;
    double changed_at_s = 0;
    double changed_at_heartbeat_time_s = 0;
  };

  double compute_mean_new_heartbeats(const catalog::NodeList& list) const;

  const double timeout_s_;
  const double heartbeat_interval_s_;
  std::optional<double> observed_at_s_;  // Empty unless the last call succeeded.
  double continuous_since_s_ = 0;        // The first observation after the last gap.
  double heartbeat_time_s_ = 0;
  std::map<NodeId, Observation> observations_;
};

}  // namespace fta::scheduler
