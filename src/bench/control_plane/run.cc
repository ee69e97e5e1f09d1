#include "bench/control_plane/run.h"

#include <atomic>
#include <sstream>

#include "bench/replay/report.h"
#include "common/clock.h"
#include "common/parallel.h"
#include "http/client.h"

namespace fta::control_bench {

void print_figure(std::string_view name, double value) {
  fmt::print("{} {:.{}f}\n", name, value, value < 100 ? 3 : 0);
  std::fflush(stdout);
}

void print_percentiles_ms(const std::string& name, const std::vector<double>& durations_s) {
  if (durations_s.empty()) return;
  for (const auto& [suffix, percent] : {std::pair("_p50_ms", 50), {"_p99_ms", 99}, {"_max_ms", 100}}) {
    print_figure(name + suffix, 1000 * bench::compute_percentile(durations_s, percent));
  }
}

Status check_count(std::string_view description, int64_t actual, int64_t expected) {
  if (actual == expected) return {};
  return make_error(ErrorCode::internal, "{}: got {}, expected {}", description, actual, expected);
}

Result<int64_t> run_tasks(const Run& run, int thread_count, int64_t task_count,
                          const std::function<Status(int64_t index)>& task, double duration_s) {
  const double deadline_s = get_monotonic_s() + duration_s;
  std::atomic<int64_t> call_count = 0;
  const auto run_task = [&](size_t index) -> Status {
    if (run.stop.stop_requested()) return make_error(ErrorCode::cancelled, "interrupted");
    ++call_count;
    return task(static_cast<int64_t>(index));
  };
  FTA_TRY(run_in_parallel(task_count, thread_count, run_task, [&] { return get_monotonic_s() >= deadline_s; }));
  return call_count.load();
}

Status wait_for_zero(const Run& run, const std::function<int64_t(const catalog::ClusterStatus&)>& get_remainder) {
  int64_t min_remainder = std::numeric_limits<int64_t>::max();
  double deadline_s = 0;
  while (const int64_t remainder = get_remainder(FTA_TRY(run.client.get_status()))) {
    if (remainder < min_remainder) deadline_s = get_monotonic_s() + run.stall_timeout_s;
    min_remainder = std::min(min_remainder, remainder);
    if (get_monotonic_s() > deadline_s) return make_error(ErrorCode::timeout, "stalled with {} remaining", remainder);
    if (!sleep_for(0.25, run.stop)) return make_error(ErrorCode::cancelled, "interrupted");
  }
  return {};
}

int64_t get_content_seed(const std::string& path) { return static_cast<int64_t>(std::hash<std::string>()(path) >> 1); }

Status put_file(const Run& run, const std::string& path) {
  const auto source = [&](int64_t offset, std::span<char> buffer) {
    bench::generate_content(get_content_seed(path), offset, buffer);
    return Status();
  };
  FTA_TRY(run.client.put_file({.path = path, .size = kFileBytes, .source = source}, {.stop = run.stop}));
  return {};
}

Status read_and_compare(client::Client& client, const std::string& path, const std::stop_token& stop) {
  const auto report_mismatch = [&] { return make_error(ErrorCode::corrupt, "{} has the wrong content", path); };
  bench::ContentMatcher matcher({{get_content_seed(path), kFileBytes}});
  // The sink compares, because the client discards an attempt whose Adler-32 is wrong and starts again at offset 0.
  const auto sink = [&](int64_t offset, std::string_view data) -> Status {
    if (!matcher.compare_bytes(offset, data)) return report_mismatch();
    return {};
  };
  const client::FileDigest digest = FTA_TRY(client.get_file({.path = path, .sink = sink}, {.stop = stop}));
  return matcher.get_matching_seeds(digest.size).empty() ? report_mismatch() : Status();
}

Result<std::multimap<std::string, double>> scrape_metric(const Run& run, Role role, const std::string& prefix) {
  const client::ClientOptions options = FTA_TRY(client::load_client_options(run.directory));
  const http::Client client({.bearer_token = options.token, .tls_ca_file = options.ca_file});
  std::multimap<std::string, double> samples;
  for (const NodeConfig& node : run.config.nodes) {
    if (node.role != role) continue;
    const http::Response response = FTA_TRY(client.send({.url = get_node_url(run.config, node) + "/metrics"}));
    if (!response.is_success()) return tl::unexpected(http::parse_problem_response(response));
    std::istringstream lines(response.body);
    for (std::string line; std::getline(lines, line);) {
      if (!line.starts_with(prefix)) continue;
      const size_t separator = line.rfind(' ');
      samples.emplace(line.substr(prefix.size(), separator - prefix.size()), std::stod(line.substr(separator)));
    }
  }
  return samples;
}

}  // namespace fta::control_bench
