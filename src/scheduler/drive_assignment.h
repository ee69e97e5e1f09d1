// Turns ranked demands into mounts and preemptions.
#pragma once

#include "scheduler/demand.h"

namespace fta::scheduler {

struct Assignment {
  std::vector<catalog::MountDecision> mounts;
  std::vector<Demand> unserved_demands;  // Those that got no drive, by descending priority.
  // The usable drives that remain without a mount, by library. The last is the cheapest to give to another tape.
  std::map<LibraryId, std::vector<const DriveInfo*>> idle_drives;
  std::map<LibraryId, int> awaited_unload_counts;  // The running unloads whose drives are needed by other demands.
};

// Gives the idle drives to the demands in priority order. No drive or tape is used twice, and no read starts unless
// the buffer has space for it besides the reads that run.
Assignment assign_drives(const ClusterState& state, const std::vector<Demand>& demands);

// Returns the mounts to stop so that unserved demands get a drive, or the tape that they need.
std::vector<MountId> select_preemptions(const ClusterState& state, const std::vector<Demand>& demands,
                                        const Assignment& assignment);

}  // namespace fta::scheduler
