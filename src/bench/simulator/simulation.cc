#include "bench/simulator/simulation.h"

#include <cmath>
#include <numeric>
#include <queue>

#include "bench/simulator/model_drive.h"
#include "common/clock.h"
#include "common/settings.h"
#include "scheduler/policy.h"

namespace fta::simulator {
namespace {

using bench::kMaxAwaitedDeadlineS;
using bench::OperationKind;

constexpr double kCatalogFailoverS = 10;
constexpr double kStallCycles = 2000;  // The run is abandoned after this long with no drive at work.

using Action = std::pair<double, MountId>;  // The time at which the action of that mount's drive ends.

class Simulation {
 public:
  Simulation(const bench::Trace& trace, const Settings& settings, const scheduler::Tuning& tuning,
             const SimulationOptions& options)
      : trace_(trace),
        catalog_(settings, trace),
        state_(settings, tuning),
        tick_s_(options.tick_cycles * state_.model.cycle_s) {
    TapeSettings timings = settings;
    timings.drive_rate_bytes_per_s = std::ceil(timings.drive_rate_bytes_per_s / options.transfer_slowdown);
    const auto limits = tape::derive_session_limits(settings, 1);
    for (int index = 0; index < settings.drives; ++index) {
      drives_.emplace_back(DriveId{index + 1}, LibraryId{index % settings.libraries + 1}, timings, limits, catalog_);
    }
    drives_up_count_ = settings.drives;
  }

  bench::Report run_simulation(bool should_await_reclaim) {
    const double last_time_s = trace_.operations.empty() ? 0 : trace_.operations.back().time_s;
    run_until([&] { return catalog_.now_s > last_time_s && catalog_.unfinished_count == 0; });
    bench::Report report = catalog_.report;
    report.unfinished_count = catalog_.unfinished_count;
    report.makespan_s = catalog_.now_s;
    report.drain_s = catalog_.now_s - last_time_s;
    report.dead_bytes = catalog_.dead_bytes;
    report.drive_seconds.erase("idle");
    double idle_s = report.makespan_s * std::ssize(drives_);
    for (const auto& [activity, duration_s] : report.drive_seconds) idle_s -= duration_s;
    report.drive_seconds["idle"] = idle_s;
    report.cpu_seconds["scheduler"] = std::reduce(decision_times_us_.begin(), decision_times_us_.end()) / 1e6;
    report.reclaim_delay_max_s.reset();
    if (should_await_reclaim) {
      run_until([&] { return catalog_.dead_bytes == 0; }, state_.settings.reclaim_deadline_s);
      report.unfinished_count += catalog_.dead_bytes > 0;
      report.reclaim_delay_max_s = catalog_.report.reclaim_delay_max_s.value_or(0);
    }
    report.repack_written_bytes = catalog_.report.repack_written_bytes;
    report.counts["decision_p99_us"] = bench::compute_percentile(decision_times_us_, 99);
    bench::summarize_waits(catalog_.waits, report);
    report.delete_latency_max_s.reset();  // Deletes take no time in the model.
    bench::evaluate_gates(trace_.has_faults(), state_.settings.reclaim_deadline_s, report);
    return report;
  }

 private:
  // Returns false if no event is due by `time_s`. An operation goes before a drive's action of the same time.
  bool run_next_event(double time_s) {
    const double action_at_s = actions_.empty() ? std::numeric_limits<double>::infinity() : actions_.top().first;
    if (next_operation_ != trace_.operations.end() && next_operation_->time_s <= std::min(time_s, action_at_s)) {
      catalog_.now_s = next_operation_->time_s;
      apply_operation(*next_operation_++);
      return true;
    }
    if (action_at_s > time_s) return false;
    const MountId mount_id = actions_.top().second;
    actions_.pop();
    catalog_.now_s = action_at_s;
    advance_drive(mount_id);
    return true;
  }

