// Ranks the recall queues.
#pragma once

#include "scheduler/demand.h"
#include "scheduler/reclaim_plan.h"

namespace fta::scheduler {

// Returns, in order, the users whose recalls must wait because their pins hold too much of the recall share.
std::vector<std::string> select_blocked_users(const ClusterState& state);

// Returns the demand, with no priority yet, for one user's queue among all the `queues` of `tape`; or nothing if the
// tape is not mountable or the buffer has no room for the queue's files.
std::optional<Demand> make_read_demand(const ClusterState& state, const TapeState& tape, const QueueSummary& queue,
                                       const std::vector<QueueSummary>& queues);

// Appends one demand for each tape and user with recalls that can land.
void add_read_demands(const ClusterState& state, const ReclaimPlan& plan, const std::vector<std::string>& blocked_users,
                      FairShare& fair_share, std::vector<Demand>& demands);

}  // namespace fta::scheduler
