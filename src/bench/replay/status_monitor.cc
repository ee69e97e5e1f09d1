#include "bench/replay/status_monitor.h"

#include <spdlog/spdlog.h>

#include "common/clock.h"

namespace fta::bench {
namespace {

constexpr double kSampleIntervalS = 1;

}  // namespace

StatusMonitor::StatusMonitor(const Testbed& testbed, double progress_interval_s) : testbed_(testbed) {
  thread_ = run_periodically(kSampleIntervalS, [this, progress_interval_s](const std::stop_token& stop) {
    const Result<catalog::ClusterStatus> status = sample_status(stop);
    if (stop.stop_requested() || get_monotonic_s() < next_progress_s_) return;
    next_progress_s_ = get_monotonic_s() + progress_interval_s - kSampleIntervalS / 2;
    if (!status) return spdlog::warn("no status: {}", status.error().message);
    log_progress(*status);
  });
}

Result<catalog::ClusterStatus> StatusMonitor::sample_status(const std::stop_token& stop) {
  const double start_s = get_monotonic_s();
  catalog::ClusterStatus status = FTA_TRY(testbed_.client.get_status({.stop = stop}));
  const std::lock_guard lock(mutex_);
  if (oldest_delete_s_) reclaim_delay_max_s_ = std::max(reclaim_delay_max_s_, get_monotonic_s() - *oldest_delete_s_);
  oldest_delete_s_.reset();
  if (status.reclaim.oldest_delete_age_s) oldest_delete_s_ = start_s - *status.reclaim.oldest_delete_age_s;
  return status;
}

double StatusMonitor::get_reclaim_delay_max_s() const {
  const std::lock_guard lock(mutex_);
  return reclaim_delay_max_s_;
}

void StatusMonitor::log_progress(const catalog::ClusterStatus& status) {
  std::map<std::string, int64_t> counts = testbed_.recorder.get_report().counts;
  spdlog::info(
      "  {} written, {} archived, {} recalled, {} deletes | buffer {:.0f} MB | jobs: {} archive, {} recall | "
      "drives {}/{} busy | {:.1f} MB dead",
      counts["written_files"], counts["archived_files"], counts["recalled_files"], counts["deletes"],
      to_megabytes(status.buffer.used_bytes), status.queues.archive_jobs, status.queues.recall_jobs,
      status.drives.busy_count, status.drives.usable_count, to_megabytes(status.tape.dead_bytes));
}

}  // namespace fta::bench
