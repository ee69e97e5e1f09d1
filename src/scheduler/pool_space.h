// The space of a tape pool: what is free, and what repacks need of it.
#pragma once

#include <array>

#include "scheduler/cluster_state.h"

namespace fta::scheduler {

struct PoolSpace {
  int tape_count = 0;     // Without the retired ones.
  int scratch_count = 0;  // Less those that have a write mount.
  int spare_count = 0;    // How many scratch tapes only repack may take.
  int repacking_count = 0;
  int64_t max_capacity_bytes = 0;
  int64_t max_scratch_bytes = 0;
  int64_t free_bytes = 0;                       // Without the tapes that have an ingest mount.
  std::array<int64_t, 2> largest_free_bytes{};  // Of one tape, in descending order.
  int64_t max_file_bytes = 0;
  int partial_count = 0;        // Of the tapes in free_bytes, those that are not scratch.
  int64_t repacking_bytes = 0;  // The tape space that the running repacks and the detached copies still need.
  int64_t detached_bytes = 0;   // The part for the detached copies, which can wait indefinitely for a source.
  bool has_repack_mount = false;
  // The part of free_bytes that ingest must leave, so that those finish and any tape can be repacked afterwards.
  // spare_count alone does not ensure this: a spare can be small, disabled, or partly used by a repair.
  int64_t reserved_bytes = 0;
};

PoolSpace measure_pool_space(const PoolState& pool);

// True if ingest can get no new tape.
bool is_exhausted(const PoolSpace& space);
bool is_low_on_scratch(const PoolSpace& space);

// The tape space that the live files need, with their share of the framing.
int64_t get_live_length(const TapeState& tape);

// The space that a repack can count on. An ingest mount can fill its tape.
int64_t get_repack_target_bytes(const TapeState& tape);

// What the repack of `tape` takes from the pool's free space, which includes the tape's own.
int64_t get_repack_bytes(const TapeState& tape);

}  // namespace fta::scheduler
