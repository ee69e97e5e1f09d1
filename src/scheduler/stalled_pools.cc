#include "scheduler/stalled_pools.h"

#include <algorithm>

namespace fta::scheduler {
namespace {

constexpr double kRestartS = 10;
constexpr double kTimeoutCycles = 3;
constexpr double kMaxTimeoutFraction = 0.03;  // Of reclaim_deadline_s.

// A lost tape takes its own rewrites after its copies are detached, which can need their files in the buffer first.
bool can_take_rewrites(const ClusterState& state, const PoolState& pool) {
  return std::ranges::any_of(pool.tapes, [&](const TapeState* tape) {
    return (tape->is_appendable() || (tape->intact_length && tape->is_modifiable())) &&
           state.count_usable_drives(tape->library_id) > 0;
  });
}

}  // namespace

std::vector<PoolId> StalledPoolDetector::list_stalled_pools(const ClusterState& state) {
  const double timeout_s = std::min(kRestartS + kTimeoutCycles * state.model.cycle_s,
                                    kMaxTimeoutFraction * state.settings.reclaim_deadline_s);
  std::vector<PoolId> pool_ids;
  for (const auto& [pool_id, pool] : state.pools) {
    if (can_take_rewrites(state, pool)) {
      unwritable_since_s_.erase(pool_id);
      continue;
    }
    const double since_s = unwritable_since_s_.try_emplace(pool_id, state.now_s).first->second;
    if (pool.is_stalled || state.get_age_s(since_s) >= timeout_s) pool_ids.push_back(pool_id);
  }
  return pool_ids;
}

}  // namespace fta::scheduler
