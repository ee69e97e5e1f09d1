// Sizes the write mounts of each pool, and chooses their tapes.
#pragma once

#include "scheduler/demand.h"
#include "scheduler/reclaim_plan.h"

namespace fta::scheduler {

// Returns the demands, with no priority yet, of the pool's running write mounts of one queue, oldest first.
std::vector<Demand> list_write_mounts(const ClusterState& state, PoolId pool_id, bool is_repack);

// Appends the running write mounts and those that the backlog and the ingest rate call for.
void add_write_demands(const ClusterState& state, const ReclaimPlan& plan, FairShare& fair_share,
                       std::vector<Demand>& demands);

// Returns the tapes on which a new mount of one queue of `pool` can start, best first: loaded, then partly written,
// then scratch, and small cartridges last. Ingest does not get the spare tapes, nor any whose free space repack needs.
// Tapes in their grace period are listed only if no other suitable tape is available, or about to be.
std::vector<const TapeState*> list_write_tapes(const ClusterState& state, const PoolState& pool, bool is_repack);

// False if the files that arrive within archive_deadline_s would take most of the space that ingest can get.
bool has_space_for_batches(const ClusterState& state);

}  // namespace fta::scheduler
