// The rankings of the baseline policies, for comparison with the default.
#pragma once

#include "scheduler/demand.h"

namespace fta::scheduler {

// fifo: the oldest job gets the next drive.
// cta: a reimplementation of CTA's documented rule. A queue may mount once it holds a threshold of work or its oldest
// job is old enough; with N write mounts the next needs N + 1 thresholds. The rank is the priority of the mount policy,
// then new archives, then the oldest job.
void add_baseline_demands(const ClusterState& state, const std::vector<std::string>& blocked_users,
                          std::vector<Demand>& demands);

}  // namespace fta::scheduler
