#include "bench/replay/demo.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "bench/replay/replay.h"
#include "common/random.h"

namespace fta::bench {
namespace {

constexpr int kOldDatasetCount = 6;
constexpr int kRunCount = 4;
constexpr int kFilesPerDirectory = 20;
constexpr double kPutIntervalS = 0.15;

std::vector<std::string> list_files(const std::string& directory, int stride = 1) {
  std::vector<std::string> paths;
  for (int index = 0; index < kFilesPerDirectory; index += stride) {
    paths.push_back(fmt::format("{}/file{:02}", directory, index));
  }
  return paths;
}

std::string get_dataset_path(int index) { return fmt::format("/lab/old/dataset{}", index); }
std::string get_run_path(int index) { return fmt::format("/lab/raw/run{}", index); }

Trace make_demo_trace() {
  using Kind = OperationKind;
  Trace trace{.settings = {{"buffer_capacity_bytes", "100000000"},
                           {"tape_capacity_bytes", "200000000"},
                           {"drive_rate_bytes_per_s", "40000000"},
                           {"mount_s", "1"},
                           {"reclaim_deadline_s", "40"}}};
  int64_t line_number = 0;
  const auto draw_size = [&] { return 500'000 + line_number * 104'729 % 1'000'000; };
  const auto add_operation = [&](double time_s, Kind kind, const char* user, std::vector<std::string> paths) {
    trace.operations.push_back(
        {++line_number, time_s, kind, user, std::move(paths), kind == Kind::put ? draw_size() : 0});
  };
  for (int dataset = 0; dataset < kOldDatasetCount; ++dataset) {
    for (const std::string& path : list_files(get_dataset_path(dataset))) {
      trace.preloads.push_back({++line_number, path, draw_size(), dataset});
    }
    add_operation(1.5 * dataset, Kind::recall, "analyst", list_files(get_dataset_path(dataset), 10));
  }
  double time_s = 0;
  for (int run = 0; run < kRunCount; ++run) {
    for (const std::string& path : list_files(get_run_path(run))) {
      add_operation(time_s += kPutIntervalS, Kind::put, "detector", {path});
    }
  }
  add_operation(1, Kind::recall, "campaign", list_files(get_dataset_path(2)));
  add_operation(4, Kind::delete_prefix, "production", {get_dataset_path(0)});              // Empties a tape.
  add_operation(5, Kind::delete_paths, "production", list_files(get_dataset_path(1), 2));  // Needs a repack.
  add_operation(6.2, Kind::delete_prefix, "production", {get_run_path(1)});                // Races with archiving.
  add_operation(8, Kind::recall, "campaign", list_files(get_dataset_path(1)));
  std::ranges::stable_sort(trace.operations, {}, &Operation::time_s);
  return trace;
}

}  // namespace

Result<Report> run_demo(const std::stop_token& stop) {
  const std::filesystem::path directory =
      std::filesystem::temp_directory_path() / ("fta-demo-" + generate_random_id().substr(0, 8));
  spdlog::info("A short mixed day: a detector writes, an analyst and a campaign recall, and production deletes");
  Result<Report> report =
      replay_trace(make_demo_trace(), {.directory = directory, .verifies_all = true, .progress_interval_s = 2}, stop);
  if (stop.stop_requested() || (report && report->is_successful())) {
    std::filesystem::remove_all(directory);
  } else {
    spdlog::warn("The nodes' logs are in {}", directory.string());
  }
  return report;
}

}  // namespace fta::bench
