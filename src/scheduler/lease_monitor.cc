#include "scheduler/lease_monitor.h"

#include <algorithm>

namespace fta::scheduler {

void LeaseMonitor::observe_heartbeats(const catalog::NodeList& list, double now_s) {
  if (!observed_at_s_ || now_s - *observed_at_s_ > timeout_s_ / 3) continuous_since_s_ = now_s;
  observed_at_s_ = now_s;
  heartbeat_time_s_ += heartbeat_interval_s_ * compute_mean_new_heartbeats(list);
  for (const catalog::NodeInfo& node : list.nodes) {
    Observation& observation = observations_[node.node_id];
    if (observation.incarnation != node.incarnation || observation.heartbeat_count != node.heartbeat_count) {
      observation = {node.incarnation, node.heartbeat_count, now_s, heartbeat_time_s_};
    }
  }
}

double LeaseMonitor::compute_mean_new_heartbeats(const catalog::NodeList& list) const {
  double heartbeat_count = 0;
  double node_count = 0;
  for (const catalog::NodeInfo& node : list.nodes) {
    if (!node.is_alive) continue;
    ++node_count;
    const auto entry = observations_.find(node.node_id);
    if (entry == observations_.end() || entry->second.incarnation != node.incarnation) continue;
    heartbeat_count += static_cast<double>(node.heartbeat_count - entry->second.heartbeat_count);
  }
  return heartbeat_count / std::max(node_count, 1.0);
}

bool LeaseMonitor::is_lease_expired(const catalog::NodeInfo& node) const {
  const auto entry = observations_.find(node.node_id);
  if (entry == observations_.end() || !observed_at_s_) return false;
  return *observed_at_s_ - std::max(entry->second.changed_at_s, continuous_since_s_) >= timeout_s_ ||
         heartbeat_time_s_ - entry->second.changed_at_heartbeat_time_s >= 2 * timeout_s_;
}

bool LeaseMonitor::is_leader_lost(const catalog::NodeList& list) const {
  const auto leader = std::ranges::find(list.nodes, list.leader_incarnation, &catalog::NodeInfo::incarnation);
  return leader == list.nodes.end() || is_lease_expired(*leader);
}

}  // namespace fta::scheduler
