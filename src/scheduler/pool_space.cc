#include "scheduler/pool_space.h"

#include <algorithm>

namespace fta::scheduler {
namespace {

constexpr int kTapesPerSpare = 200;  // get_uncommitted_bytes in media.sql leaves the same spares.

// The part of byte_count on `tape` that the pool's largest files can use. The largest tapes count in full, because the
// reserve is measured in them.
int64_t round_to_large_files(const PoolSpace& space, const TapeState& tape, int64_t byte_count) {
  if (tape.capacity_bytes >= space.max_capacity_bytes) return byte_count;
  return byte_count - byte_count % get_framed_bytes(space.large_file_bytes);
}

// The reserve is measured in capacities, so a scratch tape counts in full, with or without a label.
int64_t get_unused_bytes(const TapeState& tape) {
  return tape.is_scratch ? tape.capacity_bytes : tape.get_free_bytes();
}

void update_largest_two(std::array<int64_t, 2>& largest_bytes, int64_t byte_count) {
  auto& [first_bytes, second_bytes] = largest_bytes;
  second_bytes = std::clamp(byte_count, second_bytes, first_bytes);
  first_bytes = std::max(first_bytes, byte_count);
}

}  // namespace

int64_t get_framed_bytes(int64_t file_bytes) { return file_bytes + file_bytes / 1000 + 1000; }

int64_t get_large_file_space(const PoolSpace& space, const TapeState& tape) {
  return round_to_large_files(space, tape, get_repack_target_bytes(tape));
}

bool lacks_large_tape(const PoolState& pool, const PoolSpace& space) {
  if (pool.ingest_queue.job_count == 0 || is_exhausted(space)) return false;
  return std::ranges::none_of(pool.tapes, [&](const TapeState* tape) {
    return tape->is_appendable() &&
           get_unused_bytes(*tape) >=
               std::min(get_framed_bytes(pool.ingest_queue.max_file_bytes), space.largest_free_bytes[0]) &&
           get_repack_target_bytes(*tape) <= space.free_bytes - space.reserved_bytes &&
           get_large_file_space(space, *tape) <= std::max<int64_t>(0, space.unreserved_large_file_bytes);
  });
}

int64_t get_live_length(const TapeState& tape) {
  const int64_t movable_bytes = std::max<int64_t>(0, tape.live_bytes - tape.lost_bytes);
  const double live_ratio = 1.0 * movable_bytes / std::max<int64_t>(1, tape.dead_bytes + tape.live_bytes);
  return std::max<int64_t>(movable_bytes, live_ratio * tape.end_position);
}

int64_t get_repack_target_bytes(const TapeState& tape) {
  const bool has_ingest =
      tape.has_mount() && tape.drive->mount->kind == MountKind::write && !tape.drive->mount->is_repack;
  return tape.is_appendable() && !has_ingest ? get_unused_bytes(tape) : 0;
}

PoolSpace measure_pool_space(const PoolState& pool) {
  PoolSpace space;
  std::array<int64_t, 2> largest_scratch_bytes{};
  int64_t total_bytes = 0;
  int64_t returning_bytes = 0;  // The capacity that the running repacks will free.
  int64_t retiring_bytes = 0;   // What the retired tapes whose repack has not started will need.
  for (const TapeState* tape : pool.tapes) {
    const int64_t capacity_bytes = tape->is_retired ? 0 : tape->capacity_bytes;
    space.tape_count += !tape->is_retired;
    space.max_capacity_bytes = std::max(space.max_capacity_bytes, capacity_bytes);
    space.max_file_bytes = std::max(space.max_file_bytes, tape->max_file_bytes);
    if (tape->live_file_count > 0)
      space.max_live_file_bytes = std::max(space.max_live_file_bytes, tape->max_file_bytes);
    total_bytes += capacity_bytes;
    space.has_repack_mount |= tape->has_mount() && tape->drive->mount->is_repack;
    space.detached_bytes += tape->detached_bytes;
    space.repacking_bytes += tape->detached_bytes;
    if (tape->is_retired && !tape->is_repacking) retiring_bytes += get_live_length(*tape);
    if (tape->is_repacking && tape->is_repack_requested && tape->is_disabled)
      space.evacuating_bytes += get_live_length(*tape);
    if (tape->is_repacking && tape->is_modifiable() && !tape->is_blocked_by_lost_files()) {
      if (!tape->is_retired && tape->lost_bytes == 0) returning_bytes += capacity_bytes - tape->repack_position;
      ++space.repacking_count;
      space.repacking_bytes += get_live_length(*tape);
    }
    if (!tape->is_appendable()) continue;
    const int64_t free_bytes = get_repack_target_bytes(*tape);
    space.free_bytes += free_bytes;
    space.partial_count += free_bytes > 0 && !tape->is_scratch;
    update_largest_two(space.largest_free_bytes, free_bytes);
    if (!tape->is_scratch || (tape->has_mount() && tape->drive->mount->kind == MountKind::write)) continue;
    ++space.scratch_count;
    update_largest_two(largest_scratch_bytes, tape->capacity_bytes);
  }
  const int64_t tape_bytes = std::max<int64_t>(1, space.max_capacity_bytes);
  const int64_t unused_end_bytes = space.repacking_bytes / tape_bytes * space.max_file_bytes;
  const int64_t needed_count = (space.repacking_bytes + unused_end_bytes + tape_bytes - 1) / tape_bytes;
  const int64_t tape_count = space.tape_count;
  space.spare_count = tape_count < 2 ? 0 : std::max(1 + tape_count / kTapesPerSpare, needed_count);
  space.has_oversize_tape = tape_count >= 2 && 2 * space.max_capacity_bytes > total_bytes;
  space.max_scratch_bytes =
      largest_scratch_bytes[space.has_oversize_tape && largest_scratch_bytes[0] == space.max_capacity_bytes];
  const auto get_reserved_bytes = [&](int64_t pool_bytes) {
    // The largest tape's own free bytes cannot take its files, so the reserve is its capacity even if that exceeds
    // the others' total. No reserve can make a sole tape repackable.
    const int64_t next_repack_bytes = pool_bytes > space.max_capacity_bytes ? space.max_capacity_bytes : 0;
    return space.repacking_bytes + space.evacuating_bytes + retiring_bytes + pool.migration_bytes +
           std::max<int64_t>(0, next_repack_bytes - returning_bytes);
  };
  space.reserved_bytes = get_reserved_bytes(total_bytes);
  space.large_file_bytes =
      std::max(space.max_live_file_bytes, pool.ingest_queue.job_count > 0 ? pool.ingest_queue.max_file_bytes : 0);
  int64_t large_file_capacity_bytes = 0;
  for (const TapeState* tape : pool.tapes) {
    if (!tape->is_retired) large_file_capacity_bytes += round_to_large_files(space, *tape, tape->capacity_bytes);
    space.unreserved_large_file_bytes += get_large_file_space(space, *tape);
  }
  space.unreserved_large_file_bytes -= get_reserved_bytes(large_file_capacity_bytes);
  return space;
}

int64_t get_repack_bytes(const TapeState& tape) { return get_live_length(tape) + get_repack_target_bytes(tape); }

int64_t get_spare_bytes(const PoolSpace& space, const TapeState& tape) {
  const int remaining_count = space.tape_count - !tape.is_retired;
  return (tape.is_retired || tape.is_disabled) && remaining_count >= 2 ? space.max_capacity_bytes : 0;
}

int64_t get_largest_target_bytes(const PoolSpace& space, const TapeState& tape) {
  return space.largest_free_bytes[get_repack_target_bytes(tape) == space.largest_free_bytes[0] ? 1 : 0];
}

// Some file has at least the mean size, whereas max_file_bytes can be that of a deleted one.
bool can_repack_alone(const PoolSpace& space, const TapeState& tape) {
  const int64_t mean_file_bytes = (tape.live_bytes - tape.lost_bytes) / std::max<int64_t>(1, tape.live_file_count);
  return get_repack_bytes(tape) + get_spare_bytes(space, tape) <= space.free_bytes &&
         mean_file_bytes <= get_largest_target_bytes(space, tape);
}

bool is_exhausted(const PoolSpace& space) {
  return space.scratch_count <= space.spare_count || space.free_bytes - space.reserved_bytes < space.max_scratch_bytes;
}

bool is_low_on_scratch(const PoolSpace& space) {
  return space.scratch_count <= 2 * space.spare_count || is_exhausted(space);
}

}  // namespace fta::scheduler
