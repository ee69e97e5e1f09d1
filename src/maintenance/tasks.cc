#include "maintenance/tasks.h"

#include <spdlog/spdlog.h>

#include "catalog/maintenance_operations.h"
#include "common/clock.h"
#include "common/fault_point.h"
#include "maintenance/index_rebuilds.h"

namespace fta::maintenance {
namespace {

using catalog::MaintenanceFunction;
using catalog::WakeUp;

constexpr int kAlarmFailureCount = 5;  // In a row.
constexpr double kSlowPollIntervalS = 2;
constexpr double kIndexCheckIntervalS = 5;

struct Task {
  MaintenanceFunction function;
  double interval_s;              // The pause after a step that finds nothing.
  int limit;                      // Items per transaction; bounds how long it holds row locks.
  std::optional<WakeUp> wake_up;  // Empty for tasks that a time makes due, and for those that are not urgent.
  double min_lag_s = 0;
  std::optional<bool> walks_directories;
};

// The purge is a pipeline: one thread walks deleted directories while another destroys the files. A third slows the
// requests of clients, so it helps only once those have fallen behind.
constexpr Task kTasks[] = {
    {MaintenanceFunction::purge_deleted, 0.1, 1000, WakeUp::purge, 0, /*walks_directories=*/true},
    {MaintenanceFunction::purge_deleted, 0.1, 1000, WakeUp::purge, 0, /*walks_directories=*/false},
    {MaintenanceFunction::purge_deleted, 1, 1000, WakeUp::purge, 180},
    {MaintenanceFunction::sweep_repairs, 0.2, 200, WakeUp::repairs},
    {MaintenanceFunction::sweep_repacks, 0.2, 200, WakeUp::repacks},
    {MaintenanceFunction::sweep_classes, 0.2, 500, WakeUp::repacks},
    {MaintenanceFunction::reclaim_tapes, 0.25, 0, WakeUp::reclaim},
    {MaintenanceFunction::expire_pins, 0.5, 1000},
    {MaintenanceFunction::resume_deferred, 0.5, 1000},
    {MaintenanceFunction::grant_pins, 0.2, 200, WakeUp::pins},
    {MaintenanceFunction::reassign_recalls, 0.5, 200, WakeUp::pins},
    {MaintenanceFunction::fail_unloadable_recalls, 2, 200},
    {MaintenanceFunction::purge_removed_nodes, 2, 200},
    {MaintenanceFunction::lower_future_times, 2, 1000},
    {MaintenanceFunction::rewrite_moved_links, 0.5, 200, WakeUp::links},
};

Result<catalog::ItemCount> run_step(catalog::Catalog& catalog, const Task& task, catalog::Term term) {
  if (task.function == MaintenanceFunction::purge_deleted) FTA_FAULT_POINT("delete.before_purge");
  if (task.function == MaintenanceFunction::sweep_repacks) FTA_FAULT_POINT("repack.before_sweep");
  if (task.function == MaintenanceFunction::reclaim_tapes) FTA_FAULT_POINT("relabel.before_reclaim");
  const auto progress = FTA_TRY(from_json<catalog::ItemCount>(FTA_TRY(catalog.call_function(
      get_name(task.function), catalog::Lane::bulk,
      format_json(catalog::MaintenanceStep{term, task.limit, task.min_lag_s, task.walks_directories})))));
  if (progress.item_count == 0) return progress;
  if (task.function == MaintenanceFunction::purge_deleted) FTA_FAULT_POINT("delete.after_purge");
  if (task.function == MaintenanceFunction::sweep_repacks) FTA_FAULT_POINT("repack.after_sweep");
  if (task.function == MaintenanceFunction::reclaim_tapes) FTA_FAULT_POINT("relabel.after_reclaim");
  return progress;
}

}  // namespace

MaintenanceTasks::MaintenanceTasks(catalog::Membership& membership, const Settings& settings, catalog::Term term)
    : wake_ups_(membership.get_wake_ups()) {
  catalog::Catalog& catalog = membership.get_catalog();
  for (const Task& task : kTasks) {
    start_task(get_name(task.function), task.interval_s, task.wake_up,
               [&catalog, task, term](const auto&) { return run_step(catalog, task, term); });
  }
  const catalog::ExpireRecords expiry{term,
                                      2000,
                                      settings.idempotency_key_lifetime_s,
                                      settings.stage_request_lifetime_s,
                                      settings.delete_log_lifetime_s,
                                      settings.reclaim_deadline_s};
  start_task(catalog::ExpireRecords::kFunction, kSlowPollIntervalS, {},
             [&catalog, expiry](const auto&) { return catalog.call(expiry); });
  start_task("rebuild_next_index", kIndexCheckIntervalS, {}, [&catalog, term](const std::stop_token& stop) {
    return rebuild_next_index(catalog, term, stop).map([] { return catalog::ItemCount{}; });
  });
}

MaintenanceTasks::~MaintenanceTasks() {
  for (std::jthread& thread : threads_) thread.request_stop();
}

std::vector<std::string> MaintenanceTasks::get_alarms() const {
  const std::lock_guard lock(alarms_mutex_);
  std::vector<std::string> alarms;
  alarms.reserve(alarms_.size());
  for (const auto& entry : alarms_) alarms.push_back(entry.second);
  return alarms;
}

void MaintenanceTasks::start_task(const char* name, double interval_s, std::optional<WakeUp> wake_up, Step step) {
  auto run_steps = [this, name, step = std::move(step), index = threads_.size(), failure_count = int64_t{0},
                    busy_until_s = 0.0](const std::stop_token& stop) mutable {
    while (!stop.stop_requested()) {
      const Result<catalog::ItemCount> progress = step(stop);
      if (!progress) spdlog::warn("maintenance task {} will be repeated: {}", name, progress.error().message);
      // A fenced task only belongs to a term that is ending.
      failure_count = progress || progress.error().code == ErrorCode::fenced ? 0 : failure_count + 1;
      const std::lock_guard lock(alarms_mutex_);
      if (failure_count < kAlarmFailureCount) {
        alarms_.erase(index);
      } else {
        const std::string& message = progress.error().message;
        alarms_[index] =
            fmt::format("maintenance task {} keeps failing: {}", name, message.substr(0, message.find('\n')));
      }
      if (!progress) return false;
      // Work comes in chains, such as the repacks of a full pool. Polling on keeps lost wake-ups from adding up.
      if (progress->item_count == 0) return get_monotonic_s() >= busy_until_s;
      busy_until_s = get_monotonic_s() + 2 * kSlowPollIntervalS;
    }
    return true;
  };
  threads_.emplace_back(
      [this, interval_s, wake_up, run_steps = std::move(run_steps)](const std::stop_token& stop) mutable {
        std::optional<catalog::WakeUps::Listener> listener;
        if (wake_up) listener.emplace(wake_ups_, *wake_up);
        while (!stop.stop_requested()) {
          const bool is_done = run_steps(stop);
          sleep_for(interval_s, stop);
          if (is_done && listener) listener->wait_for_wake_up(kSlowPollIntervalS - interval_s, stop);
        }
      });
}

}  // namespace fta::maintenance
