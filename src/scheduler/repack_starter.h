// Admits repacks within the space of their pools. One that outgrew it would stall the pool permanently.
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

  // Returns the tapes to repack. Adds one for each pool in which no rewrite runs, if it lacks a scratch tape or has
  // refused a repack that may fit.
  std::vector<TapeId> finish_starts();

 private:
  const TapeState* find_next_spare(const PoolState& pool, const PoolSpace& space) const;
  void start_repack(const TapeState& tape);

  const ClusterState& state_;
  std::map<PoolId, PoolSpace> spaces_;
  std::map<PoolId, const TapeState*> fallback_tapes_;  // The smallest repack that fits unless tape ends go unused.
  std::vector<TapeId> tape_ids_;
  std::set<TapeId> started_ids_;
  const TapeState* last_tape_ = nullptr;
  int started_copy_count_ = 0;  // Of last_tape_, itself included.
};

}  // namespace fta::scheduler
