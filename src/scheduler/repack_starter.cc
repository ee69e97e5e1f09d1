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
  if (needed_bytes <= get_largest_target_bytes(space, tape)) return true;
  const int64_t filled_count = space.partial_count + needed_bytes / std::max<int64_t>(1, space.max_capacity_bytes);
  return fits_in_bytes(space, tape, filled_count * space.max_file_bytes);
}

}  // namespace

RepackStarter::RepackStarter(const ClusterState& state) : state_(state) {
  for (const auto& [pool_id, pool] : state.pools) {
    spaces_[pool_id] = measure_pool_space(pool);
    suspend_excess_repacks(pool, spaces_[pool_id]);
  }
  // A repack that cannot proceed holds no slot.
  for (const TapeId tape_id : state.repacking_tape_ids) {
    const TapeState& tape = state.tapes.at(tape_id);
    if (!tape.is_modifiable() || tape.is_blocked_by_lost_files() || state.count_usable_drives(tape.library_id) == 0)
      continue;
    ++get_used_slot_count(tape);
  }
}

void RepackStarter::try_start(const TapeState& tape, double drive_multiple) {
  const PoolSpace& space = spaces_.at(tape.pool_id);
  if (tape.is_repacking || !tape.is_modifiable() || started_ids_.contains(tape.tape_id)) return;
  if (!needs_repack(tape) && !should_repack_before_erase(state_, tape)) return;
  // The copies of one tape start together, also over the limit. Further tapes of the same size do not.
  const bool is_other_copy = last_tape_ != nullptr && started_copy_count_ < state_.settings.tape_copies &&
                             last_tape_->pool_id != tape.pool_id && last_tape_->live_bytes == tape.live_bytes;
  const int drive_count = state_.count_usable_drives(state_.pools.at(tape.pool_id));
  if (drive_count == 0 || (!is_other_copy && get_used_slot_count(tape) >= drive_multiple * drive_count)) return;
  if (start_if_space_allows(tape)) {
    last_tape_ = &tape;
    started_copy_count_ = is_other_copy ? started_copy_count_ + 1 : 1;
  } else if (can_repack_alone(space, tape) && space.repacking_count > 0) {
    contended_pool_ids_.insert(tape.pool_id);
  }
}

void RepackStarter::start_requested_repacks() {
  constexpr int kMinSlotCount = 8;
  for (const auto& [pool_id, pool] : state_.pools) {
    if (contended_pool_ids_.contains(pool_id)) continue;
    std::vector<const TapeState*> tapes;
    std::ranges::copy_if(pool.tapes, std::back_inserter(tapes), [&](const TapeState* tape) {
      return tape->is_repack_requested && !tape->is_repacking && !tape->is_disputed &&
             !tape->should_erase_before_repack() && !started_ids_.contains(tape->tape_id);
    });
    std::ranges::stable_sort(tapes, {}, &TapeState::live_bytes);
    const int slot_count = std::max(kMinSlotCount, state_.count_usable_drives(pool));
    for (const TapeState* tape : tapes) {
      if (get_used_slot_count(*tape) < slot_count) start_if_space_allows(*tape);
    }
  }
}

bool RepackStarter::start_if_space_allows(const TapeState& tape) {
  const PoolSpace& space = spaces_.at(tape.pool_id);
  // The margin is for the claims of a mount that is rewriting damaged copies, and for errors in the running repacks'
  // sizes.
  const bool has_other_rewrites = space.repacking_bytes > space.detached_bytes || space.has_repack_mount;
  int64_t margin_bytes = has_other_rewrites ? space.max_capacity_bytes : 0;
  if (const int64_t spare_bytes = get_spare_bytes(space, tape); spare_bytes > 0)
    margin_bytes = spare_bytes + space.evacuating_bytes;
  if (!can_repack_alone(space, tape) || !fits_in_bytes(space, tape, margin_bytes)) return false;
  if (fits_in_any_order(space, tape)) {
    start_repack(tape);
    return true;
  }
  const TapeState*& fallback = fallback_tapes_[tape.pool_id];
  if (fallback == nullptr || get_repack_bytes(tape) < get_repack_bytes(*fallback)) fallback = &tape;
  return false;
}

