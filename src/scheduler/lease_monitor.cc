#include "scheduler/lease_monitor.h"

#include <algorithm>

namespace fta::scheduler {

void LeaseMonitor::observe_heartbeats(const catalog::NodeList& list, double now_s) {
  if (now_s - observed_at_s_ > timeout_s_ / 3) observations_.clear();
  observed_at_s_ = now_s;
  for (const catalog::NodeInfo& node : list.nodes) {
    Observation& observation = observations_[node.node_id];
    if (observation.incarnation != node.incarnation || observation.heartbeat_count != node.heartbeat_count) {
      observation = {node.incarnation, node.heartbeat_count, now_s};
    }
  }
}

bool LeaseMonitor::is_lease_expired(const catalog::NodeInfo& node) const {
  const auto entry = observations_.find(node.node_id);
  return entry != observations_.end() && observed_at_s_ - entry->second.changed_at_s >= timeout_s_;
}

bool LeaseMonitor::is_leader_lost(const catalog::NodeList& list) const {
  const auto leader = std::ranges::find(list.nodes, list.leader_incarnation, &catalog::NodeInfo::incarnation);
  return leader == list.nodes.end() || is_lease_expired(*leader);
}

}  // namespace fta::scheduler
