#include "catalog_server/lease_table.h"

#include <algorithm>
#include <utility>

namespace fta::catalog_server {
namespace {

// This many late nodes, and this share of all nodes, indicate an overload. One can be late for a reason of its own.
constexpr double kMinLateNodeCount = 2;
constexpr double kMinLateShare = 0.005;

}  // namespace

void LeaseTable::start_lease(NodeId node_id, double now_s) { leases_[node_id] = {lease_time_s_, now_s}; }

void LeaseTable::record_heartbeat(NodeId node_id, double now_s) {
  const auto entry = leases_.find(node_id);
  if (entry == leases_.end()) return;
  Lease& lease = entry->second;
  lease = {lease_time_s_, now_s, true, is_recent(lease.renewed_at_s, now_s) ? lease.late_at_s : now_s};
}

void LeaseTable::advance_time(double now_s) {
  // A longer step is a pause of this process.
  lease_time_s_ += compute_rate(now_s) * std::min(now_s - std::exchange(advanced_at_s_, now_s), interval_s_);
}

double LeaseTable::compute_rate(double now_s) const {
  double heard_count = 0;
  double late_count = 0;
  for (const auto& [node_id, lease] : leases_) {
    if (lease.has_heartbeat && is_recent(lease.renewed_at_s, now_s)) ++heard_count;
    if (is_recent(lease.late_at_s, now_s)) ++late_count;
  }
  if (heard_count == 0) return 0;
  const auto node_count = static_cast<double>(leases_.size());
  const bool is_overloaded =
      heard_count < node_count / 2 || late_count >= std::max(kMinLateNodeCount, kMinLateShare * node_count);
  return is_overloaded ? kOverloadRate : 1;
}

double LeaseTable::get_silence_s(NodeId node_id) const {
  const auto entry = leases_.find(node_id);
  return entry == leases_.end() ? 0 : lease_time_s_ - entry->second.renewed_at_lease_s;
}

}  // namespace fta::catalog_server
