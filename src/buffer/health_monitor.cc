#include "buffer/health_monitor.h"

#include <spdlog/spdlog.h>

#include <ctime>
#include <fstream>
#include <sstream>

#include "buffer/transfer_check.h"
#include "common/progress.h"

namespace fta::buffer {
namespace {

constexpr double kUpdateIntervalS = 0.5;

// See NodeTotals. Empty without /proc.
std::vector<int64_t> read_interface_bytes() {
  constexpr size_t kSentBytesIndex = 8;
  std::vector<int64_t> byte_counts;
  std::ifstream table("/proc/net/dev");
  for (std::string line, name; std::getline(table, line);) {
    std::istringstream row(line);
    std::getline(row >> std::ws, name, ':');
    const std::vector<int64_t> fields(std::istream_iterator<int64_t>{row}, {});
    if (name != "lo" && fields.size() > kSentBytesIndex)
      byte_counts.insert(byte_counts.end(), {fields[0], fields[kSentBytesIndex]});
  }
  return byte_counts;
}

std::string format_alarm(const Verdict& verdict) {
  const char* cause = verdict.cause == Slowness::network ? "network"
                      : verdict.cause == Slowness::disk  ? "disk"
                                                         : "process or machine";
  return fmt::format("the node is slow, and the others avoid it: {}; check its {}", verdict.evidence, cause);
}

}  // namespace

HealthMonitor::HealthMonitor(node::NodeContext& context, LocalReplicas& local, const Prober& prober)
    : local_(local),
      prober_(prober),
      detector_(static_cast<double>(context.config.settings.drive_rate_bytes_per_s) / 2),
      thread_(run_periodically(0, std::bind_front(&HealthMonitor::update_verdict, this))) {
  context.add_route("PUT", kProbePath, auth::Permission::internal,
                    [this](http::Exchange& exchange, const auth::Principal&) -> Status {
                      const ProbeRequest probe = FTA_TRY(exchange.read_json<ProbeRequest>());
                      std::unique_lock lock(mutex_);
                      ProbeAnswer answer = detector_.answer_probe(probe, get_monotonic_s());
                      lock.unlock();
                      answer.is_disk_hung = local_.hang_detector.is_hung();
                      return exchange.respond_json(answer);
                    });
  context.add_route("PUT", kTransferTestPath, auth::Permission::internal,
                    [this](http::Exchange& exchange, const auth::Principal&) {
                      const ExpectedWait wait;  // A hung disk must not end the process.
                      return serve_transfer_test(local_.store, exchange);
                    });
}

void HealthMonitor::fill_report(catalog::NodeReport& report) const {
  if (const Status status = local_.check_not_hung(); !status) {
    report.alarms.push_back(status.error().message + "; the node's replicas do not count until it does");
  }
  const std::lock_guard lock(mutex_);
  const Verdict& verdict = detector_.get_verdict();
  report.buffer.slowness = static_cast<int64_t>(verdict.cause);
  if (verdict.cause != Slowness::none) report.alarms.push_back(format_alarm(verdict));
}

void HealthMonitor::update_verdict(const std::stop_token& stop) {
  const double due_at_s = get_monotonic_s() + kUpdateIntervalS;
  if (!sleep_for(kUpdateIntervalS, stop)) return;
  stalled_s_ += get_monotonic_s() - due_at_s;
  const WaitMeter::Totals syncs = local_.syncs.get_totals();
  const NodeTotals totals{.traffic_bytes = local_.counters.buffer_read_bytes + local_.counters.buffer_written_bytes,
                          .interface_bytes = read_interface_bytes(),
                          .disk_wait_s = local_.disk_waits.get_totals().wait_s,
                          .sync_s = syncs.wait_s,
                          .sync_count = syncs.finished_count,
                          .cpu_s = static_cast<double>(std::clock()) / CLOCKS_PER_SEC,
                          .stalled_s = stalled_s_};
  const std::vector<NodeMeasures> references = prober_.list_reference_measures();

  std::unique_lock lock(mutex_);
  const Slowness previous_cause = detector_.get_verdict().cause;
  detector_.update_verdict(totals, references, get_monotonic_s());
  const Verdict verdict = detector_.get_verdict();
  const bool needs_test_sync = detector_.needs_test_sync();
  lock.unlock();

  if (verdict.cause != previous_cause) {
    spdlog::warn("{}", verdict.cause == Slowness::none ? "the node is no longer slow" : format_alarm(verdict));
  }
  if (needs_test_sync) local_.sync_test_write();
}

}  // namespace fta::buffer