  void run_until(const std::function<bool()>& is_done, double min_stall_s = kMaxAwaitedDeadlineS) {
    const double stall_s = std::max(kStallCycles * state_.model.cycle_s, min_stall_s);
    const auto has_events = [&] { return !actions_.empty() || next_operation_ != trace_.operations.end(); };
    while (!is_done() && (has_events() || catalog_.now_s - active_at_s_ < stall_s)) {
      const double tick_at_s = catalog_.now_s + tick_s_;
      while (run_next_event(tick_at_s)) active_at_s_ = catalog_.now_s;
      catalog_.now_s = tick_at_s;
      if (catalog_.now_s >= leader_resumes_at_s_) run_tick();
    }
  }

  void run_tick() {
    if (!refused_puts_.empty()) retry_puts();
    catalog::SchedulerView view = catalog_.take_view();
    for (ModelDrive& drive : drives_) {
      drive.info.is_usable = drive.info.drive_id.value <= drives_up_count_ && !is_server_down(drive);
      if (drive.info.mount && !drive.info.is_usable) drive.info.mount->should_stop = true;
      view.drives.push_back(drive.info);
    }
    const double started_at_s = get_monotonic_s();
    state_.apply_view(std::move(view));
    state_.buffer = catalog_.buffer.get_state();
    const catalog::ApplyDecisions decisions = policy_.decide_mounts(state_);
    decision_times_us_.push_back(1e6 * (get_monotonic_s() - started_at_s));
    catalog_.apply_decisions(decisions);
    catalog_.buffer.set_repack_reserve(policy_.get_repack_reserve_fraction());
    for (const MountId mount_id : decisions.stopped_mount_ids) {
      get_drive(mount_id).info.mount->should_stop = true;
      ++catalog_.report.counts["stop_orders"];
    }
    for (const catalog::MountDecision& decision : decisions.mounts) {
      ModelDrive& drive = drives_.at(decision.drive_id.value - 1);
      if (is_server_down(drive)) continue;
      const MountId mount_id{++mount_count_ * std::ssize(drives_) + decision.drive_id.value - 1};
      drive.start_mount(decision, mount_id);
      actions_.emplace(catalog_.now_s + tick_s_, mount_id);
    }
  }

  ModelDrive& get_drive(MountId mount_id) { return drives_[mount_id.value % drives_.size()]; }

  void advance_drive(MountId mount_id) {
    ModelDrive& drive = get_drive(mount_id);
    if (!drive.info.mount || drive.info.mount->mount_id != mount_id) return;
    const std::optional<double> duration_s = catalog_.now_s < catalog_resumes_at_s_
                                                 ? catalog_resumes_at_s_ - catalog_.now_s + tick_s_
                                                 : drive.advance_mount();
    if (duration_s) actions_.emplace(catalog_.now_s + *duration_s, mount_id);
  }

  // The server that a trace kills is always the first.
  bool is_server_down(const ModelDrive& drive) const {
    const int server_count = std::min(state_.settings.tape_servers, state_.settings.drives);
    return catalog_.now_s < server_resumes_at_s_ && (drive.info.drive_id.value - 1) % server_count == 0;
  }

  void kill_node(const bench::Operation& operation) {
    if (operation.role == Role::scheduler) {
      leader_resumes_at_s_ = catalog_.now_s + state_.settings.lease_timeout_s + state_.settings.heartbeat_interval_s;
    } else if (operation.role == Role::catalog) {
      leader_resumes_at_s_ = catalog_resumes_at_s_ = catalog_.now_s + kCatalogFailoverS;
    } else if (operation.role == Role::tape) {
      server_resumes_at_s_ = catalog_.now_s + operation.restart_after_s;
      for (ModelDrive& drive : drives_) {
        if (drive.info.mount && is_server_down(drive)) drive.end_mount();
      }
    }
  }

  bool try_put(const bench::Operation& operation) {
    if (!catalog_.put_file(operation.paths.front(), operation.size)) return false;
    catalog_.waits.put_latencies_s.push_back(catalog_.now_s - operation.time_s);
    return true;
  }

