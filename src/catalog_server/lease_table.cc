#include "catalog_server/lease_table.h"

#include <algorithm>
#include <utility>

namespace fta::catalog_server {
namespace {

// This many late nodes, and this share of all nodes, indicate an overload. One can be late for a reason of its own.
constexpr double kMinLateNodeCount = 2;
constexpr double kMinLateShare = 0.005;
// Until a channel times out, TCP retransmits at intervals of up to 3.3 s. A failed attempt to connect costs 3.5 s.
constexpr double kReconnectionGraceS = 3.75;

}  // namespace

void LeaseTable::start_lease(NodeId node_id, double now_s) { leases_[node_id] = {lease_time_s_, now_s}; }

void LeaseTable::record_heartbeat(NodeId node_id, double now_s) {
  const auto entry = leases_.find(node_id);
  if (entry == leases_.end()) return;
  if (const double outage_start_s = std::exchange(heard_at_s_, now_s); !is_recent(outage_start_s, now_s)) {
    for (auto& [other_id, other] : leases_) {
      if (other.has_heartbeat && is_recent(other.renewed_at_s, outage_start_s))
        other.grace_until_s = now_s + kReconnectionGraceS;
    }
  }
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
  if (entry == leases_.end() || advanced_at_s_ < entry->second.grace_until_s) return 0;
  return lease_time_s_ - entry->second.renewed_at_lease_s;
}

}  // namespace fta::catalog_server
