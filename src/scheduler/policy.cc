#include "scheduler/policy.h"

#include <algorithm>
#include <cmath>

#include "scheduler/baseline_demands.h"
#include "scheduler/read_demands.h"
#include "scheduler/stream_demands.h"
#include "scheduler/verify_selection.h"
#include "scheduler/write_demands.h"

namespace fta::scheduler {
namespace {

constexpr size_t kMaxReroutedTapes = 4;           // Per tick. Each moves up to 2,000 jobs.
constexpr int kMaxLoadCost = 19;                  // Under the catalog's discount for a tape that already has a queue.
constexpr double kMinExpeditedSweepCycles = 2.5;  // Interrupting a shorter sweep costs more locates than it is worth.
constexpr double kPopularReadShare = 0.02;  // Of all drives' rate; assumed to flow through the popular cache segment.
constexpr double kBalanceIntervalCycles = 0.03;

// Returns true at most once per `interval_s` for each tape: for orders that may have no effect.
bool try_order(std::unordered_map<TapeId, double>& ordered_at_s, TapeId tape_id, double now_s, double interval_s) {
  const auto [entry, is_new] = ordered_at_s.try_emplace(tape_id, now_s);
  if (!is_new && std::abs(now_s - entry->second) < interval_s) return false;
  entry->second = now_s;
  return true;
}

// The priority from which work gets a drive in the library.
double get_max_waiting_priority(const Assignment& assignment, LibraryId library_id) {
  const auto demand = std::ranges::find_if(assignment.unserved_demands, [&](const Demand& candidate) {
    return candidate.tape->library_id == library_id && candidate.tape->drive == nullptr;
  });
  return demand == assignment.unserved_demands.end() ? 0 : demand->priority;
}

// Drive time is worth more while urgent work waits, and a prefetched file must be requested before it is evicted.
// `max_priority` is that of the demands that wait for a drive. It is rounded, so that the stored value rarely changes.
double get_prefetch_horizon_s(const ClusterState& state, double max_priority) {
  const Tuning& tuning = state.tuning;
  const double horizon_cycles = std::lerp(tuning.max_prefetch_horizon_cycles, tuning.min_prefetch_horizon_cycles,
                                          std::min(1.0, std::round(8 * max_priority) / 8));
  const double residence_s = state.model.get_transfer_s(state.buffer.recall_available_bytes) /
                             (kPopularReadShare * std::max(1, state.usable_drive_count));
  return std::min(horizon_cycles, std::floor(residence_s / state.model.cycle_s)) * state.model.cycle_s;
}

// A library's cost grows with its busy drives, and then with the work that waits for a drive.
std::vector<catalog::LibraryCost> compute_library_costs(const ClusterState& state, const Assignment& assignment) {
  std::map<LibraryId, double> waiting_s;
  for (const Demand& demand : assignment.unserved_demands) {
    const double work_s = state.model.cycle_s + (demand.kind == MountKind::read ? demand.remaining_s : 0);
    const bool is_recall = demand.kind == MountKind::read && !demand.is_repack;
    waiting_s[demand.tape->library_id] += work_s * (is_recall ? 1 : std::min(1.0, demand.priority));
  }
  std::map<LibraryId, double> loads;
  double min_load = std::numeric_limits<double>::max();
  for (const auto& [library_id, library] : state.libraries) {
    if (library.usable_drive_count == 0) continue;
    loads[library_id] =
        (waiting_s[library_id] / state.model.cycle_s - library.idle_drive_count) / library.usable_drive_count;
    min_load = std::min(min_load, loads[library_id]);
  }
  std::vector<catalog::LibraryCost> costs;
  for (const auto& [library_id, library] : state.libraries) {
    const double load_cost = std::ceil(state.tuning.library_cost_scale * (loads[library_id] - min_load));
    const bool has_spare_drives = state.has_spare_drives(library_id);
    costs.push_back(
        {.library_id = library_id,
         .read_cost = library.usable_drive_count == 0 ? catalog::kUnreadableCost
                                                      : static_cast<int>(std::min<double>(load_cost, kMaxLoadCost)),
         .has_spare_drives = has_spare_drives,
         .prefetch_horizon_s = get_prefetch_horizon_s(state, get_max_waiting_priority(assignment, library_id)),
         .writes_batches = state.tuning.should_write_batches && !has_spare_drives && has_space_for_batches(state)});
  }
  return costs;
}

// Selects the tapes on which an interactive job would otherwise wait for a long sweep.
void expedite_tapes(const ClusterState& state, const std::vector<Demand>& demands, catalog::ApplyDecisions& decisions) {
  std::set<TapeId> tape_ids;
  for (const Demand& demand : demands) {
    if (demand.kind != MountKind::read || !demand.is_running || demand.bulk_fraction >= 0.5 ||
        demand.remaining_s <= kMinExpeditedSweepCycles * state.model.cycle_s) {
      continue;
    }
    const int64_t file_count = demand.queue->min_request_file_count;
    const auto is_longer = [&](const QueueSummary& queue) { return queue.job_count > file_count; };
    if (std::ranges::none_of(state.recall_queues.at(demand.tape->tape_id), is_longer)) continue;
    tape_ids.insert(demand.tape->tape_id);
    decisions.small_request_file_count = std::max(decisions.small_request_file_count, file_count);
  }
  decisions.expedited_tape_ids.assign(tape_ids.begin(), tape_ids.end());
}

std::vector<TapeId> select_unblocked_tapes(const ClusterState& state, const std::vector<std::string>& blocked_users) {
  std::vector<TapeId> tape_ids;
  for (const TapeId tape_id : state.repacking_tape_ids) {
    const TapeState* tape = state.find_tape(tape_id);
    if (tape != nullptr && should_unblock_tape(state, blocked_users, *tape)) tape_ids.push_back(tape_id);
  }
  return tape_ids;
}

std::vector<TapeId> list_unmountable_recall_tapes(const ClusterState& state) {
  std::vector<TapeId> tape_ids;
  const auto add_if_unmountable = [&](TapeId tape_id) {
    const TapeState* tape = state.find_tape(tape_id);
    if (tape == nullptr || state.is_mountable(*tape) || !state.recall_queues.contains(tape_id)) return;
    tape_ids.push_back(tape_id);
  };
  const auto has_unusable_library = [&](const auto& pool) {
    return std::ranges::any_of(pool.second.library_ids,
                               [&](LibraryId id) { return state.count_usable_drives(id) == 0; });
  };
  if (std::ranges::any_of(state.pools, has_unusable_library)) {
    for (const auto& [tape_id, queues] : state.recall_queues) add_if_unmountable(tape_id);
  } else {
    std::ranges::for_each(state.restricted_tape_ids, add_if_unmountable);
  }
  return tape_ids;
}

// Stops the reads that only blocked users need, and the writes that would leave repack too little time or space.
void stop_obsolete_mounts(const ClusterState& state, const ReclaimPlan& plan, catalog::ApplyDecisions& decisions) {
  const auto is_queue_blocked = [&](const QueueSummary& queue) {
    return is_blocked(state, *decisions.blocked_users, queue);
  };
  for (const DriveInfo& drive : state.drives) {
    const TapeState* tape = drive.mount && !drive.mount->should_stop ? state.find_tape(drive.mount->tape_id) : nullptr;
    if (tape == nullptr) continue;
    bool should_stop = false;
    if (drive.mount->kind == MountKind::write) {
      should_stop = !can_repack_after_write(state, *tape, 0) && !plan.exhausted_pool_ids.contains(tape->pool_id);
      should_stop |= !drive.mount->is_repack && plan.overcommitted_pool_ids.contains(tape->pool_id);
    } else if (drive.mount->kind == MountKind::read && !should_unblock_tape(state, *decisions.blocked_users, *tape)) {
      const auto queues = state.recall_queues.find(tape->tape_id);
      should_stop = queues != state.recall_queues.end() && std::ranges::all_of(queues->second, is_queue_blocked);
    }
    if (should_stop) decisions.stopped_mount_ids.push_back(drive.mount->mount_id);
  }
}

}  // namespace

catalog::ApplyDecisions Policy::decide_mounts(const ClusterState& state) {
  catalog::ApplyDecisions decisions;
  if (!planned_at_s_ || std::abs(state.now_s - *planned_at_s_) >= plan_.lifetime_s ||
      planned_request_count_ != state.repack_request_count) {
    planned_request_count_ = state.repack_request_count;
    planned_at_s_ = state.now_s;
    plan_ = plan_reclaim(state);
    decisions.repack_tape_ids = plan_.repack_tape_ids;
    decisions.suffix_repack_tape_ids = plan_.suffix_repack_tape_ids;
    decisions.suspended_tape_ids = plan_.suspended_tape_ids;
    stalled_pool_ids_ = stalled_pool_detector_.list_stalled_pools(state);
  }
  decisions.stalled_pool_ids = stalled_pool_ids_;
  decisions.borrowing_tape_ids = plan_.borrowing_tape_ids;
  decisions.blocked_users = select_blocked_users(state);
  if (lacks_recall_space(state)) decisions.max_recall_file_bytes = state.buffer.max_recall_file_bytes;

  const bool is_adaptive = state.settings.scheduling_policy == SchedulingPolicy::adaptive;
  std::vector<Demand> demands;
  demands.reserve(state.recall_queues.size() + state.drives.size());
  if (is_adaptive) {
    add_read_demands(state, plan_, *decisions.blocked_users, fair_share_, demands);
    add_write_demands(state, plan_, fair_share_, demands);
    fair_share_.finish_tick();
  } else {
    add_baseline_demands(state, *decisions.blocked_users, demands);
  }
  add_maintenance_demands(state, plan_, demands);
  std::vector<MountId> interrupted_mount_ids = put_erases_before_reads(state, plan_, demands);
  std::ranges::copy(add_stream_demands(state, plan_, demands), std::back_inserter(interrupted_mount_ids));
  plan_.guarantee.promote_demands(state, demands);
  std::ranges::copy(interleave_read_backs(state, demands), std::back_inserter(interrupted_mount_ids));
  // `state` does not yet hold back the space of the repacks that start in this tick.
  for (const TapeId tape_id : decisions.repack_tape_ids) {
    std::erase_if(demands, [pool_id = state.find_tape(tape_id)->pool_id](const Demand& demand) {
      return demand.kind == MountKind::write && !demand.is_repack && !demand.is_running && demand.pool_id == pool_id;
    });
  }

  const Assignment assignment = assign_drives(state, demands);
  decisions.mounts = assignment.mounts;
  if (is_adaptive) decisions.stopped_mount_ids = select_preemptions(state, demands, assignment);
  std::ranges::copy(interrupted_mount_ids, std::back_inserter(decisions.stopped_mount_ids));
  if (state.tuning.should_expedite_reads) expedite_tapes(state, demands, decisions);
  if (state.model.has_costly_mounts())
    decisions.popularity_window_s = state.tuning.popularity_window_cycles * state.model.cycle_s;
  decisions.unblocked_tape_ids = select_unblocked_tapes(state, *decisions.blocked_users);
  if (const QueueSummary* queue = select_overflow_queue(state)) {
    decisions.overflow_tape_id = TapeId{queue->key};
    decisions.overflow_user = queue->user;
  }
  decisions.library_costs = compute_library_costs(state, assignment);
  stop_obsolete_mounts(state, plan_, decisions);
  unload_tapes(state, assignment, decisions);
  reroute_unmountable_recalls(state, decisions);
  balance_recalls(state, assignment, decisions);
  return decisions;
}

void Policy::unload_tapes(const ClusterState& state, const Assignment& assignment, catalog::ApplyDecisions& decisions) {
  std::map<LibraryId, int> empty_counts;
  const auto unload = [&](const DriveInfo& drive) {
    if (!try_order(unloaded_at_s_, drive.loaded_tape_id, state.now_s, state.model.cycle_s)) return;
    decisions.mounts.push_back({drive.drive_id, drive.loaded_tape_id, MountKind::unload});
  };
  for (const DriveInfo& drive : state.drives) {
    if (!drive.is_usable && !drive.mount && drive.loaded_tape_id) unload(drive);
    if (drive.is_usable && drive.mount && drive.mount->kind == MountKind::unload) ++empty_counts[drive.library_id];
  }
  // An empty drive starts the next mount a rewind and an unload sooner.
  for (const auto& [library_id, drives] : assignment.idle_drives) {
    const int target_count = state.tuning.empty_drive_share * state.count_usable_drives(library_id);
    int& empty_count = empty_counts[library_id];
    for (auto drive = drives.rbegin(); drive != drives.rend() && empty_count < target_count; ++drive, ++empty_count) {
      const TapeState* tape = state.find_tape((*drive)->loaded_tape_id);
      if (tape != nullptr && tape->drive == *drive && !tape->is_appendable() && !tape->is_repacking) unload(**drive);
    }
  }
}

bool Policy::try_reroute(const ClusterState& state, TapeId tape_id, double interval_cycles,
                         catalog::ApplyDecisions& decisions) {
  if (decisions.rerouted_tape_ids.size() >= kMaxReroutedTapes) return false;
  if (!try_order(rerouted_at_s_, tape_id, state.now_s, interval_cycles * state.model.cycle_s)) return false;
  decisions.rerouted_tape_ids.push_back(tape_id);
  return true;
}

void Policy::reroute_unmountable_recalls(const ClusterState& state, catalog::ApplyDecisions& decisions) {
  // Least recently ordered first: the jobs of a tape may have no other usable copy, and then stay queued on it.
  std::vector<std::pair<double, TapeId>> unmountable_tapes;
  for (const TapeId tape_id : list_unmountable_recall_tapes(state)) {
    const auto ordered = rerouted_at_s_.find(tape_id);
    unmountable_tapes.emplace_back(
        ordered == rerouted_at_s_.end() ? std::numeric_limits<double>::lowest() : -state.get_age_s(ordered->second),
        tape_id);
  }
  const auto last = unmountable_tapes.begin() + std::min(kMaxReroutedTapes, unmountable_tapes.size());
  std::ranges::partial_sort(unmountable_tapes, last);
  for (auto tape = unmountable_tapes.begin(); tape != last; ++tape) try_reroute(state, tape->second, 0.5, decisions);
}

void Policy::balance_recalls(const ClusterState& state, const Assignment& assignment,
                             catalog::ApplyDecisions& decisions) {
  if (!state.tuning.should_steal_reads || state.settings.tape_copies < 2) return;
  int idle_count = 0;
  for (const auto& [library_id, drives] : assignment.idle_drives) idle_count += drives.size();
  for (const Demand& demand : assignment.unserved_demands) {
    if (idle_count == 0) break;
    const auto drives = assignment.idle_drives.find(demand.tape->library_id);
    const bool has_idle_drive = drives != assignment.idle_drives.end() && !drives->second.empty();
    if (demand.kind != MountKind::read || demand.tape->drive != nullptr || has_idle_drive) continue;
    idle_count -= try_reroute(state, demand.tape->tape_id, 4, decisions);
  }
  // Busy libraries serve the recalls in one common order. One tape moves at a time, so that its effect is seen first.
  if (state.get_age_s(balanced_at_s_) < state.model.cycle_s * kBalanceIntervalCycles) return;
  double min_priority = kGuaranteedPriority;
  for (const auto& [library_id, library] : state.libraries) {
    if (library.usable_drive_count > 0)
      min_priority = std::min(min_priority, get_max_waiting_priority(assignment, library_id));
  }
  for (const Demand& demand : assignment.unserved_demands) {
    if (demand.priority <= min_priority + state.tuning.balance_margin) break;
    if (demand.kind != MountKind::read || demand.is_repack || demand.tape->drive != nullptr ||
        !try_reroute(state, demand.tape->tape_id, 4, decisions))
      continue;
    balanced_at_s_ = state.now_s;
    break;
  }
}

}  // namespace fta::scheduler
