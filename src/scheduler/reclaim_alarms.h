// Warns that reclaim_deadline_s is at risk, and names the cause.
#pragma once

#include "scheduler/reclaim_forecast.h"

namespace fta::scheduler {

// Names the tape that is predicted to be latest, relative to its deadline.
void add_deadline_alarms(const ClusterState& state, const std::vector<ReclaimTask>& tasks,
                         std::vector<std::string>& alarms);

}  // namespace fta::scheduler
