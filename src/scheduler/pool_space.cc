#include "scheduler/pool_space.h"

#include <algorithm>

namespace fta::scheduler {
namespace {

constexpr int kTapesPerSpare = 200;  // get_uncommitted_bytes in media.sql leaves the same spares.

}  // namespace

int64_t get_live_length(const TapeState& tape) {
  const double live_ratio = 1.0 * tape.live_bytes / std::max<int64_t>(1, tape.dead_bytes + tape.live_bytes);
  return std::max<int64_t>(tape.live_bytes, live_ratio * tape.end_position);
}

int64_t get_repack_target_bytes(const TapeState& tape) {
  const bool has_ingest =
      tape.has_mount() && tape.drive->mount->kind == MountKind::write && !tape.drive->mount->is_repack;
  return tape.is_appendable() && !has_ingest ? tape.get_free_bytes() : 0;
}

PoolSpace measure_pool_space(const PoolState& pool) {
  PoolSpace space;
  int64_t total_bytes = 0;
  int64_t returning_bytes = 0;  // The capacity that the running repacks will free.
  for (const TapeState* tape : pool.tapes) {
    const int64_t capacity_bytes = tape->is_retired ? 0 : tape->capacity_bytes;
    space.tape_count += !tape->is_retired;
    space.max_capacity_bytes = std::max(space.max_capacity_bytes, capacity_bytes);
    space.max_file_bytes = std::max(space.max_file_bytes, tape->max_file_bytes);
    total_bytes += capacity_bytes;
    space.has_repack_mount |= tape->has_mount() && tape->drive->mount->is_repack;
    space.detached_bytes += tape->detached_bytes;
    space.repacking_bytes += tape->detached_bytes;
    if (tape->is_repacking && tape->is_modifiable()) {
      if (!tape->is_retired) returning_bytes += capacity_bytes - tape->repack_position;
      ++space.repacking_count;
      space.repacking_bytes += get_live_length(*tape);
    }
    if (!tape->is_appendable()) continue;
    const int64_t free_bytes = get_repack_target_bytes(*tape);
    space.free_bytes += free_bytes;
    space.partial_count += free_bytes > 0 && !tape->is_scratch;
    auto& [first_bytes, second_bytes] = space.largest_free_bytes;
    second_bytes = std::clamp(free_bytes, second_bytes, first_bytes);
    first_bytes = std::max(first_bytes, free_bytes);
    if (!tape->is_scratch || (tape->has_mount() && tape->drive->mount->kind == MountKind::write)) continue;
    ++space.scratch_count;
    space.max_scratch_bytes = std::max(space.max_scratch_bytes, tape->capacity_bytes);
  }
  const int64_t tape_bytes = std::max<int64_t>(1, space.max_capacity_bytes);
  const int64_t unused_end_bytes = space.repacking_bytes / tape_bytes * space.max_file_bytes;
  const int64_t needed_count = (space.repacking_bytes + unused_end_bytes + tape_bytes - 1) / tape_bytes;
  const int64_t tape_count = space.tape_count;
  space.spare_count = tape_count < 2 ? 0 : std::max(1 + tape_count / kTapesPerSpare, needed_count);
  const int64_t next_repack_bytes = std::min(space.max_capacity_bytes, total_bytes - space.max_capacity_bytes);
  space.reserved_bytes =
      space.repacking_bytes + pool.migration_bytes + std::max<int64_t>(0, next_repack_bytes - returning_bytes);
  return space;
}

int64_t get_repack_bytes(const TapeState& tape) { return get_live_length(tape) + get_repack_target_bytes(tape); }

bool is_exhausted(const PoolSpace& space) {
  return space.scratch_count <= space.spare_count || space.free_bytes - space.reserved_bytes < space.max_scratch_bytes;
}

bool is_low_on_scratch(const PoolSpace& space) {
  return space.scratch_count <= 2 * space.spare_count || is_exhausted(space);
}

}  // namespace fta::scheduler
