// Admits repacks within the space of their pools, and suspends those that have outgrown it. Together they could fill
// the spare tapes without emptying any tape, which would stall the pool permanently.
#pragma once

#include "scheduler/pool_space.h"

namespace fta::scheduler {

// Serves one plan.
class RepackStarter {
 public:
  explicit RepackStarter(const ClusterState& state);

  const std::map<PoolId, PoolSpace>& get_spaces() const { return spaces_; }
  const PoolSpace& get_space(PoolId pool_id) const { return spaces_.at(pool_id); }

  // Call in order of urgency. `drive_multiple` limits the pool's concurrent repacks, relative to its drives.
  void try_start(const TapeState& tape, double drive_multiple);

  // Starts the repacks of operators and retirements, shortest first. They have slots of their own, but wait while
  // try_start has refused a tape for the space that other repacks hold.
  void start_requested_repacks();

  const std::vector<TapeId>& get_suspended_tapes() const { return suspended_ids_; }

  // Returns the tapes to repack. Adds one for each pool in which no rewrite runs, if it lacks a scratch tape or has
  // refused a repack that may fit.
  std::vector<TapeId> finish_starts();

 private:
  void suspend_excess_repacks(const PoolState& pool, const PoolSpace& space);
  bool start_if_space_allows(const TapeState& tape);
  int& get_used_slot_count(const TapeState& tape) {
    return used_slot_counts_[{tape.pool_id, tape.is_repack_requested}];
  }
  const TapeState* find_next_spare(const PoolState& pool, const PoolSpace& space) const;
  const TapeState* find_oversize_spare(const PoolState& pool, const PoolSpace& space) const;
  void start_repack(const TapeState& tape);

  const ClusterState& state_;
  std::map<PoolId, PoolSpace> spaces_;
  std::map<PoolId, const TapeState*> fallback_tapes_;  // The smallest repack that fits unless tape ends go unused.
  std::map<std::pair<PoolId, bool>, int> used_slot_counts_;
  std::set<PoolId> contended_pool_ids_;
  std::vector<TapeId> suspended_ids_;
  std::vector<TapeId> tape_ids_;
  std::set<TapeId> started_ids_;
  const TapeState* last_tape_ = nullptr;
  int started_copy_count_ = 0;  // Of last_tape_, itself included.
};

}  // namespace fta::scheduler
