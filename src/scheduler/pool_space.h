// The space of a tape pool: what is free, and what repacks need of it.
#pragma once

#include <array>

#include "scheduler/cluster_state.h"

namespace fta::scheduler {

struct PoolSpace {
  int tape_count = 0;       // Without the retired ones.
  int scratch_count = 0;    // Less those that have a write mount.
  int spare_count = 0;      // How many scratch tapes only repack may take.
  int repacking_count = 0;  // Without those that only lost files keep from finishing.
  int64_t max_capacity_bytes = 0;
  bool has_oversize_tape = false;  // One tape exceeds all the others together, so ingest can never fill it.
  int64_t max_scratch_bytes = 0;   // Without that tape.
  int64_t free_bytes = 0;          // Without the tapes that have an ingest mount.
  std::array<int64_t, 2> largest_free_bytes{};  // Of one tape, in descending order.
  int64_t max_file_bytes = 0;
  int64_t max_live_file_bytes = 0;  // Like max_file_bytes, of the tapes that have live files.
  int partial_count = 0;            // Of the tapes in free_bytes, those that are not scratch.
  int64_t repacking_bytes = 0;      // The tape space that the running repacks and the detached copies still need.
  int64_t detached_bytes = 0;       // The part for the detached copies, which can wait indefinitely for a source.
  bool has_repack_mount = false;
  // The part of free_bytes that ingest must leave, so that those finish and any tape can be repacked afterwards.
  // spare_count alone does not ensure this: a spare can be small, disabled, or partly used by a repair.
  int64_t reserved_bytes = 0;
  int64_t evacuating_bytes = 0;  // The part for the requested repacks of disabled tapes, which can wait for a source.
  // The largest file on tape or queued, and free_bytes less reserved_bytes if smaller tapes count only for such files.
  int64_t large_file_bytes = 0;
  int64_t unreserved_large_file_bytes = 0;
};

PoolSpace measure_pool_space(const PoolState& pool);

// True if ingest can get no new tape.
bool is_exhausted(const PoolSpace& space);
bool is_low_on_scratch(const PoolSpace& space);

// The tape space of a file, with an upper bound of its framing.
int64_t get_framed_bytes(int64_t file_bytes);

// The part of PoolSpace::unreserved_large_file_bytes that an ingest mount of `tape` can take.
int64_t get_large_file_space(const PoolSpace& space, const TapeState& tape);

// True if ingest has tapes, but only ones that are too small for its largest file.
bool lacks_large_tape(const PoolState& pool, const PoolSpace& space);

// The tape space that the live files need, with their share of the framing. Lost files cannot be moved, and need none.
int64_t get_live_length(const TapeState& tape);

// The space that a repack can count on. An ingest mount can fill its tape.
int64_t get_repack_target_bytes(const TapeState& tape);

// What the repack of `tape` takes from the pool's free space, which includes the tape's own.
int64_t get_repack_bytes(const TapeState& tape);

// The free space that the repack of `tape` must leave. That of a retired or disabled tape returns no tape to the pool.
int64_t get_spare_bytes(const PoolSpace& space, const TapeState& tape);

// True if the repack of `tape` may fit once no other rewrite runs.
bool can_repack_alone(const PoolSpace& space, const TapeState& tape);

// The free bytes of the emptiest tape other than `tape`.
int64_t get_largest_target_bytes(const PoolSpace& space, const TapeState& tape);

}  // namespace fta::scheduler
