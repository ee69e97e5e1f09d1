#include "scheduler/reclaim_plan.h"

#include <algorithm>
#include <cmath>
#include <functional>

#include "scheduler/grace_period.h"
#include "scheduler/reclaim_alarms.h"
#include "scheduler/repack_starter.h"
#include "scheduler/verify_selection.h"

namespace fta::scheduler {
namespace {

constexpr double kMostlyDeadRatio = 2.0 / 3;
// A repack that nothing needs yet waits for the purge of a large delete. Together they saturate the catalog.
constexpr double kMaxPurgeLagS = 1;
constexpr double kShortageDeadRatio = 0.1;
constexpr double kShortagePriority = 0.8;
constexpr double kReadBackPriority = 0.15;  // At least; a repack can be waiting for it.
constexpr double kOwnStartUrgency = 0.7;
constexpr double kCachedCycles = 3;

// Of the part of the tape that the repack covers.
double get_dead_ratio(const ReclaimTask& task) {
  return task.tape->dead_bytes / std::max(1.0, task.tape->dead_bytes + task.moved_share * task.tape->live_bytes);
}

// True if a delete near its end has just closed the tape to writes. The buffer probably still holds the files after
// the deleted ones, so a repack now needs no read, and the tape then takes writes again.
bool is_closed_by_delete(const ClusterState& state, const ReclaimTask& task) {
  const TapeState& tape = *task.tape;
  return task.moved_share < state.tuning.immediate_repack_share && !tape.is_full && state.purge_lag_s < kMaxPurgeLagS &&
         state.get_age_s(tape.used_at_s) < kCachedCycles * state.model.cycle_s && !tape.is_repack_target &&
         !can_repack_after_write(state, tape, 0);
}

// See RepackStarter::try_start. Zero if the repack should wait, so that more deletes can share it.
double get_drive_multiple(const ClusterState& state, const ReclaimTask& task) {
  // Until the repack starts, a delete of the first file would extend it to the whole tape under the same deadline.
  const double max_latency_s = get_repack_latency_s(state, get_live_s(state, *task.tape));
  if (task.own_urgency >= kOwnStartUrgency || max_latency_s >= get_time_left_s(state, task.deadline_at_s) ||
      is_closed_by_delete(state, task)) {
    return 4;
  }
  if (is_past_latest_start(state, task) || task.library_urgency >= state.tuning.guarantee_start_urgency) return 2;
  // Only enough repacks for the paced drives, because users' mounts would read further ones ahead of earlier deadlines.
  return task.urgency >= state.tuning.repack_start_priority ? std::max(0.3, 1.25 * task.library_urgency) : 0;
}

// Starts, most dead first, the repacks that a short pool needs, and the cheap ones while drives are idle.
void start_early_repacks(const ClusterState& state, const std::vector<ReclaimTask>& tasks, const ReclaimPlan& plan,
                         RepackStarter& starter) {
  struct Candidate {
    double dead_ratio;
    const TapeState* tape;
    double drive_multiple;
  };
  std::vector<Candidate> candidates;
  for (const ReclaimTask& task : tasks) {
    const TapeState& tape = *task.tape;
    if (tape.live_file_count == 0 || tape.has_mount() || !state.is_mountable(tape)) continue;
    if (tape.intact_length) continue;  // Its truncation discards the dead bytes after the prefix, with no rewrite.
    // The purge of a large delete may still be emptying the tape.
    if (state.get_age_s(tape.oldest_delete_at_s.value_or(state.now_s)) < state.model.cycle_s) continue;
    const LibraryState& library = state.libraries.at(tape.library_id);
    const double dead_ratio = get_dead_ratio(task);
    const double min_dead_ratio = plan.exhausted_pool_ids.contains(tape.pool_id) ? 0.01 : kShortageDeadRatio;
    if (is_low_on_scratch(starter.get_space(tape.pool_id)) && tape.is_full && dead_ratio >= min_dead_ratio) {
      candidates.push_back({dead_ratio, &tape, 0.25});
    } else if (state.purge_lag_s < kMaxPurgeLagS && dead_ratio >= kMostlyDeadRatio &&
               2 * library.idle_drive_count >= library.usable_drive_count) {
      candidates.push_back({dead_ratio, &tape, 0.1});
    }
  }
  std::ranges::stable_sort(candidates, std::greater{}, &Candidate::dead_ratio);
  for (const Candidate& candidate : candidates) starter.try_start(*candidate.tape, candidate.drive_multiple);
}

// True if the tape's repack has no buffer space, and no rewrite is about to free any. In a pool with no tape to spare
// the space is then held by deferred repairs, which wait for this repack. The repairs of a stalled pool hold it too.
bool should_borrow_recall_space(const ClusterState& state, const PoolSpace& space, const TapeState& tape) {
  const PoolState& pool = state.pools.at(tape.pool_id);
  if (space.has_repack_mount || pool.repack_queue.job_count > 0) return false;
  const auto has_stalled_rewrites = [](const auto& entry) {
    return entry.second.is_stalled && entry.second.repack_queue.job_count > 0;
  };
  if (!is_exhausted(space) && std::ranges::none_of(state.pools, has_stalled_rewrites)) return false;
  const auto queues = state.recall_queues.find(tape.tape_id);
  return queues != state.recall_queues.end() && std::ranges::all_of(queues->second, [&](const QueueSummary& queue) {
           return !state.buffer.can_store_file(queue.min_file_bytes, true) &&
                  state.buffer.can_store_file(queue.min_file_bytes, false);
         });
}

}  // namespace

bool can_repack_after_write(const ClusterState& state, const TapeState& tape, double write_cycles, bool is_repack) {
  if (tape.is_scratch) return true;
  const double time_left_s = get_time_left_s(  // The write erases a tail.
      state, needs_repack(tape) ? get_deadline_at_s(state, tape) : state.now_s + state.settings.reclaim_deadline_s);
  const bool is_repacked_before_full =
      needs_repack(tape) && state.model.get_transfer_s(tape.get_free_bytes()) > time_left_s;
  if (is_repacked_before_full && state.tuning.should_close_dirty_tapes) return false;
  const double latency_s = get_repack_latency_s(state, get_live_s(state, tape)) + write_cycles * state.model.cycle_s;
  const double max_urgency =
      is_repack || tape.is_repack_target ? state.tuning.max_repack_tape_urgency : state.tuning.max_tape_urgency;
  // A deadline that no tape could meet must not cut every tape short.
  return get_live_s(state, tape) < state.model.cycle_s || latency_s < max_urgency * time_left_s;
}

double ReclaimPlan::get_priority(TapeId tape_id) const {
  const auto entry = priorities.find(tape_id);
  return entry == priorities.end() ? max_priority : entry->second;
}

ReclaimPlan plan_reclaim(const ClusterState& state) {
  ReclaimPlan plan;
  RepackStarter starter(state);
  const double min_lifetime_s = state.model.cycle_s / 20;
  plan.lifetime_s = std::clamp(state.settings.reclaim_deadline_s / 2000, min_lifetime_s, state.model.cycle_s / 2);
  for (const auto& [pool_id, pool] : state.pools) {
    const PoolSpace& space = starter.get_space(pool_id);
    if (is_low_on_scratch(space)) plan.lifetime_s = min_lifetime_s;
    if (space.detached_bytes > 0) plan.max_priority = std::max(plan.max_priority, kShortagePriority);
    if (space.free_bytes < space.reserved_bytes) plan.overcommitted_pool_ids.insert(pool_id);
    plan.max_file_bytes = std::max(plan.max_file_bytes, space.max_live_file_bytes);
    if (lacks_large_tape(pool, space)) {
      plan.alarms.push_back(
          fmt::format("pool {} has no tape for new files of {} bytes that repack does not need; run `fta tape add`",
                      pool.name, pool.ingest_queue.max_file_bytes));
    }
    if (!is_exhausted(space)) continue;
    plan.exhausted_pool_ids.insert(pool_id);
    if (space.tape_count == 0 && pool.ingest_queue.job_count == 0) continue;  // All its tapes are retired.
    plan.alarms.push_back(fmt::format("pool {} has no scratch tape for new files ({} held back for repack)", pool.name,
                                      space.scratch_count));
    if (space.has_oversize_tape) {
      plan.alarms.back() +=
          fmt::format("; its largest tape could not be repacked once full, so add a second tape of {} bytes",
                      space.max_capacity_bytes);
    }
  }
  const std::vector<ReclaimTask> tasks = forecast_reclaim(state, starter.get_spaces());
  plan.guarantee = ReclaimGuarantee(state, tasks);
  for (const ReclaimTask& task : tasks) {
    const TapeState& tape = *task.tape;
    if (should_repack_before_erase(state, tape)) starter.try_start(tape, 2);
    if (get_grace_left_s(state, tape) > 0) continue;
    const bool is_late = is_past_latest_start(state, task);
    const double drive_multiple = tape.dead_bytes > 0 ? get_drive_multiple(state, task) : 0;
    if (drive_multiple > 0) starter.try_start(tape, drive_multiple);
    if (needs_erase(tape)) plan.erase_tape_ids.push_back(tape.tape_id);
    const bool is_urgent = is_late || task.own_urgency >= kOwnStartUrgency;
    if (needs_erase(tape) && is_urgent) plan.urgent_erase_tape_ids.push_back(tape.tape_id);
    if (tape.is_repacking && is_urgent && task.obstacle.empty()) plan.late_repack_tape_ids.push_back(tape.tape_id);
    if (!needs_erase(tape) && !tape.is_repacking) continue;
    // Work that is on schedule yields to users; it overtakes them as it falls behind.
    double priority = std::pow(std::max(task.urgency, is_late ? 1.0 : 0.0), 2) * state.tuning.repack_priority_factor;
    if (tape.is_repacking) {
      const bool is_needed_now = tape.intact_length || is_low_on_scratch(starter.get_space(tape.pool_id));
      priority = std::max(priority, is_needed_now ? kShortagePriority : 0);
      plan.max_priority = std::max(plan.max_priority, priority);
      if (should_borrow_recall_space(state, starter.get_space(tape.pool_id), tape))
        plan.borrowing_tape_ids.push_back(tape.tape_id);
    }
    plan.priorities[tape.tape_id] = priority;
  }
  start_early_repacks(state, tasks, plan, starter);
  starter.start_requested_repacks();
  plan.suspended_tape_ids = starter.get_suspended_tapes();
  plan.repack_tape_ids = starter.finish_starts();
  std::ranges::copy_if(plan.repack_tape_ids, std::back_inserter(plan.suffix_repack_tape_ids), [&](TapeId tape_id) {
    return should_keep_prefix(state, starter.get_space(state.find_tape(tape_id)->pool_id));
  });
  add_deadline_alarms(state, tasks, plan.alarms);
  plan.verify_tape_ids = select_verify_tapes(state);
  return plan;
}

std::vector<MountId> put_erases_before_reads(const ClusterState& state, const ReclaimPlan& plan,
                                             std::vector<Demand>& demands) {
  std::vector<MountId> mount_ids;
  std::set<const TapeState*> tapes;
  for (const TapeId tape_id : plan.urgent_erase_tape_ids) {
    const TapeState* tape = state.find_tape(tape_id);
    if (tape == nullptr || !needs_erase(*tape) || !tape->is_modifiable() || get_grace_left_s(state, *tape) > 0)
      continue;
    // After a failed mount the reads get a turn, because the tape may be readable but not erasable.
    if (!tape->has_mount()) {
      if (!tape->failed_drive_id) tapes.insert(tape);
      continue;
    }
    const catalog::MountInfo& mount = *tape->drive->mount;
    const double quantum_s = (tape->failed_drive_id ? state.tuning.long_quantum_cycles : 1) * state.model.cycle_s;
    if (mount.kind == MountKind::read && !mount.should_stop && state.get_age_s(mount.created_at_s) >= quantum_s)
      mount_ids.push_back(mount.mount_id);
  }
  for (Demand& demand : demands) {
    if (demand.kind == MountKind::read && tapes.contains(demand.tape))
      demand = {.kind = MountKind::erase, .tape = demand.tape, .priority = demand.priority, .remaining_s = 0};
  }
  return mount_ids;
}

void add_maintenance_demands(const ClusterState& state, const ReclaimPlan& plan, std::vector<Demand>& demands) {
  const auto add_demand = [&](MountKind kind, const TapeState& tape, double priority, double remaining_s) {
    const bool is_running = tape.has_mount() && tape.drive->mount->kind == kind;
    if (!state.is_mountable(tape) || (tape.has_mount() && !is_running)) return;
    demands.push_back({.kind = kind,
                       .tape = &tape,
                       .queue = kind == MountKind::read ? &state.recall_queues.at(tape.tape_id).front() : nullptr,
                       .is_running = is_running,
                       .priority = std::max(priority, kBackgroundPriority / 2),
                       .remaining_s = remaining_s});
  };
  for (const TapeId tape_id : plan.borrowing_tape_ids) {
    const TapeState* tape = state.find_tape(tape_id);
    if (tape != nullptr && state.recall_queues.contains(tape_id))
      add_demand(MountKind::read, *tape, plan.get_priority(tape_id), state.model.cycle_s);
  }
  for (const TapeId tape_id : plan.erase_tape_ids) {
    const TapeState* tape = state.find_tape(tape_id);
    if (tape == nullptr || !needs_erase(*tape) || get_grace_left_s(state, *tape) > 0) continue;
    add_demand(MountKind::erase, *tape, plan.get_priority(tape_id), 0);
  }
  for (const TapeId tape_id : plan.verify_tape_ids) {
    const TapeState* tape = state.find_tape(tape_id);
    if (tape == nullptr || !needs_verify(state, *tape)) continue;
    const double overdue_ratio = state.get_age_s(tape->verified_at_s) / state.settings.tape_verify_interval_s - 1;
    const double priority =
        tape->has_read_backs ? std::max(kReadBackPriority, plan.max_priority) : std::min(0.1, overdue_ratio / 10);
    add_demand(MountKind::verify, *tape, priority, get_live_s(state, *tape));
  }
}

}  // namespace fta::scheduler
