// The scheduling policy: from the cached state to decisions, with no I/O. docs/scheduling.md explains the rules.
#pragma once

#include "scheduler/drive_assignment.h"
#include "scheduler/reclaim_plan.h"
#include "scheduler/stalled_pools.h"

namespace fta::scheduler {

// Not thread-safe. It remembers only hints, so a new leader starts with a new Policy.
class Policy {
 public:
  // The result has no term. It assumes nothing about whether earlier decisions took effect.
  catalog::ApplyDecisions decide_mounts(const ClusterState& state);

  const std::vector<std::string>& get_alarms() const { return plan_.alarms; }
  double get_repack_reserve_fraction() const { return plan_.guarantee.get_buffer_fraction(); }
  int64_t get_repack_headroom_bytes() const { return plan_.max_file_bytes; }

 private:
  void unload_tapes(const ClusterState& state, const Assignment& assignment, catalog::ApplyDecisions& decisions);
  bool try_reroute(const ClusterState& state, TapeId tape_id, double interval_cycles,
                   catalog::ApplyDecisions& decisions);
  void reroute_unmountable_recalls(const ClusterState& state, catalog::ApplyDecisions& decisions);
  void balance_recalls(const ClusterState& state, const Assignment& assignment, catalog::ApplyDecisions& decisions);

  FairShare fair_share_;
  ReclaimPlan plan_;
  StalledPoolDetector stalled_pool_detector_;
  std::vector<PoolId> stalled_pool_ids_;
  std::optional<double> planned_at_s_;
  int64_t planned_request_count_ = 0;  // ClusterState::repack_request_count at planned_at_s_.
  double balanced_at_s_ = 0;
  std::unordered_map<TapeId, double> rerouted_at_s_;
  std::unordered_map<TapeId, double> unloaded_at_s_;
};

}  // namespace fta::scheduler
