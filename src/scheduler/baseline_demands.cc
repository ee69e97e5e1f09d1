#include "scheduler/baseline_demands.h"

#include <algorithm>

#include "scheduler/read_demands.h"
#include "scheduler/write_demands.h"

namespace fta::scheduler {
namespace {

// Orders by `rank`, then by age. The result is at least 1, so it is never background work.
double get_priority(const ClusterState& state, int rank, double age_s) {
  return 1 + rank + age_s / (age_s + state.model.cycle_s);
}

bool is_due(const ClusterState& state, const QueueSummary& queue, size_t threshold_count, bool is_first_mount) {
  if (state.settings.scheduling_policy == SchedulingPolicy::fifo) return true;
  const double cycle_s = state.model.cycle_s;
  return state.model.get_transfer_s(queue.byte_count, queue.job_count) >=
             threshold_count * state.tuning.cta_threshold_cycles * cycle_s ||
         (is_first_mount && state.get_age_s(queue.oldest_at_s) >= state.tuning.cta_age_cycles * cycle_s);
}

void add_write_demands(const ClusterState& state, PoolId pool_id, bool is_repack, std::vector<Demand>& demands) {
  const PoolState& pool = state.pools.at(pool_id);
  const QueueSummary& queue = is_repack ? pool.repack_queue : pool.ingest_queue;
  const bool is_cta = state.settings.scheduling_policy == SchedulingPolicy::cta;
  const size_t running_count = list_write_mounts(state, pool_id, is_repack).size();
  const int64_t max_count = std::min<int64_t>(queue.job_count, state.count_usable_drives(pool));
  for (int64_t index = 0; index < max_count; ++index) {
    const size_t mount_count = running_count + index;
    if (!is_due(state, queue, (mount_count + 1) * (is_repack ? 2 : 1), mount_count == 0)) break;
    // The jobs are assumed to have arrived evenly.
    const double age_s = state.get_age_s(queue.oldest_at_s) * (queue.job_count - index) / queue.job_count;
    demands.push_back({.kind = MountKind::write,
                       .is_repack = is_repack,
                       .pool_id = pool_id,
                       .priority = get_priority(state, is_cta && !is_repack ? 1 : 0, age_s)});
  }
}

}  // namespace

void add_baseline_demands(const ClusterState& state, const std::vector<std::string>& blocked_users,
                          std::vector<Demand>& demands) {
  const bool has_priorities =
      state.settings.scheduling_policy == SchedulingPolicy::cta && state.tuning.is_cta_interactive_first;
  for (Demand& demand : list_read_demands(state, blocked_users)) {
    if (!demand.is_running && !is_due(state, *demand.queue, 1, true)) continue;
    const int rank = has_priorities && demand.queue->min_request_file_count <= catalog::kSmallRequestFileCount ? 2 : 0;
    demand.priority = get_priority(state, rank, state.get_age_s(demand.queue->oldest_at_s));
    demands.push_back(demand);
  }
  for (const auto& [pool_id, pool] : state.pools) {
    for (const bool is_repack : {false, true}) add_write_demands(state, pool_id, is_repack, demands);
  }
}

}  // namespace fta::scheduler
