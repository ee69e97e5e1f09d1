#include <atomic>

#include "bench/operator_actions.h"
#include "cluster/cluster.h"
#include "common/clock.h"
#include "control_bench/measures.h"

namespace fta::control_bench {
namespace {

constexpr double kWarmUpS = 3;  // After the first tapes are loaded.
constexpr size_t kReadBackStride = 50;

// The cumulative counts of the leader's ticks, by upper bound of their duration.
using TickHistogram = std::map<double, double>;

Result<TickHistogram> scrape_ticks(const Run& run) {
  TickHistogram histogram;
  for (const auto& sample :
       FTA_TRY(scrape_metric(run, Role::scheduler, R"(fta_scheduler_tick_seconds_bucket{step="total",le=")"))) {
    histogram[std::stod(sample.first)] += sample.second;
  }
  return histogram;
}

double get_p99_bound_s(TickHistogram before, const TickHistogram& after) {
  if (after.empty()) return bench::kNever;
  const double tick_count = after.rbegin()->second - before[bench::kNever];
  return std::ranges::find_if(
             after, [&](const auto& bucket) { return bucket.second - before[bucket.first] >= 0.99 * tick_count; })
      ->first;
}

// From SIGKILL until the other scheduler has finished its first tick.
Status measure_takeover(const Run& run, const std::string& name) {
  std::vector<cluster::NodeStatus> nodes = FTA_TRY(cluster::get_cluster_status(run.directory)).nodes;
  const auto leader = std::ranges::find_if(
      nodes, [](const cluster::NodeStatus& node) { return node.role == Role::scheduler && node.is_leader; });
  if (leader == nodes.end()) return make_error(ErrorCode::not_found, "the scheduler leader is not on this host");
  ClusterConfig remaining_config = run.config;
  std::erase_if(remaining_config.nodes, [&](const NodeConfig& node) { return node.name == leader->name; });
  const Run standby{
      {run.directory, remaining_config, run.authority, run.client, run.catalog, run.history, run.recorder},
      run.options};
  const TickHistogram before = FTA_TRY(scrape_ticks(standby));
  const double start_s = get_monotonic_s();
  FTA_TRY(cluster::kill_node(run.directory, leader->name));
  while (FTA_TRY(scrape_ticks(standby)) == before) {
    if (!sleep_for(0.02, run.stop) || get_monotonic_s() - start_s > run.stall_timeout_s) {
      return make_error(ErrorCode::timeout, "no scheduler took over from {}", leader->name);
    }
  }
  print_figure(name + "_takeover_s", get_monotonic_s() - start_s);
  FTA_TRY(cluster::start_node(run.directory, leader->name));
  return wait_for_zero(run, [](const auto& status) { return status.nodes.total_count - status.nodes.alive_count; });
}

// The progress of the recalls, from one snapshot of the queue summaries.
struct QueueSample {
  double time_s = get_monotonic_s();
  int64_t job_count = 0;
  std::map<std::string, int64_t> counts_by_tape;
};

Result<QueueSample> sample_queues(const Run& run) {
  const auto queues = FTA_TRY(run.client.call_admin(catalog::ListQueues{}));
  QueueSample sample;
  for (const catalog::QueueRow& queue : queues) {
    if (queue.kind != catalog::QueueKind::recall) continue;
    sample.job_count += queue.job_count;
    sample.counts_by_tape[queue.name] += queue.job_count;
  }
  return sample;
}

// A drive's rate is that of a tape that was served throughout the window and whose queue is of the usual length.
void print_rates(const std::string& name, const QueueSample& first, QueueSample last, int64_t usual_job_count) {
  const double window_s = last.time_s - first.time_s;
  print_figure(name + "_files_per_s", static_cast<double>(first.job_count - last.job_count) / window_s);
  std::vector<int64_t> recalled_counts;
  for (const auto& [tape, job_count] : first.counts_by_tape) {
    const int64_t remaining_count = last.counts_by_tape[tape];
    if (job_count < usual_job_count && remaining_count > 0 && remaining_count < job_count) {
      recalled_counts.push_back(job_count - remaining_count);
    }
  }
  if (recalled_counts.empty()) return;
  std::ranges::sort(recalled_counts);
  print_figure(name + "_median_drive_files_per_s",
               static_cast<double>(recalled_counts[recalled_counts.size() / 2]) / window_s);
}

Status run_drives(const Run& run, const std::string& name, int64_t usual_job_count, double window_s,
                  bool kills_leader) {
  const Settings& settings = run.config.settings;
  const TickHistogram ticks_before = FTA_TRY(scrape_ticks(run));
  FTA_TRY(bench::set_drives_up(run, std::numeric_limits<int>::max(), {}));
  sleep_for(settings.mount_s + kWarmUpS, run.stop);
  const QueueSample first = FTA_TRY(sample_queues(run));
  sleep_for(window_s, run.stop);
  print_rates(name, first, FTA_TRY(sample_queues(run)), usual_job_count);
  print_figure(name + "_decision_p99_at_most_s", get_p99_bound_s(ticks_before, FTA_TRY(scrape_ticks(run))));
  if (kills_leader) FTA_TRY(measure_takeover(run, name));
  FTA_TRY(bench::set_drives_up(run, 0, {}));
  return wait_for_zero(run, [](const auto& status) { return status.drives.busy_count; });
}

// Returns the paths that were recalled, after reading a sample of them.
Result<std::vector<std::string>> check_request(const Run& run, const Batch& batch, const std::string& request_id) {
  const auto files = FTA_TRY(run.client.poll_stage_request(request_id));
  FTA_TRY(check_count("files of stage request " + request_id, std::ssize(files), batch.end - batch.begin));
  std::vector<std::string> paths;
  for (const catalog::StageFile& file : files) {
    if (file.state == catalog::StageState::submitted) continue;
    if (file.state != catalog::StageState::completed) {
      return make_error(ErrorCode::internal, "the recall of {} is {}: {}", file.path, get_name(file.state), file.error);
    }
    if (paths.size() % kReadBackStride == 0) FTA_TRY(read_and_compare(run, file.path));
    paths.push_back(file.path);
  }
  return paths;
}

}  // namespace

Status measure_recalls(const Run& run, const std::string& name, std::vector<FileSet> sets, double window_s,
                       bool kills_leader) {
  FTA_TRY(bench::set_drives_up(run, 0, {}));
  const int64_t other_job_count = FTA_TRY(run.client.get_status()).queues.recall_jobs;
  const auto count_jobs = [&](const catalog::ClusterStatus& status) {
    return status.queues.recall_jobs - other_job_count;
  };
  const std::vector<Batch> batches = split_into_batches(sets);
  const auto time_batches = [&](const std::string& step, const std::function<Status(int64_t)>& task) -> Status {
    const double start_s = get_monotonic_s();
    FTA_TRY(run_tasks(run, kBulkClientCount, std::ssize(batches), task));
    print_figure(fmt::format("{}_{}_s", name, step), get_monotonic_s() - start_s);
    return {};
  };
  std::vector<std::string> request_ids(batches.size());
  FTA_TRY(time_batches("queue", [&](int64_t index) -> Status {
    request_ids[index] = FTA_TRY(run.client.stage_files(batches[index].list_paths()));
    return {};
  }));
  FTA_TRY(check_count("queued recalls", count_jobs(FTA_TRY(run.client.get_status())), count_files(sets)));

  std::vector<std::vector<std::string>> recalled_paths(batches.size());
  if (window_s > 0) {
    FTA_TRY(run_drives(run, name, sets.front().group_file_count, window_s, kills_leader));
    std::atomic<int64_t> recalled_count = 0;
    FTA_TRY(time_batches("poll", [&](int64_t index) -> Status {
      recalled_paths[index] = FTA_TRY(check_request(run, batches[index], request_ids[index]));
      recalled_count += std::ssize(recalled_paths[index]);
      return {};
    }));
    FTA_TRY(check_count("remaining recalls", count_jobs(FTA_TRY(run.client.get_status())),
                        count_files(sets) - recalled_count));
  }
  FTA_TRY(time_batches("cancel", [&](int64_t index) { return run.client.delete_stage_request(request_ids[index]); }));
  FTA_TRY(check_count("recalls after the cancel", count_jobs(FTA_TRY(run.client.get_status())), 0));
  FTA_TRY(time_batches("evict", [&](int64_t index) -> Status {
    const std::vector<std::string>& paths = recalled_paths[index];
    FTA_TRY(run.client.release_files("", paths));
    return wait_for_zero(run, [&](const auto&) {
      const auto localities = run.client.get_localities(paths);
      return std::ssize(paths) - (localities ? std::ranges::count(*localities, catalog::Locality::tape) : 0);
    });
  }));
  return bench::set_drives_up(run, std::numeric_limits<int>::max(), {});
}

}  // namespace fta::control_bench
