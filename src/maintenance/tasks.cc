#include "maintenance/tasks.h"

#include <spdlog/spdlog.h>

#include "catalog/maintenance_operations.h"
#include "common/clock.h"
#include "common/fault_point.h"
#include "maintenance/index_rebuilds.h"

namespace fta::maintenance {
namespace {

using catalog::MaintenanceFunction;

struct Task {
  MaintenanceFunction function;
  double interval_s;  // Between polls while nothing is due.
  int limit;          // Items per transaction; bounds how long it holds row locks.
  double min_lag_s = 0;
};

// A second purge thread slows the requests of clients, so it helps only once the first has fallen behind.
constexpr Task kTasks[] = {
    {MaintenanceFunction::purge_deleted, 0.1, 1000},    {MaintenanceFunction::purge_deleted, 1, 1000, 180},
    {MaintenanceFunction::sweep_repairs, 0.2, 200},     {MaintenanceFunction::sweep_repacks, 0.2, 200},
    {MaintenanceFunction::reclaim_tapes, 0.25, 0},      {MaintenanceFunction::expire_pins, 0.5, 1000},
    {MaintenanceFunction::resume_deferred, 0.5, 1000},  {MaintenanceFunction::grant_pins, 0.2, 200},
    {MaintenanceFunction::reassign_recalls, 0.5, 200},  {MaintenanceFunction::fail_unloadable_recalls, 2, 200},
    {MaintenanceFunction::purge_removed_nodes, 2, 200}, {MaintenanceFunction::lower_future_times, 2, 1000},
};

// Repeats `step` while it finds work, and then every `interval_s`.
std::jthread start_task(const char* name, double interval_s, std::function<Result<catalog::ItemCount>()> step) {
  return run_periodically(interval_s, [name, step = std::move(step)](const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      const Result<catalog::ItemCount> progress = step();
      if (!progress) return spdlog::warn("maintenance task {} will be repeated: {}", name, progress.error().message);
      if (progress->item_count == 0) return;
    }
  });
}

Result<catalog::ItemCount> run_step(catalog::Catalog& catalog, const Task& task, catalog::Term term) {
  if (task.function == MaintenanceFunction::purge_deleted) FTA_FAULT_POINT("delete.before_purge");
  if (task.function == MaintenanceFunction::sweep_repacks) FTA_FAULT_POINT("repack.before_sweep");
  if (task.function == MaintenanceFunction::reclaim_tapes) FTA_FAULT_POINT("relabel.before_reclaim");
  const auto progress = FTA_TRY(from_json<catalog::ItemCount>(
      FTA_TRY(catalog.call_function(get_name(task.function), catalog::Lane::bulk,
                                    format_json(catalog::MaintenanceStep{term, task.limit, task.min_lag_s})))));
  if (progress.item_count == 0) return progress;
  if (task.function == MaintenanceFunction::purge_deleted) FTA_FAULT_POINT("delete.after_purge");
  if (task.function == MaintenanceFunction::sweep_repacks) FTA_FAULT_POINT("repack.after_sweep");
  if (task.function == MaintenanceFunction::reclaim_tapes) FTA_FAULT_POINT("relabel.after_reclaim");
  return progress;
}

}  // namespace

MaintenanceTasks::MaintenanceTasks(catalog::Membership& membership, const Settings& settings, catalog::Term term) {
  catalog::Catalog& catalog = membership.get_catalog();
  for (const Task& task : kTasks) {
    threads_.push_back(start_task(get_name(task.function), task.interval_s,
                                  [&catalog, task, term] { return run_step(catalog, task, term); }));
  }
  const catalog::ExpireRecords expiry{term, 2000, settings.idempotency_key_lifetime_s,
                                      settings.stage_request_lifetime_s, settings.delete_log_lifetime_s};
  threads_.push_back(
      start_task(catalog::ExpireRecords::kFunction, 2, [&catalog, expiry] { return catalog.call(expiry); }));
  threads_.push_back(start_index_rebuilds(catalog, term));
}

MaintenanceTasks::~MaintenanceTasks() {
  for (std::jthread& thread : threads_) thread.request_stop();
}

}  // namespace fta::maintenance
