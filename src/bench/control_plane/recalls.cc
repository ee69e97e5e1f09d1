#include <atomic>

#include "bench/control_plane/measures.h"
#include "bench/replay/operator_actions.h"
#include "bench/replay/report.h"
#include "common/clock.h"
#include "common/tick_report.h"
#include "http/client.h"
#include "launcher/cluster.h"

namespace fta::control_bench {
namespace {

constexpr double kWarmUpS = 3;  // After the first tapes are loaded.
constexpr size_t kReadBackStride = 50;

using Ticks = std::vector<TickDurations>;

Result<Ticks> fetch_ticks(const Run& run, const NodeConfig& scheduler) {
  const client::ClientOptions options = FTA_TRY(client::load_client_options(run.directory));
  const std::string token = FTA_TRY(run.authority.create_token({.subject = "fta-bench", .scopes = "fta.internal"}));
  return http::Client({.bearer_token = token, .tls_ca_file = options.ca_file})
      .send_json<Ticks>({.method = "POST", .url = get_node_url(run.config, scheduler) + kTicksPath}, catalog::Empty{});
}

// Returns each tick of the schedulers once. Not thread-safe.
class TickReader {
 public:
  explicit TickReader(const Run& run) : run_(run) {}

  Result<Ticks> read_new_ticks(std::string_view skipped_node = "") {
    Ticks new_ticks;
    for (const NodeConfig& node : run_.config.nodes) {
      if (node.role != Role::scheduler || node.name == skipped_node) continue;
      const auto [entry, is_first_read] = last_numbers_.try_emplace(node.name, 0);
      for (const TickDurations& tick : FTA_TRY(fetch_ticks(run_, node))) {
        if (tick.sequence_number <= entry->second) continue;
        if (!is_first_read)
          FTA_TRY(check_count("the next tick of " + node.name + " (is --window-s over 300?)", tick.sequence_number,
                              entry->second + 1));
        entry->second = tick.sequence_number;
        new_ticks.push_back(tick);
      }
    }
    return new_ticks;
  }

 private:
  const Run& run_;
  std::map<std::string, int64_t> last_numbers_;
};

void print_ticks(const std::string& name, const Ticks& ticks) {
  std::map<std::string, std::vector<double>> durations_s;
  for (const TickDurations& tick : ticks) {
    durations_s["_decision"].push_back(tick.total_s);
    durations_s["_view"].push_back(tick.view_s);
    durations_s["_decide"].push_back(tick.decide_s);
    if (tick.apply_s) durations_s["_apply"].push_back(*tick.apply_s);
  }
  print_figure(name + "_tick_count", static_cast<double>(ticks.size()));
  for (const auto& [step, samples] : durations_s) print_percentiles_ms(name + step, samples);
}

// From SIGKILL until the other scheduler has finished its first tick.
Status measure_takeover(const Run& run, const std::string& name) {
  std::vector<launcher::NodeStatus> nodes = FTA_TRY(launcher::get_cluster_status(run.directory)).nodes;
  const auto leader = std::ranges::find_if(
      nodes, [](const launcher::NodeStatus& node) { return node.role == Role::scheduler && node.is_leader; });
  if (leader == nodes.end()) return make_error(ErrorCode::not_found, "the scheduler leader is not on this host");
  TickReader reader(run);
  FTA_TRY(reader.read_new_ticks(leader->name));
  const double start_s = get_monotonic_s();
  FTA_TRY(launcher::kill_node(run.directory, leader->name));
  Ticks ticks;
  while ((ticks = FTA_TRY(reader.read_new_ticks(leader->name))).empty()) {
    if (!sleep_for(0.02, run.stop) || get_monotonic_s() - start_s > run.stall_timeout_s) {
      return make_error(ErrorCode::timeout, "no scheduler took over from {}", leader->name);
    }
  }
  print_figure(name + "_takeover_s", get_monotonic_s() - start_s);
  print_figure(name + "_takeover_first_view_s", ticks.front().view_s);
  print_figure(name + "_takeover_first_tick_s", ticks.front().total_s);
  FTA_TRY(launcher::start_node(run.directory, leader->name));
  return wait_for_zero(run, [](const auto& status) { return status.nodes.total_count - status.nodes.alive_count; });
}

// The progress of the recalls, from one snapshot of the queue summaries.
struct QueueSample {
  double time_s = get_monotonic_s();
  int64_t job_count = 0;
  std::map<std::string, int64_t> counts_by_tape;
  std::map<MountId, std::string> tapes_by_mount;
};

Result<QueueSample> sample_queues(const Run& run) {
  const auto drives = FTA_TRY(run.client.call_admin(catalog::ListDrives{}));
  const auto queues = FTA_TRY(run.client.call_admin(catalog::ListQueues{}));
  QueueSample sample;
  for (const catalog::DriveRow& drive : drives) {
    if (drive.mount_id) sample.tapes_by_mount[drive.mount_id] = drive.tape;
  }
  for (const catalog::QueueRow& queue : queues) {
    if (queue.kind != catalog::QueueKind::recall) continue;
    sample.job_count += queue.job_count;
    sample.counts_by_tape[queue.name] += queue.job_count;
  }
  return sample;
}

// A drive's rate is that of a mount that lasted from `first` to `last`. A hot tape's queue exceeds usual_job_count.
void print_drive_rates(const std::string& name, QueueSample first, QueueSample last, int64_t usual_job_count) {
  std::map<std::string, std::vector<double>> rates_by_kind;
  for (const auto& [mount_id, tape] : first.tapes_by_mount) {
    const int64_t job_count = first.counts_by_tape[tape];
    const int64_t remaining_count = last.counts_by_tape[tape];
    if (!last.tapes_by_mount.contains(mount_id) || remaining_count == 0) continue;
    rates_by_kind[job_count > usual_job_count ? "_hot_drive" : "_drive"].push_back(
        static_cast<double>(job_count - remaining_count) / (last.time_s - first.time_s));
  }
  for (const auto& [kind, rates] : rates_by_kind) {
    print_figure(name + kind + "_count", static_cast<double>(rates.size()));
    for (const int percent : {0, 10, 50}) {
      print_figure(fmt::format("{}{}_p{}_files_per_s", name, kind, percent), bench::compute_percentile(rates, percent));
    }
  }
}

Status run_drives(const Run& run, const std::string& name, int64_t usual_job_count, double window_s,
                  bool kills_leader) {
  const Settings& settings = run.config.settings;
  TickReader reader(run);
  FTA_TRY(reader.read_new_ticks());
  FTA_TRY(bench::set_drives_up(run, std::numeric_limits<int>::max(), {}));
  sleep_for(settings.mount_s + kWarmUpS, run.stop);
  const QueueSample first = FTA_TRY(sample_queues(run));
  // Drives share the catalog, so their rates are comparable only while all are reading: before the first tape is done.
  sleep_for(window_s / 3, run.stop);
  print_drive_rates(name, first, FTA_TRY(sample_queues(run)), usual_job_count);
  sleep_for(first.time_s + window_s - get_monotonic_s(), run.stop);
  const QueueSample last = FTA_TRY(sample_queues(run));
  print_figure(name + "_files_per_s",
               static_cast<double>(first.job_count - last.job_count) / (last.time_s - first.time_s));
  print_ticks(name, FTA_TRY(reader.read_new_ticks()));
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
    if (paths.size() % kReadBackStride == 0) FTA_TRY(read_and_compare(run.client, file.path, run.stop));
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
    FTA_TRY(run_drives(run, name, sets.back().group_file_count, window_s, kills_leader));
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
