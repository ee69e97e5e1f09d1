// Failure detection from heartbeat counts, with no comparison of clocks between machines (R5).
#pragma once

#include <map>

#include "catalog/node_operations.h"

namespace fta::scheduler {

// A node's lease has expired when its heartbeat count has not changed for the timeout, while the observer's own calls
// succeeded promptly. A catalog outage or a pause of the observer leaves a gap between two observations, and every
// node then gets a full timeout again. Not thread-safe.
class LeaseMonitor {
 public:
  explicit LeaseMonitor(double lease_timeout_s) : timeout_s_(lease_timeout_s) {}

  // `now_s` is the observer's monotonic time after ListNodes returned `list`.
  void observe_heartbeats(const catalog::NodeList& list, double now_s);

  // Call it when ListNodes fails.
  void reset() { observations_.clear(); }

  bool is_lease_expired(const catalog::NodeInfo& node) const;

  // True if there is no leader, its process has been replaced, or its lease has expired.
  bool is_leader_lost(const catalog::NodeList& list) const;

 private:
  struct Observation {
    Incarnation incarnation;
    int64_t heartbeat_count = 0;
    double changed_at_s = 0;
  };

  const double timeout_s_;
  double observed_at_s_ = 0;
  std::map<NodeId, Observation> observations_;
};

}  // namespace fta::scheduler
