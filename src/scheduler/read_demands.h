// Ranks the recall queues.
#pragma once

#include "scheduler/demand.h"
#include "scheduler/reclaim_plan.h"

namespace fta::scheduler {

// Returns, in order, the users whose recalls must wait because their pins hold too much of the recall share.
std::vector<std::string> select_blocked_users(const ClusterState& state);

// True if the file of some recall job fits in no node's free recall space.
bool lacks_recall_space(const ClusterState& state);

// True if the queue's user is in `blocked_users`, or over its pin budget.
bool is_blocked(const ClusterState& state, const std::vector<std::string>& blocked_users, const QueueSummary& queue);

// True if the tape's repack waits for a user's job that cannot be served. See ApplyDecisions::unblocked_tape_ids.
bool should_unblock_tape(const ClusterState& state, const std::vector<std::string>& blocked_users,
                         const TapeState& tape);

// Returns the oldest queue of a user without pins for whose files the pins of the others leave no node recall space, or
// null. Like a file that is already on disk, one of them may take all pins together one file beyond the recall share.
// See ApplyDecisions::overflow_tape_id.
const QueueSummary* select_overflow_queue(const ClusterState& state);

// Returns a demand, with no priority yet, for each tape and user whose tape is mountable and whose files fit.
std::vector<Demand> list_read_demands(const ClusterState& state, const std::vector<std::string>& blocked_users);

// Appends those demands with their priorities.
void add_read_demands(const ClusterState& state, const ReclaimPlan& plan, const std::vector<std::string>& blocked_users,
                      FairShare& fair_share, std::vector<Demand>& demands);

}  // namespace fta::scheduler
