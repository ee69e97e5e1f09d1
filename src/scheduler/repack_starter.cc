#include "scheduler/repack_starter.h"

#include <algorithm>

#include "scheduler/grace_period.h"
#include "scheduler/reclaim_forecast.h"

namespace fta::scheduler {
namespace {

bool fits_in_bytes(const PoolSpace& space, const TapeState& tape, int64_t margin_bytes) {
  return space.repacking_bytes + get_repack_bytes(tape) + margin_bytes <= space.free_bytes;
}

// True if the pool's rewrites fit with those of `tape`, in any order. Files do not span tapes, so each target tape
// can leave up to one file's length unused.
bool fits_in_any_order(const PoolSpace& space, const TapeState& tape) {
  const int64_t needed_bytes = space.repacking_bytes + get_live_length(tape);
  const bool has_most_space = get_repack_target_bytes(tape) == space.largest_free_bytes[0];
  if (needed_bytes <= space.largest_free_bytes[has_most_space ? 1 : 0]) return true;
  const int64_t filled_count = space.partial_count + needed_bytes / std::max<int64_t>(1, space.max_capacity_bytes);
  return fits_in_bytes(space, tape, filled_count * space.max_file_bytes);
}

}  // namespace

RepackStarter::RepackStarter(const ClusterState& state) : state_(state) {
  for (const auto& [pool_id, pool] : state.pools) spaces_[pool_id] = measure_pool_space(pool);
}

void RepackStarter::try_start(const TapeState& tape, double drive_multiple) {
  const PoolSpace& space = spaces_.at(tape.pool_id);
  if (tape.is_repacking || !tape.is_modifiable() || started_ids_.contains(tape.tape_id)) return;
  if (!needs_repack(tape) && !should_repack_before_erase(state_, tape)) return;
  // The copies of one tape start together, also over the limit. Further tapes of the same size do not.
  const bool is_other_copy = last_tape_ != nullptr && started_copy_count_ < state_.settings.tape_copies &&
                             last_tape_->pool_id != tape.pool_id && last_tape_->live_bytes == tape.live_bytes;
  const int drive_count = state_.count_usable_drives(state_.pools.at(tape.pool_id));
  if (!is_other_copy && space.repacking_count >= drive_multiple * drive_count) return;
  // The margin is for the claims of a mount that is rewriting damaged copies, and for errors in the running repacks'
  // sizes.
  const bool has_other_rewrites = space.repacking_bytes > space.detached_bytes || space.has_repack_mount;
  if (!fits_in_bytes(space, tape, has_other_rewrites ? space.max_capacity_bytes : 0)) return;
  if (fits_in_any_order(space, tape)) {
    start_repack(tape);
    last_tape_ = &tape;
    started_copy_count_ = is_other_copy ? started_copy_count_ + 1 : 1;
  } else if (const TapeState*& fallback = fallback_tapes_[tape.pool_id];
             fallback == nullptr || get_repack_bytes(tape) < get_repack_bytes(*fallback)) {
    fallback = &tape;
  }
}

std::vector<TapeId> RepackStarter::finish_starts() {
  for (const auto& [pool_id, space] : spaces_) {
    if (space.repacking_count > 0 || space.repacking_bytes > 0 || space.has_repack_mount) continue;
    const TapeState* tape = space.scratch_count == 0 ? find_next_spare(state_.pools.at(pool_id), space) : nullptr;
    if (tape == nullptr) tape = fallback_tapes_[pool_id];  // Refusing it too would be a certain stall.
    if (tape != nullptr) start_repack(*tape);
  }
  return std::move(tape_ids_);
}

// A repair can use part of the spare tape. Emptying a tape that has free or dead space restores it, and
// get_repair_space in the catalog ensures that one fits.
const TapeState* RepackStarter::find_next_spare(const PoolState& pool, const PoolSpace& space) const {
  const TapeState* shortest = nullptr;
  for (const TapeState* tape : pool.tapes) {
    const bool has_dead_space = needs_repack(*tape) && tape->is_modifiable() && !tape->is_being_reclaimed();
    if (!tape->is_appendable() && !has_dead_space) continue;
    if (tape->has_mount() || !state_.is_mountable(*tape) || !fits_in_any_order(space, *tape)) continue;
    if (shortest == nullptr || tape->live_bytes < shortest->live_bytes) shortest = tape;
  }
  return shortest;
}

void RepackStarter::start_repack(const TapeState& tape) {
  PoolSpace& space = spaces_.at(tape.pool_id);
  space.free_bytes -= get_repack_target_bytes(tape);
  space.repacking_bytes += get_live_length(tape);
  ++space.repacking_count;
  started_ids_.insert(tape.tape_id);
  tape_ids_.push_back(tape.tape_id);
}

}  // namespace fta::scheduler
