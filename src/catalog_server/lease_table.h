// Failure detection from the arrival times of heartbeats, with no comparison of clocks between machines (R5).
#pragma once

#include <cmath>
#include <unordered_map>

#include "common/ids.h"

namespace fta::catalog_server {

// Measures each live node's silence in lease time, a clock that tells a node's failure from one of its surroundings:
// - It stops while no heartbeat arrives at all, as when this server is paused or cut off.
// - It runs at kOverloadRate while most nodes are silent, or several heartbeats have just arrived late. It does not
//   stop then, so that a lasting overload cannot keep a dead node's lease.
// After an outage, the nodes that were heard just before it have a grace period to reconnect.
// Not thread-safe. `now_s` is monotonic.
class LeaseTable {
 public:
  static constexpr double kOverloadRate = 0.2;

  LeaseTable(double heartbeat_interval_s, double now_s) : interval_s_(heartbeat_interval_s), advanced_at_s_(now_s) {}

  // Starts or restarts the node's lease.
  void start_lease(NodeId node_id, double now_s);
  void end_lease(NodeId node_id) { leases_.erase(node_id); }
  void record_heartbeat(NodeId node_id, double now_s);

  // Call it several times per heartbeat interval.
  void advance_time(double now_s);

  // Returns zero for a node without a lease, or in its grace period.
  double get_silence_s(NodeId node_id) const;

 private:
  struct Lease {
    double renewed_at_lease_s = 0;
    double renewed_at_s = 0;
    bool has_heartbeat = false;
    double late_at_s = -INFINITY;  // The arrival of its last late heartbeat.
    double grace_until_s = -INFINITY;
  };

  double compute_rate(double now_s) const;
  bool is_recent(double time_s, double now_s) const { return now_s - time_s <= 2 * interval_s_; }

  const double interval_s_;
  double advanced_at_s_;
  double heard_at_s_ = -INFINITY;  // The arrival of the last heartbeat of any node.
  double lease_time_s_ = 0;
  std::unordered_map<NodeId, Lease> leases_;
};

}  // namespace fta::catalog_server
