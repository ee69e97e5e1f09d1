#include "bench/replay/replay.h"

#include <spdlog/spdlog.h>

#include <cmath>

#include "bench/replay/cpu_meter.h"
#include "bench/replay/load_generator.h"
#include "bench/replay/operator_actions.h"
#include "bench/replay/preload.h"
#include "bench/replay/verification.h"
#include "common/api.h"
#include "common/clock.h"
#include "launcher/cluster.h"

namespace fta::bench {
namespace {

// Long enough for a failover, and for a few mounts that each move the largest file.
double compute_stall_timeout_s(const Trace& trace, const Settings& settings) {
  constexpr int64_t kMinNetworkBytesPerS = 50'000'000;
  int64_t max_size = 0;
  for (const Preload& preload : trace.preloads) max_size = std::max(max_size, preload.size);
  for (const Operation& operation : trace.operations) max_size = std::max(max_size, operation.size);
  const int64_t transfer_s = max_size / std::min(settings.drive_rate_bytes_per_s, kMinNetworkBytesPerS);
  return 90 + 3 * (settings.mount_s + settings.unmount_s + 2 * settings.full_locate_s + settings.flush_s + transfer_s);
}

// The nodes' counters reach the catalog with their heartbeats, and deletes become dead bytes when they are purged.
Result<catalog::ClusterStatus> sample_stable_status(const Testbed& testbed, StatusMonitor& monitor) {
  const double deadline_s = get_monotonic_s() + testbed.stall_timeout_s;
  sleep_for(1.5 * testbed.config.settings.heartbeat_interval_s, testbed.stop);
  catalog::ClusterStatus status = FTA_TRY(monitor.sample_status(testbed.stop));
  while (status.reclaim.pending_purges > 0 && get_monotonic_s() < deadline_s && sleep_for(0.25, testbed.stop)) {
    const catalog::ClusterStatus later = FTA_TRY(monitor.sample_status(testbed.stop));
    status.reclaim = later.reclaim;
    status.tape.dead_bytes = later.tape.dead_bytes;
  }
  return status;
}

void add_tape_figures(const catalog::ClusterStatus& before, const catalog::ClusterStatus& after, Report& report) {
  report.dead_bytes = after.tape.dead_bytes;
  report.tape_read_bytes = after.tape.read_bytes - before.tape.read_bytes;
  report.mount_count = after.tape.mount_count - before.tape.mount_count;
  for (const auto& [name, total_s] : after.counters) {
    if (!name.starts_with(kDriveSecondsPrefix)) continue;
    const double initial_s = before.counters.contains(name) ? before.counters.at(name) : 0;
    report.drive_seconds[name.substr(kDriveSecondsPrefix.size())] = total_s - initial_s;
  }
}

// Records an untimed step that could not be completed.
void record_failure(const Testbed& testbed, std::string_view step, const Error& error) {
  if (!testbed.stop.stop_requested()) testbed.recorder.add_unfinished(fmt::format("{}: {}", step, error.message));
}

// Returns reclaim_delay_max_s.
std::optional<double> verify_cluster(const Testbed& testbed, const ReplayOptions& options, StatusMonitor& monitor) {
  const auto check_step = [&](std::string_view step, const Status& status) {
    if (!status) record_failure(testbed, step, status.error());
  };
  const Settings& settings = testbed.config.settings;
  std::optional<double> reclaim_delay_max_s;
  check_step("setting all drives up", set_drives_up(testbed, settings.drives, {.stop = testbed.stop}));
  spdlog::info("Checking that every live path exists and every deleted path is absent");
  if (const Result<FileInventory> inventory = check_inventory(testbed)) {
    check_step("reading files back", read_back_files(testbed, *inventory, options.verifies_all));
    if (!options.skips_reclaim && settings.reclaim_deadline_s <= kMaxAwaitedDeadlineS) {
      spdlog::info("Waiting for the deleted files' tape space (deadline {:g} s)", settings.reclaim_deadline_s);
      check_step("waiting for reclaim", wait_for_reclaim(testbed, *inventory, monitor));
      reclaim_delay_max_s = monitor.get_reclaim_delay_max_s();
    }
  } else {
    record_failure(testbed, "checking paths", inventory.error());
  }
  spdlog::info("Auditing disks, tapes and catalog");
  check_step("audit", audit_cluster(testbed));
  return reclaim_delay_max_s;
}

Result<Report> run_phases(const Testbed& testbed, const Trace& trace, const ReplayOptions& options) {
  spdlog::info("Preloading {} files", trace.preloads.size());
  FTA_TRY(preload_tapes(testbed, trace));
  const double last_time_s = trace.operations.empty() ? 0 : trace.operations.back().time_s;
  spdlog::info("Replaying {} operations over {:.0f} s", trace.operations.size(), last_time_s);
  StatusMonitor monitor(testbed, options.progress_interval_s);
  const catalog::ClusterStatus before = FTA_TRY(sample_stable_status(testbed, monitor));
  CpuMeter cpu_meter(FTA_TRY(CpuMeter::list_role_tags(testbed.directory)));
  const LoadOutcome outcome = FTA_TRY(generate_load(testbed, trace.operations));
  const std::map<std::string, double> cpu_seconds = cpu_meter.finish_measurement();
  const Result<catalog::ClusterStatus> after = sample_stable_status(testbed, monitor);
  if (!after) record_failure(testbed, "reading the status", after.error());
  const std::optional<double> reclaim_delay_max_s = after ? verify_cluster(testbed, options, monitor) : std::nullopt;
  Result<catalog::ClusterStatus> last = after ? sample_stable_status(testbed, monitor) : before;
  if (!last) record_failure(testbed, "reading the final status", last.error());

  Report report = testbed.recorder.get_report();
  report.cpu_seconds = cpu_seconds;
  if (last) report.repack_written_bytes = std::llround(last->counters["repack_written_bytes"]);
  report.refused_put_count = report.counts["refused_puts"];
  report.makespan_s = outcome.makespan_s;
  report.drain_s = outcome.makespan_s - last_time_s;
  report.archived_bytes = outcome.archived_bytes;
  report.reclaim_delay_max_s = reclaim_delay_max_s;
  add_tape_figures(before, after.value_or(before), report);
  summarize_waits(outcome.samples, report);
  evaluate_gates(trace.has_faults(), testbed.config.settings.reclaim_deadline_s, report);
  return report;
}

Result<Report> replay_on_cluster(const Trace& trace, const ReplayOptions& options, const std::stop_token& stop) {
  const ClusterConfig config = FTA_TRY(launcher::read_cluster_config(options.directory));
  const auto authority = FTA_TRY(auth::TokenAuthority::load(config));
  client::Client client(FTA_TRY(client::load_client_options(options.directory)));
  catalog::Catalog catalog(config);
  Recorder recorder;
  History history(trace, recorder);
  const double stall_timeout_s = options.stall_timeout_s.value_or(compute_stall_timeout_s(trace, config.settings));
  const Testbed testbed{options.directory, config,   *authority,      client, catalog,
                        history,           recorder, stall_timeout_s, stop};
  return run_phases(testbed, trace, options);
}

}  // namespace

Result<Report> replay_trace(const Trace& trace, const ReplayOptions& options, const std::stop_token& stop) {
  if (options.uses_running_cluster) return replay_on_cluster(trace, options, stop);
  if (launcher::read_cluster_config(options.directory)) {
    return make_error(ErrorCode::already_exists, "{} already holds a cluster; a replay needs a new directory",
                      options.directory.string());
  }
  launcher::UpOptions up{.directory = options.directory};
  for (const auto& [key, value] : trace.settings) up.assignments.push_back(fmt::format("{}={}", key, value));
  spdlog::info("Starting a cluster in {}", options.directory.string());
  const size_t node_count = FTA_TRY(launcher::start_cluster(up)).nodes.size();
  spdlog::info("{} nodes are up", node_count);
  Result<Report> report;
  try {
    report = replay_on_cluster(trace, options, stop);
  } catch (const std::exception& exception) {
    report = make_error(ErrorCode::internal, "{}", exception.what());
  }
  spdlog::info("Stopping the cluster");
  FTA_TRY(launcher::stop_cluster(options.directory));
  if (stop.stop_requested()) return make_error(ErrorCode::cancelled, "interrupted");
  return report;
}

}  // namespace fta::bench
