// What the measures of the control-plane benchmark share.
#pragma once

#include <functional>

#include "bench/replay/testbed.h"

namespace fta::control_bench {

inline constexpr int64_t kFileBytes = 100;
inline constexpr int kBulkClientCount = 8;

struct Options {
  std::filesystem::path directory;
  std::vector<std::string> assignments;
  std::vector<std::string> measures;
  int64_t file_count = 10'000'000;
  int64_t bulk_file_count = 0;  // Zero: half of file_count, at most 5 million.
  int64_t tape_count = 10'000;
  double window_s = 30;
  double put_duration_s = 600;
  int client_count = 192;
};

struct Run : bench::Testbed {
  const Options& options;
};

void print_figure(std::string_view name, double value);
// Prints the median, the p99 and the maximum, if there is a sample.
void print_percentiles_ms(const std::string& name, const std::vector<double>& durations_s);

// Returns the error `internal` with `description`, unless `actual` equals `expected`.
Status check_count(std::string_view description, int64_t actual, int64_t expected);

// Calls `task` for 0, 1, ... on `thread_count` threads, until `task_count`, `duration_s` or the first error. Returns
// the number of calls.
Result<int64_t> run_tasks(const Run& run, int thread_count, int64_t task_count,
                          const std::function<Status(int64_t index)>& task, double duration_s = bench::kNever);

// Polls until `get_remainder` of the cluster's status is zero. Fails if it has not fallen for stall_timeout_s.
Status wait_for_zero(const Run& run, const std::function<int64_t(const catalog::ClusterStatus&)>& get_remainder);

// The content of a file is derived from its path.
int64_t get_content_seed(const std::string& path);
Status put_file(const Run& run, const std::string& path);
// Returns the error `corrupt` if any attempt receives a wrong byte.
Status read_and_compare(client::Client& client, const std::string& path, const std::stop_token& stop);

// The samples of one metric over all nodes of `role`, as pairs of the text after `prefix` and the value.
Result<std::multimap<std::string, double>> scrape_metric(const Run& run, Role role, const std::string& prefix);

}  // namespace fta::control_bench
