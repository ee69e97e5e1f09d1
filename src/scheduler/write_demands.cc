#include "scheduler/write_demands.h"

#include <algorithm>

#include "common/archive_deadline.h"
#include "scheduler/grace_period.h"
#include "scheduler/pool_space.h"
#include "scheduler/stream_demands.h"

namespace fta::scheduler {
namespace {

constexpr double kMinWritePriority = 0.05;
// From this fraction of its target on, the priority of ingest grows faster: its batches are about to get too short.
constexpr double kLateIngestRatio = 0.8;
constexpr double kMinRewritePriority = 0.15;
constexpr double kRewritesPerRead = 1.25;  // Write mounts per pool. Above 1, so that a backlog shrinks.
// How long writes wait for a running mount, a retry or a library's drives, rather than overwrite a tape in its grace
// period.
constexpr double kMaxOutageWaitS = 600;
constexpr double kMaxOutageWaitFraction = 0.03;  // Of reclaim_deadline_s.

constexpr int64_t kMaxFailureCount = 8;

// The evidence that a write mount of `tape` would fail.
int64_t count_failures(const ClusterState& state, const TapeState& tape) {
  const bool may_be_locked = tape.drive == nullptr && state.locked_tape_ids.contains(tape.tape_id);
  return may_be_locked + std::max<int64_t>(tape.write_failure_count, std::ssize(tape.failed_drive_ids));
}

// True if `tape` no longer keeps `queue` from the tapes in their grace period. Its failures can stem from an outage
// that has ended, so the last one must follow both the queue's oldest job and the pool's last successful write.
bool is_failing(const ClusterState& state, const TapeState& tape, const QueueSummary& queue) {
  if (!tape.failed_at_s || count_failures(state, tape) < kMaxFailureCount) return false;
  const double age_s = state.get_age_s(*tape.failed_at_s);
  return age_s <= state.get_age_s(queue.oldest_at_s) &&
         age_s <= state.get_age_s(state.pools.at(tape.pool_id).written_at_s);
}

bool has_space(const TapeState& tape, int64_t file_bytes) {
  return tape.get_free_bytes() >= get_framed_bytes(file_bytes);
}

double get_overwrite_timeout_s(const ClusterState& state) {
  return std::min(kMaxOutageWaitS, kMaxOutageWaitFraction * state.settings.reclaim_deadline_s);
}

// True if only an unload, an erase, a retry that `queue` can wait for, or a recent outage of its library keeps `tape`
// from being mounted.
bool is_available_soon(const ClusterState& state, const TapeState& tape, const QueueSummary& queue) {
  if (state.count_usable_drives(tape.library_id) > 0) {
    if (tape.retry_at_s && (*tape.retry_at_s > state.now_s || tape.has_mount())) {
      const double delay_s = std::max(0.0, *tape.retry_at_s - state.now_s);
      return state.get_age_s(queue.oldest_at_s) + delay_s < get_overwrite_timeout_s(state);
    }
    return tape.has_mount() && !tape.failed_drive_id &&
           (tape.drive->mount->kind == MountKind::unload || tape.drive->mount->kind == MountKind::erase);
  }
  const auto entry = state.last_usable_uptimes_s.find(tape.library_id);
  return entry != state.last_usable_uptimes_s.end() && state.uptime_s - entry->second < get_overwrite_timeout_s(state);
}

// From 1 for a buffer that is under half full of unarchived data, to 13 for one that refuses writes.
// Priorities of recalls grow with their wait, so a smaller factor lets them keep drives until writes are refused.
double get_fill_factor(const BufferState& buffer) {
  const double fill =
      1.0 * buffer.ingest_bytes / std::max<int64_t>(1, buffer.ingest_bytes + buffer.ingest_available_bytes);
  const double excess = std::max(0.0, 2 * fill - 1);
  return 1 + 2 * excess + 10 * excess * excess;
}

// The priority of each further drive is the queue's wait at the horizon without that drive, relative to the target.
std::vector<Demand> size_write_mounts(const ClusterState& state, PoolId pool_id, bool is_repack, double target_wait_s) {
  const PoolState& pool = state.pools.at(pool_id);
  const QueueSummary& queue = is_repack ? pool.repack_queue : pool.ingest_queue;
  const double horizon_s =
      (is_repack ? state.tuning.repack_horizon_cycles : state.tuning.write_horizon_cycles) * state.model.cycle_s;
  const double arriving_bytes = is_repack ? 0 : std::max(0.0, pool.ingest_bytes_per_s) * horizon_s;
  const double work_s =
      state.model.get_transfer_s(state.get_write_slowdown(pool) * (queue.byte_count + arriving_bytes), queue.job_count);
  const double age_s = queue.job_count > 0 ? state.get_age_s(queue.oldest_at_s) : 0;

  std::vector<Demand> demands = list_write_mounts(state, pool_id, is_repack);
  size_t max_count = std::min<size_t>(demands.size() + queue.job_count, state.count_usable_drives(pool));
  if (is_repack)
    max_count = std::min<size_t>(max_count, std::ceil(kRewritesPerRead * get_max_repack_read_count(state)));
  for (size_t index = 0; index < std::max(max_count, demands.size()); ++index) {
    const double wait_s = index == 0 ? age_s + horizon_s : work_s / index - horizon_s;
    const bool is_further_mount = index > 0 && index >= demands.size() && !is_repack;
    if (wait_s <= (is_further_mount ? state.tuning.write_start_priority * target_wait_s : 0)) break;
    if (index == demands.size())
      demands.push_back({.kind = MountKind::write, .is_repack = is_repack, .pool_id = pool_id});
    demands[index].priority = kMinWritePriority + wait_s / target_wait_s;
    if (!is_repack) demands[index].priority += 2 * std::max(0.0, wait_s / target_wait_s - kLateIngestRatio);
  }
  // A new file can be on any machine, and needs a mount there.
  if (state.settings.local_archive_wait_s > 0 && !is_repack && queue.job_count > 0) {
    const size_t library_count = std::ranges::count_if(
        pool.library_ids, [&](LibraryId library_id) { return state.count_usable_drives(library_id) > 0; });
    demands.resize(
        std::max(demands.size(), library_count),
        {.kind = MountKind::write, .pool_id = pool_id, .priority = kMinWritePriority, .is_only_writer = true});
  }
  return demands;
}

// True if a mount of `tape` alone writes `queue` within the overwrite timeout, while the buffer is under half full.
bool can_write_queue_alone(const ClusterState& state, const TapeState& tape, const QueueSummary& queue) {
  const double wait_s =
      state.get_age_s(queue.oldest_at_s) + state.model.get_transfer_s(queue.byte_count, queue.job_count);
  return has_space(tape, queue.byte_count) && wait_s < get_overwrite_timeout_s(state) &&
         get_fill_factor(state.buffer) <= 1;
}

}  // namespace

bool has_space_for_batches(const ClusterState& state) {
  constexpr double kMaxFill = 0.6;
  constexpr int kReplicaCount = 2;
  double bytes_per_s = 0;
  for (const auto& [pool_id, pool] : state.pools) bytes_per_s += pool.ingest_bytes_per_s / state.settings.tape_copies;
  return kReplicaCount * bytes_per_s * get_archive_deadline_s(state.settings) <
         kMaxFill * (state.buffer.ingest_bytes + state.buffer.ingest_available_bytes);
}

std::vector<Demand> list_write_mounts(const ClusterState& state, PoolId pool_id, bool is_repack) {
  std::vector<Demand> demands;
  for (const DriveInfo& drive : state.drives) {
    if (!drive.mount || drive.mount->kind != MountKind::write || drive.mount->is_repack != is_repack) continue;
    const TapeState* tape = state.find_tape(drive.mount->tape_id);
    if (tape == nullptr || tape->pool_id != pool_id || drive.mount->should_stop) continue;
    demands.push_back(
        {.kind = MountKind::write, .is_repack = is_repack, .tape = tape, .pool_id = pool_id, .is_running = true});
  }
  std::ranges::sort(demands, {}, [](const Demand& demand) { return demand.tape->drive->mount->mount_id; });
  return demands;
}

void add_write_demands(const ClusterState& state, const ReclaimPlan& plan, FairShare& fair_share,
                       std::vector<Demand>& demands) {
  const Tuning& tuning = state.tuning;
  const double fill_factor = get_fill_factor(state.buffer);
  const double ingest_wait_s = tuning.ingest_wait_cycles * state.model.cycle_s / fill_factor;
  const double repack_wait_s = 2 * state.model.cycle_s;
  for (const auto& [pool_id, pool] : state.pools) {
    const double drive_count = state.count_usable_drives(pool);
    fair_share.add_demands(
        {fmt::format("ingest/{}", pool_id), tuning.ingest_share * fill_factor * drive_count, 4 * ingest_wait_s},
        size_write_mounts(state, pool_id, false, ingest_wait_s), state.now_s, demands);
    // Rewrites precede the reads that feed them, so that repack does not accumulate in the buffer.
    const double max_priority = std::max(kMinRewritePriority, 1.2 * plan.max_priority);
    std::vector<Demand> repack_demands =
        size_write_mounts(state, pool_id, true, repack_wait_s / std::max(2.0, max_priority));
    for (Demand& demand : repack_demands) demand.priority = std::min(demand.priority, max_priority);
    fair_share.add_demands({fmt::format("repack/{}", pool_id), max_priority * drive_count / 2, 4 * repack_wait_s},
                           std::move(repack_demands), state.now_s, demands);
  }
}

std::vector<const TapeState*> list_write_tapes(const ClusterState& state, const PoolState& pool, bool is_repack) {
  const QueueSummary& queue = is_repack ? pool.repack_queue : pool.ingest_queue;
  const PoolSpace space = measure_pool_space(pool);
  int scratch_count = is_repack ? space.scratch_count : space.scratch_count - space.spare_count;
  // A repack has taken a spare tape, and needs what is left of it.
  if (scratch_count < 0 && space.repacking_count > 0) return {};

  const auto is_suitable = [&](const TapeState* tape) {
    return has_space(*tape, queue.max_file_bytes) && can_repack_after_write(state, *tape, 2, is_repack) &&
           (tape->is_scratch || !state.recall_queues.contains(tape->tape_id)) && !is_failing(state, *tape, queue);
  };
  int64_t unreserved_bytes = space.free_bytes - space.reserved_bytes;
  int64_t large_file_bytes = std::max<int64_t>(0, space.unreserved_large_file_bytes);
  const auto is_reserved = [&](const TapeState& tape) {
    return !is_repack &&
           (tape.get_free_bytes() > unreserved_bytes || get_large_file_space(space, tape) > large_file_bytes);
  };
  std::vector<std::pair<std::array<int64_t, 10>, const TapeState*>> ranked_tapes;
  // Each scratch tape comes from the library that has the most left, so that all libraries stay able to take writes.
  std::unordered_map<LibraryId, int> scratch_counts;
  for (const TapeState* tape : pool.tapes) scratch_counts[tape->library_id] += tape->is_scratch;
  const auto excluded_library_ids = is_repack ? list_libraries_without_writer(state) : std::set<LibraryId>();
  for (const TapeState* tape : pool.tapes) {
    if (excluded_library_ids.contains(tape->library_id)) continue;
    if (!tape->is_appendable() || (tape->drive != nullptr && !tape->is_loaded_and_idle())) continue;
    if (!state.is_mountable(*tape) || is_reserved(*tape)) continue;
    // A mount on a tape with no space marks it full. A scratch tape cannot be marked, so it would be mounted for ever.
    if (tape->is_scratch && !has_space(*tape, queue.min_file_bytes) &&
        tape->capacity_bytes < space.max_capacity_bytes) {
      continue;
    }
    // A locate or rewind takes longer per byte on a small cartridge, and repack leaves many of them partly written.
    const bool is_small = 2 * tape->capacity_bytes <= space.max_capacity_bytes;
    const bool is_same_kind = tape->is_scratch || tape->is_repack_target == is_repack;
    const int64_t preferred_bytes =
        tape->is_scratch ? tape->capacity_bytes + (tape->dead_bytes > 0) : tape->end_position;
    const int library_scratch_count =
        tape->is_scratch && pool.library_ids.size() > 1 ? scratch_counts[tape->library_id]-- : 0;
    const int64_t grace_left_ms = std::ceil(1000 * get_grace_left_s(state, *tape));
    ranked_tapes.push_back(
        {{!is_suitable(tape), grace_left_ms, count_failures(state, *tape), is_small, tape->drive == nullptr,
          tape->is_scratch, !is_same_kind, -preferred_bytes, -library_scratch_count, tape->tape_id.value},
         tape});
  }
  const size_t sorted_count = std::min<size_t>(ranked_tapes.size(), state.usable_drive_count + space.spare_count);
  std::ranges::partial_sort(ranked_tapes, ranked_tapes.begin() + sorted_count);
  ranked_tapes.resize(sorted_count);
  std::vector<const TapeState*> tapes;
  for (const auto& [rank, tape] : ranked_tapes) {
    if (is_reserved(*tape)) continue;
    if (tape->is_scratch && scratch_count-- <= 0) continue;
    unreserved_bytes -= tape->get_free_bytes();
    large_file_bytes -= get_large_file_space(space, *tape);
    tapes.push_back(tape);
  }
  // Only a pool with no other suitable tape overwrites deleted files in their grace period. A low rank is not enough,
  // because the assignment skips the tapes of libraries with no idle drive.
  const auto is_in_grace_period = [&](const TapeState* tape) { return get_grace_left_s(state, *tape) > 0; };
  const auto is_alternative = [&](const TapeState* tape) {
    return tape->is_appendable() && is_suitable(tape) && !is_in_grace_period(tape);
  };
  const auto is_alternative_soon = [&](const TapeState* tape) {
    return is_available_soon(state, *tape, queue) && is_alternative(tape);
  };
  const auto has_sufficient_mount = [&](const TapeState* tape) {
    return tape->has_mount() && tape->drive->mount->kind == MountKind::write &&
           tape->drive->mount->is_repack == is_repack && tape->is_appendable() &&
           can_write_queue_alone(state, *tape, queue);
  };
  if (std::ranges::none_of(tapes, is_in_grace_period)) return tapes;
  if (std::ranges::any_of(tapes, is_alternative) || std::ranges::any_of(pool.tapes, is_alternative_soon) ||
      std::ranges::any_of(pool.tapes, has_sufficient_mount)) {
    std::erase_if(tapes, is_in_grace_period);
  } else if (can_write_queue_alone(state, *tapes.front(), queue)) {
    tapes.resize(1);
  }
  return tapes;
}

}  // namespace fta::scheduler
