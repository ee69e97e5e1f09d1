// Selects the tapes that are due for verification.
#pragma once

#include "scheduler/cluster_state.h"

namespace fta::scheduler {

bool needs_verify(const ClusterState& state, const TapeState& tape);

// The least recently verified tapes, a few at a time.
std::vector<TapeId> select_verify_tapes(const ClusterState& state);

}  // namespace fta::scheduler
