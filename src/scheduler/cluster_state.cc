#include "scheduler/cluster_state.h"

#include <algorithm>
#include <cmath>

namespace fta::scheduler {
namespace {

using catalog::QueueKind;

// The software's own costs, which dominate when the drive timings are near zero.
constexpr double kFileOverheadS = 0.002;
constexpr double kMinCycleS = 0.5;

constexpr double kWriteTimeWindowCycles = 4;
constexpr double kMaxWriteSlowdown = 20;
constexpr double kOutageWindowFraction = 0.03;  // Of reclaim_deadline_s; well within the safety margin of the plan.

// The baselines share the assignment of drives with the default policy, less its optimizations.
Tuning adapt_tuning(SchedulingPolicy policy, Tuning tuning) {
  if (policy == SchedulingPolicy::adaptive) return tuning;
  tuning.loaded_tape_factor = 1;
  tuning.empty_drive_share = 0;
  tuning.library_cost_scale = 0;
  tuning.should_steal_reads = false;
  tuning.should_write_batches = false;
  tuning.should_bind_late = false;
  tuning.popularity_window_cycles = 0;
  tuning.should_expedite_reads = false;
  return tuning;
}

void set_membership(std::set<TapeId>& tape_ids, TapeId tape_id, bool is_member) {
  if (is_member) {
    tape_ids.insert(tape_id);
  } else {
    tape_ids.erase(tape_id);
  }
}

// A purge also reduces live_bytes, but moves no file.
bool has_reclaim_progressed(const catalog::TapeInfo& before, const catalog::TapeInfo& after) {
  const auto get_stage = [](const catalog::TapeInfo& tape) {
    return std::tuple(tape.generation, tape.is_repacking, tape.oldest_delete_at_s || tape.tail_since_s);
  };
  return get_stage(before) != get_stage(after) ||
         (after.live_bytes < before.live_bytes && after.last_purge_at_s == before.last_purge_at_s);
}

}  // namespace

DriveModel::DriveModel(const TapeSettings& tape_settings)
    : timings(tape_settings), cycle_s(std::max(kMinCycleS, timings.get_cycle_s())) {}

double DriveModel::get_transfer_s(double byte_count, double file_count) const {
  return byte_count / timings.drive_rate_bytes_per_s + file_count * kFileOverheadS;
}

double DriveModel::get_locate_s(int64_t distance, const catalog::TapeInfo& tape) const {
  return timings.full_locate_s * std::abs(distance) / std::max<int64_t>(1, tape.capacity_bytes);
}

bool BufferState::can_store_file(int64_t size, bool is_repack) const {
  return size <= (is_repack ? max_repack_file_bytes : max_recall_file_bytes) ||
         std::ranges::any_of(max_oversize_bytes[is_repack],
                             [&](const auto& range) { return range.first < size && size <= range.second; });
}

BufferState sum_buffer_reports(const std::vector<catalog::NodeInfo>& nodes) {
  BufferState total;
  for (const catalog::NodeInfo& node : nodes) {
    if (node.role != Role::buffer || !node.is_alive || !node.is_ready || node.is_draining) continue;
    const catalog::BufferReport& report = node.buffer;
    ++total.node_count;
    total.capacity_bytes += report.capacity_bytes;
    total.ingest_bytes += report.ingest_bytes;
    total.repack_bytes += report.repack_bytes;
    total.ingest_available_bytes += report.ingest_available_bytes;
    total.recall_available_bytes += report.recall_available_bytes;
    total.repack_available_bytes += report.repack_available_bytes;
    total.recall_limit_bytes += report.recall_limit_bytes;
    total.max_recall_limit_bytes = std::max(total.max_recall_limit_bytes, report.recall_limit_bytes);
    total.max_unheld_recall_bytes =
        std::max(total.max_unheld_recall_bytes, report.recall_limit_bytes - report.recall_bytes);
    total.max_unheld_repack_bytes =
        std::max(total.max_unheld_repack_bytes, report.max_repack_file_bytes + report.repack_bytes);
    total.max_recall_file_bytes = std::max(total.max_recall_file_bytes, report.max_recall_file_bytes);
    total.max_repack_file_bytes = std::max(total.max_repack_file_bytes, report.max_repack_file_bytes);
    int64_t& recall_bytes = total.max_oversize_bytes[0][report.recall_limit_bytes];
    recall_bytes = std::max(recall_bytes, report.max_oversize_recall_bytes);
    int64_t& repack_bytes = total.max_oversize_bytes[1][report.repack_limit_bytes];
    repack_bytes = std::max(repack_bytes, report.max_oversize_repack_bytes);
  }
  return total;
}

ClusterState::ClusterState(const Settings& cluster_settings, const Tuning& policy_tuning)
    : settings(cluster_settings),
      tuning(adapt_tuning(cluster_settings.scheduling_policy, policy_tuning)),
      model(cluster_settings) {}

void ClusterState::apply_view(catalog::SchedulerView view) {
  // The ingest rate is an exponential average of the growth of the queued, claimed and recorded bytes.
  const double window_s = tuning.rate_window_cycles * model.cycle_s;
  const double elapsed_s = std::max(0.0, view.now_s - now_s);
  const double decay = std::exp(-elapsed_s / window_s);
  const double rate_weight = view.is_snapshot ? 0 : 1 / window_s;
  advance_write_times(elapsed_s);
  now_s = view.now_s;
  uptime_s = view.uptime_s;
  purge_lag_s = view.purge_lag_s;
  over_budget_users = std::move(view.over_budget_users);
  for (auto& [pool_id, pool] : pools) pool.ingest_bytes_per_s *= decay;
  if (view.is_snapshot) {
    held_tapes_.clear();
    tapes.clear();
    repacking_tape_ids.clear();
    restricted_tape_ids.clear();
    pools.clear();
    recall_queues.clear();
    pinned_bytes.clear();
  }
  for (const catalog::TapeInfo& tape : view.tapes) apply_tape(tape, rate_weight);
  for (const QueueSummary& queue : view.queues) apply_queue(queue, rate_weight);
  for (catalog::PoolName& pool : view.pools) {
    const auto entry = pools.find(pool.pool_id);
    if (entry == pools.end()) continue;
    entry->second.name = std::move(pool.name);
    entry->second.migration_bytes = pool.migration_bytes;
    entry->second.is_stalled = pool.is_stalled;
  }
  apply_drives(std::move(view.drives));
  advance_expected_drives(elapsed_s);
  user_drive_count = std::lerp(count_user_drives(), user_drive_count, view.is_snapshot ? 0 : std::pow(decay, 0.25));
}

void ClusterState::advance_write_times(double elapsed_s) {
  using enum catalog::DriveActivity;
  const double decay = std::exp(-elapsed_s / (kWriteTimeWindowCycles * model.cycle_s));
  for (auto& [pool_id, pool] : pools) {
    pool.write_times = {decay * pool.write_times.observed_s, decay * pool.write_times.nominal_s};
  }
  // A long gap between two views is a catalog outage. More mounts do not help with waits for the catalog.
  const double counted_s = std::min(elapsed_s, std::max(1.0, model.cycle_s / 10));
  for (const DriveInfo& drive : drives) {
    const auto tape =
        drive.mount && drive.mount->kind == MountKind::write ? tapes.find(drive.mount->tape_id) : tapes.end();
    if (tape == tapes.end()) continue;
    if (drive.activity == write || drive.activity == flush || drive.activity == wait_for_data) {
      tape->second.unrecorded_write_s += counted_s;
    }
  }
}

void ClusterState::advance_expected_drives(double elapsed_s) {
  const double decay =
      std::exp(-elapsed_s / std::max(model.cycle_s, kOutageWindowFraction * settings.reclaim_deadline_s));
  for (const auto& [library_id, library] : libraries) {
    const auto [entry, is_new] = expected_drive_counts.try_emplace(library_id, library.drive_count);
    if (is_new || library.usable_drive_count > 0) last_usable_uptimes_s[library_id] = uptime_s;
    if (!is_new)
      entry->second = library.usable_drive_count + decay * std::max(0.0, entry->second - library.usable_drive_count);
  }
}

int ClusterState::count_user_drives() const {
  return std::ranges::count_if(drives, [&](const DriveInfo& drive) {
    if (!drive.mount) return false;
    if (drive.mount->kind == MountKind::write) return !drive.mount->is_repack;
    const auto queues = recall_queues.find(drive.mount->tape_id);
    return queues != recall_queues.end() && (queues->second.size() > 1 || !queues->second.front().user.empty());
  });
}

void ClusterState::apply_tape(const catalog::TapeInfo& info, double rate_weight) {
  const auto [entry, is_new] = tapes.try_emplace(info.tape_id);
  TapeState& tape = entry->second;
  PoolState& pool = pools[info.pool_id];
  if (tape.pool_id != info.pool_id) {
    if (!is_new) std::erase(pools[tape.pool_id].tapes, &tape);
    pool.tapes.push_back(&tape);
    pool.library_ids.insert(info.library_id);
  }
  // Only a write mount's bytes count: an import also fills tapes, at no drive's rate.
  if (!tape.has_mount() || tape.drive->mount->kind != MountKind::write) {
    tape.unrecorded_write_s = 0;
  } else if (info.end_position > tape.end_position) {
    const int64_t previous_bytes = tape.end_position == 0 ? 0 : tape.live_bytes + tape.dead_bytes;
    if (!tape.is_repack_target)
      pool.ingest_bytes_per_s += rate_weight * (info.live_bytes + info.dead_bytes - previous_bytes);
    pool.write_times.observed_s += std::exchange(tape.unrecorded_write_s, 0) - model.timings.flush_s;
    pool.write_times.nominal_s += model.get_transfer_s(info.end_position - tape.end_position);
  }
  if (is_new || has_reclaim_progressed(tape, info)) tape.progressed_at_s = now_s;
  if (!is_new && info.retry_at_s && info.retry_at_s != tape.retry_at_s) tape.failed_at_s = now_s;
  if (!is_new && info.end_position > tape.end_position) pool.written_at_s = now_s;
  repack_request_count += info.is_repack_requested && !tape.is_repack_requested;
  static_cast<catalog::TapeInfo&>(tape) = info;
  // During a rolling upgrade the catalog can lack the service times. No grace period ends until it has them.
  if (uptime_s == 0 && tape.last_purge_at_s) tape.last_purge_uptime_s = 0;
  set_membership(repacking_tape_ids, tape.tape_id, tape.is_repacking);
  set_membership(restricted_tape_ids, tape.tape_id, tape.is_disabled || tape.is_foreign || tape.retry_at_s);
}

void ClusterState::apply_queue(const QueueSummary& queue, double rate_weight) {
  switch (queue.kind) {
    case QueueKind::recall: {
      std::vector<QueueSummary>& queues = recall_queues[TapeId{queue.key}];
      std::erase_if(queues, [&](const QueueSummary& other) { return other.user == queue.user; });
      if (queue.job_count > 0) queues.push_back(queue);
      if (queues.empty()) recall_queues.erase(TapeId{queue.key});
      break;
    }
    case QueueKind::archive: {
      PoolState& pool = pools[PoolId{queue.key}];
      pool.ingest_bytes_per_s += rate_weight * (queue.byte_count - pool.ingest_queue.byte_count);
      pool.ingest_queue = queue;
      break;
    }
    case QueueKind::held_archive: {
      PoolState& pool = pools[PoolId{queue.key}];
      pool.ingest_bytes_per_s += rate_weight * (queue.byte_count - pool.held_bytes);
      pool.held_bytes = queue.byte_count;
      break;
    }
    case QueueKind::repack_archive:
      pools[PoolId{queue.key}].repack_queue = queue;
      break;
    case QueueKind::pin:
      pinned_bytes[queue.user] = queue.byte_count;
      if (queue.job_count == 0) pinned_bytes.erase(queue.user);
      break;
    case QueueKind::unarchived:
      break;
  }
}

void ClusterState::apply_drives(std::vector<DriveInfo> new_drives) {
  for (TapeState* tape : held_tapes_) tape->drive = nullptr;
  held_tapes_.clear();
  drives = std::move(new_drives);
  libraries.clear();
  locked_tape_ids.clear();
  usable_drive_count = 0;
  const auto hold_tape = [&](TapeId tape_id, const DriveInfo& drive) -> TapeState* {
    const auto entry = tapes.find(tape_id);
    if (entry == tapes.end()) return nullptr;
    if (!entry->second.has_mount()) entry->second.drive = &drive;
    return held_tapes_.emplace_back(&entry->second);
  };
  for (const DriveInfo& drive : drives) {
    LibraryState& library = libraries[drive.library_id];
    usable_drive_count += drive.is_usable;
    ++library.drive_count;
    library.usable_drive_count += drive.is_usable;
    library.idle_drive_count += drive.is_usable && !drive.mount;
    hold_tape(drive.loaded_tape_id, drive);
    if (drive.locked_tape_id) locked_tape_ids.insert(drive.locked_tape_id);
    if (TapeState* tape = drive.mount ? hold_tape(drive.mount->tape_id, drive) : nullptr) {
      tape->used_at_s = now_s;
      tape->last_mount_kind = drive.mount->kind;
      if (drive.mount->kind == MountKind::write) tape->is_repack_target = drive.mount->is_repack;
    }
  }
}

const TapeState* ClusterState::find_tape(TapeId tape_id) const {
  const auto entry = tapes.find(tape_id);
  return entry == tapes.end() ? nullptr : &entry->second;
}

bool ClusterState::is_mountable(const TapeState& tape) const {
  if (tape.is_disabled || tape.is_foreign || tape.retry_at_s.value_or(now_s) > now_s) return false;
  return count_usable_drives(tape.library_id) > 0;
}

double ClusterState::get_write_slowdown(const PoolState& pool) const {
  if (!tuning.should_observe_write_rate) return 1;
  const double prior_s = model.cycle_s / 10;  // Returns the estimate to 1 while nothing is written.
  return std::clamp((pool.write_times.observed_s + prior_s) / (pool.write_times.nominal_s + prior_s), 1.0,
                    kMaxWriteSlowdown);
}

bool ClusterState::has_spare_drives(LibraryId library_id) const {
  const LibraryState& library = libraries.at(library_id);
  return library.idle_drive_count > tuning.spare_drive_share * library.usable_drive_count;
}

int ClusterState::count_usable_drives(LibraryId library_id) const {
  const auto library = libraries.find(library_id);
  return library == libraries.end() ? 0 : library->second.usable_drive_count;
}

int ClusterState::count_usable_drives(const PoolState& pool) const {
  int drive_count = 0;
  for (const LibraryId library_id : pool.library_ids) drive_count += count_usable_drives(library_id);
  return drive_count;
}

}  // namespace fta::scheduler
