// The time for which deleted files stay on tape, so that an operator can extract them. It runs in service time, and
// create_mount in SQL checks it again.
#pragma once

#include "scheduler/cluster_state.h"

namespace fta::scheduler {

// The time after the tape's last purge for which it keeps its deleted files. It is shorter than configured if the
// deadline of an older delete needs the erase.
double get_grace_period_s(const ClusterState& state, const TapeState& tape);

// The rest of that period. Zero if no deleted file follows the tape's end of data.
double get_grace_left_s(const ClusterState& state, const TapeState& tape);

// True if a delete in the prefix of a truncated tape cannot wait for the end of the grace period to start its repack.
bool should_repack_before_erase(const ClusterState& state, const TapeState& tape);

}  // namespace fta::scheduler