// Space can vanish after the admission, and the restore of a stale row starts repacks without one. Keeps the shortest
// ones that fit. A lost tape needs no space, because it can take its own rewrites.
void RepackStarter::suspend_excess_repacks(const PoolState& pool, const PoolSpace& space) {
  std::vector<std::pair<int64_t, TapeId>> repacks;  // With a lower bound of the bytes left to move.
  int64_t free_bytes = 0;
  for (const TapeState* tape : pool.tapes) {
    if (tape->is_appendable()) free_bytes += tape->get_free_bytes();
    const int64_t byte_count = tape->live_bytes - tape->lost_bytes - tape->repack_position;
    if (tape->is_repacking && tape->is_modifiable() && !tape->intact_length && byte_count > 0)
      repacks.emplace_back(byte_count, tape->tape_id);
  }
  std::ranges::sort(repacks);
  bool is_first = true;
  for (const auto& [byte_count, tape_id] : repacks) {
    const TapeState& tape = *state_.find_tape(tape_id);
    const int64_t framed_bytes = get_live_length(tape) - tape.repack_position;
    if ((std::exchange(is_first, false) ? byte_count : framed_bytes + space.max_file_bytes) > free_bytes) {
      suspended_ids_.push_back(tape_id);
    } else {
      free_bytes -= framed_bytes;
    }
  }
}

std::vector<TapeId> RepackStarter::finish_starts() {
  for (const auto& [pool_id, space] : spaces_) {
    if (space.repacking_count > 0 || space.repacking_bytes > 0 || space.has_repack_mount) continue;
    const PoolState& pool = state_.pools.at(pool_id);
    const TapeState* tape = space.scratch_count == 0 ? find_next_spare(pool, space) : nullptr;
    if (tape == nullptr) tape = fallback_tapes_[pool_id];  // Refusing it too would be a certain stall.
    if (tape == nullptr) tape = find_oversize_spare(pool, space);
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
    if ((!tape->is_appendable() && !has_dead_space) || tape->should_erase_before_repack()) continue;
    if (tape->has_mount() || !state_.is_mountable(*tape) || !fits_in_any_order(space, *tape)) continue;
    if (shortest == nullptr || tape->live_bytes < shortest->live_bytes) shortest = tape;
  }
  return shortest;
}

// A tape that exceeds all others together takes no new files, and the files that a repack has put on it reserve as much
// space on the others. A write needs a whole tape outside the reserve, so the files move back once ingest has none.
const TapeState* RepackStarter::find_oversize_spare(const PoolState& pool, const PoolSpace& space) const {
  if (!space.has_oversize_tape || pool.ingest_queue.job_count == 0 || !is_exhausted(space)) return nullptr;
  const auto largest = std::ranges::find_if(pool.tapes, [&](const TapeState* tape) {
    return !tape->is_retired && tape->capacity_bytes == space.max_capacity_bytes;
  });
  const TapeState& tape = **largest;
  const bool can_start = tape.live_file_count > 0 && tape.lost_bytes == 0 && tape.is_modifiable() &&
                         !tape.is_being_reclaimed() && !tape.has_mount() && state_.is_mountable(tape);
  return can_start && fits_in_any_order(space, tape) ? &tape : nullptr;
}

void RepackStarter::start_repack(const TapeState& tape) {
  PoolSpace& space = spaces_.at(tape.pool_id);
  space.free_bytes -= get_repack_target_bytes(tape);
  space.repacking_bytes += get_live_length(tape);
  ++space.repacking_count;
  ++get_used_slot_count(tape);
  started_ids_.insert(tape.tape_id);
  tape_ids_.push_back(tape.tape_id);
}

}  // namespace fta::scheduler
