// Selects the tapes that are due for verification.
#pragma once

#include "scheduler/demand.h"

namespace fta::scheduler {

bool needs_verify(const ClusterState& state, const TapeState& tape);

// The least recently verified tapes, a few at a time.
std::vector<TapeId> select_verify_tapes(const ClusterState& state);

// Steady recalls or writes never release a tape. Returns the mounts that must stop for the read-backs of their tape,
// and appends the demands that make those read-backs the tape's next mount.
std::vector<MountId> interleave_read_backs(const ClusterState& state, std::vector<Demand>& demands);

}  // namespace fta::scheduler
