#include "bench/stream/stream_recorder.h"

#include "bench/replay/report.h"

namespace fta::bench {

constexpr size_t kMaxReportedErrorCount = 20;

void StreamRecorder::count_bytes(const std::string& kind, int64_t byte_count) {
  const auto second = static_cast<size_t>(get_elapsed_s());
  const std::scoped_lock lock(mutex_);
  std::vector<int64_t>& timeline = report_.operations[kind].bytes_by_second;
  timeline.resize(std::max(timeline.size(), second + 1));
  timeline[second] += byte_count;
}

void StreamRecorder::count_operation(const std::string& kind, int64_t size, double start_s) {
  if (kind != "put" && kind != "get") count_bytes(kind, size);
  const std::scoped_lock lock(mutex_);
  OperationReport& operation = report_.operations[kind];
  ++operation.count;
  operation.bytes += size;
  operation.bytes_per_s = static_cast<double>(operation.bytes) / get_elapsed_s();
  operation.latencies_s.push_back(get_elapsed_s() - start_s);
  operation.end_times_s.push_back(get_elapsed_s());
  operation.sizes.push_back(size);
}

void StreamRecorder::count_error(std::string_view subject, const Status& status) {
  if (status) return;
  const std::scoped_lock lock(mutex_);
  ++report_.error_count;
  if (report_.errors.size() < kMaxReportedErrorCount) {
    report_.errors.push_back(fmt::format("{}: {}", subject, status.error().message));
  }
}

void StreamRecorder::count_retry(const Error& error) {
  const std::scoped_lock lock(mutex_);
  if (error.is_retryable()) ++report_.retry_counts[get_name(error.code)];
}

StreamReport StreamRecorder::finish_report() {
  const std::scoped_lock lock(mutex_);
  report_.elapsed_s = get_elapsed_s();
  for (auto& [name, operation] : report_.operations) {
    operation.latency_p50_s = compute_percentile(operation.latencies_s, 50);
    operation.latency_p99_s = compute_percentile(operation.latencies_s, 99);
    operation.latency_max_s = compute_percentile(operation.latencies_s, 100);
  }
  return report_;
}

}  // namespace fta::bench
