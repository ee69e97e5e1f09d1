// Decides which tapes to repack, erase and verify, and how urgent each is.
#pragma once

#include "scheduler/reclaim_guarantee.h"

namespace fta::scheduler {

// False if, after `write_cycles` more of writing, the tape would hold more than one drive can read back in time for the
// reclaim deadline of its oldest delete, or of a delete now. Tapes that take rewrites are kept shorter.
bool can_repack_after_write(const ClusterState& state, const TapeState& tape, double write_cycles,
                            bool is_repack = false);

struct ReclaimPlan {
  std::vector<TapeId> repack_tape_ids;         // To start now.
  std::vector<TapeId> suffix_repack_tape_ids;  // See ApplyDecisions.
  std::vector<TapeId> suspended_tape_ids;      // See ApplyDecisions.
  // The tapes that are being repacked or need an erase. A priority of 1 means that the deadline is met only if the
  // work gets its share of the drives from now on.
  std::unordered_map<TapeId, double> priorities;
  double max_priority = 0;
  ReclaimGuarantee guarantee;
  std::vector<TapeId> borrowing_tape_ids;    // See ApplyDecisions.
  std::vector<TapeId> late_repack_tape_ids;  // Those that no longer wait for buffer space, by deadline.
  std::vector<TapeId> erase_tape_ids;
  std::vector<TapeId> urgent_erase_tape_ids;  // Those that no longer wait for the tape's recalls.
  std::vector<TapeId> verify_tape_ids;
  int64_t max_file_bytes = 0;               // An upper bound of the largest file on tape.
  std::set<PoolId> exhausted_pool_ids;      // Ingest can get no new tape.
  std::set<PoolId> overcommitted_pool_ids;  // Ingest mounts hold reserved space, and must stop.
  std::vector<std::string> alarms;
  double lifetime_s = 0;  // When to plan again.

  // Repack can read from another copy, whose tape has no priority of its own.
  double get_priority(TapeId tape_id) const;
};

// Takes time linear in the number of tapes, so the policy calls it less often than it decides.
ReclaimPlan plan_reclaim(const ClusterState& state);

// Turns the read demands of the tapes with an urgent erase into erase demands, and returns their read mounts, which
// must stop. Steady recalls would otherwise never release the tape.
std::vector<MountId> put_erases_before_reads(const ClusterState& state, const ReclaimPlan& plan,
                                             std::vector<Demand>& demands);

// Appends the erase, verify and borrowing read mounts of `plan` that are still needed.
void add_maintenance_demands(const ClusterState& state, const ReclaimPlan& plan, std::vector<Demand>& demands);

}  // namespace fta::scheduler
