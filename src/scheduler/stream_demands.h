// The last resort of a late repack whose files fit in no buffer node: one drive reads them, and sends them to another.
#pragma once

#include "scheduler/reclaim_plan.h"

namespace fta::scheduler {

// Precondition: `demands` has all other read and erase demands, to which a stream yields its tape. Appends the
// streaming mounts. Returns the running ones that must stop.
std::vector<MountId> add_stream_demands(const ClusterState& state, const ReclaimPlan& plan,
                                        std::vector<Demand>& demands);

// The libraries whose only usable drive streams, so that a rewrite must go to another.
std::set<LibraryId> list_libraries_without_writer(const ClusterState& state);

}  // namespace fta::scheduler