  void retry_puts() {
    while (!refused_puts_.empty() && try_put(*refused_puts_.front())) {
      refused_puts_.pop_front();
      --catalog_.unfinished_count;
    }
  }

  void apply_operation(const bench::Operation& operation) {
    switch (operation.kind) {
      case OperationKind::put:
        if (try_put(operation)) break;
        refused_puts_.push_back(&operation);
        ++catalog_.report.refused_put_count;
        ++catalog_.unfinished_count;
        break;
      case OperationKind::recall:
        catalog_.recall_files(operation.user, operation.paths);
        break;
      case OperationKind::get:  // It has no stage scope, so it causes no tape work.
        break;
      case OperationKind::delete_paths:
        for (const std::string& path : operation.paths) catalog_.delete_file(path);
        break;
      case OperationKind::delete_prefix:
        catalog_.delete_directory(operation.paths.front());
        break;
      case OperationKind::set_drives_up:
        drives_up_count_ = operation.drive_count;
        break;
      case OperationKind::kill:
        kill_node(operation);
        break;
    }
  }

  const bench::Trace& trace_;
  ModelCatalog catalog_;
  scheduler::ClusterState state_;
  scheduler::Policy policy_;
  const double tick_s_;
  std::deque<ModelDrive> drives_;
  std::vector<bench::Operation>::const_iterator next_operation_ = trace_.operations.begin();
  std::priority_queue<Action, std::vector<Action>, std::greater<>> actions_;
  std::deque<const bench::Operation*> refused_puts_;
  std::vector<double> decision_times_us_;  // Wall-clock time.
  int drives_up_count_ = 0;
  int64_t mount_count_ = 0;
  double active_at_s_ = 0;
  double leader_resumes_at_s_ = 0;
  double catalog_resumes_at_s_ = 0;
  double server_resumes_at_s_ = 0;
};

Status apply_tuning(scheduler::Tuning& tuning, const std::string& assignment) {
  const size_t separator = assignment.find('=');
  Status status =
      make_error(ErrorCode::invalid_argument, "expected KEY=VALUE with a key of Tuning, not \"{}\"", assignment);
  visit_fields(tuning, [&]<class Field>(const char* name, Field& field) {
    if (separator == std::string::npos || assignment.substr(0, separator) != name) return;
    status = parse_json<Field>(assignment.substr(separator + 1)).map([&](Field value) { field = value; });
  });
  return status;
}

}  // namespace

Result<bench::Report> simulate_trace(const bench::Trace& trace, const SimulationOptions& options) {
  Settings settings;
  for (const auto& [key, value] : trace.settings) FTA_TRY(assign_setting(settings, key, json::value(value)));
  for (const std::string& assignment : options.settings) FTA_TRY(apply_assignment(settings, assignment));
  FTA_TRY(validate_settings(settings));
  if (settings.libraries < settings.tape_copies || settings.libraries % settings.tape_copies != 0 ||
      settings.tape_servers < 1 || !(options.tick_cycles > 0)) {
    return make_error(
        ErrorCode::invalid_argument,
        "libraries={} must be a multiple of tape_copies={}, and tape_servers={} and tick_cycles={} positive",
        settings.libraries, settings.tape_copies, settings.tape_servers, options.tick_cycles);
  }
  if (!(options.transfer_slowdown >= 1 && options.transfer_slowdown <= 1000)) {
    return make_error(ErrorCode::invalid_argument, "transfer_slowdown is {}, expected 1 to 1000",
                      options.transfer_slowdown);
  }
  scheduler::Tuning tuning;
  for (const std::string& assignment : options.tunings) FTA_TRY(apply_tuning(tuning, assignment));
  return Simulation(trace, settings, tuning, options)
      .run_simulation(options.should_await_reclaim ||
                      (!options.should_skip_reclaim && settings.reclaim_deadline_s <= kMaxAwaitedDeadlineS));
}

}  // namespace fta::simulator
