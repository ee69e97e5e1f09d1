#include "scheduler/leader.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <random>

#include "common/clock.h"
#include "common/progress.h"

namespace fta::scheduler {
namespace {

constexpr double kTickIntervalS = 0.04;
constexpr double kIdleTickIntervalS = 0.5;  // Covers timers, such as reclaim deadlines, and lost wake-ups.
constexpr double kRetryDelayS = 0.2;
constexpr double kReapplyIntervalS = 10;  // A catalog failover can undo decisions without causing a snapshot.
constexpr double kDecisionLifetimeS = 2;  // After this, new decisions are better than a retry of the old ones.

// With mounts or queued jobs, the passing of time alone changes the decisions.
bool is_idle(const ClusterState& state) {
  const auto has_jobs = [](const auto& entry) {
    return entry.second.ingest_queue.job_count + entry.second.repack_queue.job_count > 0;
  };
  return state.recall_queues.empty() && std::ranges::none_of(state.pools, has_jobs) &&
         std::ranges::none_of(state.drives, [](const DriveInfo& drive) { return drive.mount.has_value(); });
}

int64_t sum_recall_limits(const catalog::NodeList& list) {
  int64_t limit_bytes = 0;
  for (const catalog::NodeInfo& node : list.nodes) limit_bytes += node.is_alive ? node.buffer.recall_limit_bytes : 0;
  return limit_bytes;
}

// Brings `drives` up to date with `view`, and completes the drives of `view`.
void merge_drives(catalog::SchedulerView& view, std::vector<DriveInfo>& drives) {
  if (std::exchange(view.omits_unchanged_drives, false)) {
    const std::vector<DriveInfo> changed_drives = std::exchange(view.drives, {});
    std::ranges::set_union(changed_drives, drives, std::back_inserter(view.drives), {}, &DriveInfo::drive_id,
                           &DriveInfo::drive_id);
  }
  drives = view.drives;
}

// The catalog has a drive's position only as of its last change of mount or cartridge.
void update_drive_positions(std::vector<DriveInfo>& drives, const catalog::NodeList& list) {
  for (DriveInfo& drive : drives) {
    const auto entry = list.drives.find(drive.drive_id);
    if (entry == list.drives.end() || entry->second.sequence_number <= drive.sequence_number) continue;
    drive.head_position = entry->second.head_position;
    drive.activity = entry->second.activity;
  }
}

}  // namespace

Leader::Leader(catalog::Membership& membership, const Settings& settings, catalog::Term term, LeaderMetrics& metrics)
    : membership_(membership),
      term_(term),
      metrics_(metrics),
      state_(settings),
      maintenance_tasks_(membership, settings, term),
      tick_thread_(run_periodically(0, std::bind_front(&Leader::run_tick_and_wait, this))) {}

void Leader::run_tick_and_wait(const std::stop_token& stop) {
  if (const Status status = run_tick(); !status) {
    spdlog::warn("term={}: the scheduling tick failed and is repeated: {}", term_, status.error().message);
    sleep_for(kRetryDelayS, stop);
  } else if (sleep_for(kTickIntervalS, stop) && is_idle(state_) && !applied_request_.empty()) {
    tick_listener_.wait_for_wake_up(kIdleTickIntervalS, stop);
  }
}

void Leader::fill_report(catalog::NodeReport& report) const {
  report.alarms = maintenance_tasks_.get_alarms();
  const std::lock_guard lock(report_mutex_);
  report.alarms.insert(report.alarms.end(), alarms_.begin(), alarms_.end());
  report.repack_reserve_fraction = repack_reserve_fraction_;
  report.repack_headroom_bytes = repack_headroom_bytes_;
}

Status Leader::run_tick() {
  const ProgressWatch watch("the scheduling tick");
  const double start_s = get_monotonic_s();
  TickDurations tick;
  const int64_t pin_limit_bytes = sum_recall_limits(*membership_.get_nodes());
  catalog::SchedulerView view =
      FTA_TRY(membership_.get_catalog().call(catalog::GetSchedulerView{term_, last_tick_, pin_limit_bytes}));
  last_tick_ = view.tick;
  if (view.is_snapshot) applied_request_.clear();
  tick.view_s = get_monotonic_s() - start_s;

  const auto node_list = membership_.get_nodes();
  merge_drives(view, drives_);
  update_drive_positions(view.drives, *node_list);
  state_.apply_view(std::move(view));
  state_.buffer = sum_buffer_reports(node_list->nodes);
  catalog::ApplyDecisions decisions = policy_.decide_mounts(state_);
  decisions.term = term_;
  tick.decide_s = get_monotonic_s() - start_s - tick.view_s;
  {
    const std::lock_guard lock(report_mutex_);
    alarms_ = policy_.get_alarms();
    repack_reserve_fraction_ = policy_.get_repack_reserve_fraction();
    repack_headroom_bytes_ = policy_.get_repack_headroom_bytes();
  }

  const bool is_applied = FTA_TRY(apply_decisions(decisions));
  tick.total_s = get_monotonic_s() - start_s;
  if (is_applied) tick.apply_s = tick.total_s - tick.view_s - tick.decide_s;
  metrics_.record_tick(tick);
  return start_reroutes();
}

// Returns false if the catalog already holds the decisions.
Result<bool> Leader::apply_decisions(const catalog::ApplyDecisions& decisions) {
  const bool has_orders = !decisions.mounts.empty() || !decisions.stopped_mount_ids.empty() ||
                          !decisions.repack_tape_ids.empty() || !decisions.suspended_tape_ids.empty() ||
                          !decisions.rerouted_tape_ids.empty();
  std::string request = has_orders ? "" : format_json(decisions);
  if (!has_orders && request == applied_request_ && get_monotonic_s() < applied_at_s_ + kReapplyIntervalS) return false;
  applied_request_.clear();
  FTA_TRY(membership_.get_catalog().call(decisions, kDecisionLifetimeS));
  applied_request_ = std::move(request);
  applied_at_s_ = get_monotonic_s();
  metrics_.record_orders(decisions);
  pending_reroute_ids_.insert(decisions.rerouted_tape_ids.begin(), decisions.rerouted_tape_ids.end());
  return true;
}

// A reroute works on single jobs, so it runs beside the ticks. The policy orders a dropped one again.
Status Leader::start_reroutes() {
  if (reroutes_.valid()) {
    if (reroutes_.wait_for(Seconds(0)) != std::future_status::ready) return {};
    FTA_TRY(reroutes_.get());
  }
  if (pending_reroute_ids_.empty()) return {};
  // In id order, the deadline would always drop the same tapes.
  std::vector<TapeId> shuffled_ids(pending_reroute_ids_.begin(), pending_reroute_ids_.end());
  pending_reroute_ids_.clear();
  std::ranges::shuffle(shuffled_ids, std::mt19937_64(last_tick_));
  reroutes_ = std::async(std::launch::async, [this, tape_ids = std::move(shuffled_ids)]() -> Status {
    const double deadline_s = get_monotonic_s() + kDecisionLifetimeS;
    for (const TapeId tape_id : tape_ids) {
      if (get_monotonic_s() > deadline_s) break;
      FTA_TRY(membership_.get_catalog().call(catalog::RerouteRecalls{term_, tape_id}, kDecisionLifetimeS));
    }
    return {};
  });
  return {};
}

}  // namespace fta::scheduler
