#include <atomic>
#include <future>
#include <random>

#include "bench/control_plane/measures.h"
#include "common/clock.h"

namespace fta::control_bench {
namespace {

constexpr int64_t kUnbounded = std::numeric_limits<int64_t>::max();
constexpr int kPutIntervalCount = 10;
constexpr int kPutDatasetCount = 20;
constexpr int kDeleteClientCount = 3;
constexpr int kProbeThreadCount = 128;  // A PUT waits for a thread only once a PUT and a GET take over a second.
constexpr double kProbeRatePerS = 100;

std::string make_unique_directory(std::string_view prefix) {
  return fmt::format("{}-{:.3f}", prefix, get_unix_time_s());
}

// Thread-safe.
class Latencies {
 public:
  void add_since(double start_s) {
    const double latency_s = get_monotonic_s() - start_s;
    const std::lock_guard lock(mutex_);
    latencies_s_.push_back(latency_s);
  }

  void print_percentiles(const std::string& name) {
    const std::lock_guard lock(mutex_);
    print_percentiles_ms(name, latencies_s_);
  }

 private:
  std::mutex mutex_;
  std::vector<double> latencies_s_;
};

struct ProbeLatencies {
  Latencies put;
  Latencies get;

  void print_percentiles(const std::string& name) {
    put.print_percentiles(name + "_put");
    get.print_percentiles(name + "_get");
  }
};

// Writes and reads back kProbeRatePerS files, open loop, for as long as `activity` runs.
Status probe_latencies(const Run& run, const std::string& name,
                       const std::function<Status(ProbeLatencies&)>& activity) {
  const std::string directory = make_unique_directory("/probe");
  ProbeLatencies latencies;
  std::stop_source finished;
  const double start_s = get_monotonic_s();
  const auto probe = [&](int64_t index) -> Status {
    const double due_s = start_s + static_cast<double>(index) / kProbeRatePerS;
    if (!sleep_for(due_s - get_monotonic_s(), finished.get_token()) || finished.stop_requested()) {
      return make_error(ErrorCode::cancelled, "the activity has ended");
    }
    const std::string path = fmt::format("{}/{}", directory, index);
    FTA_TRY(put_file(run, path));
    latencies.put.add_since(due_s);
    const double get_start_s = get_monotonic_s();
    FTA_TRY(read_and_compare(run.client, path, run.stop));
    latencies.get.add_since(get_start_s);
    return {};
  };
  auto probes = std::async(std::launch::async, [&] { return run_tasks(run, kProbeThreadCount, kUnbounded, probe); });
  Status status = activity(latencies);
  finished.request_stop();
  if (const Error error = probes.get().error(); error.code != ErrorCode::cancelled) return tl::unexpected(error);
  latencies.print_percentiles(name);
  return status;
}

// Checks that each path is archived, or with `is_deleted` absent.
Status check_localities(const Run& run, std::span<const std::string> paths, bool is_deleted) {
  const auto localities = FTA_TRY(run.client.get_localities(paths));
  const auto is_expected = [&](const std::optional<catalog::Locality>& locality) {
    return is_deleted ? !locality : locality && bench::is_archived(*locality);
  };
  return check_count(fmt::format("{} files from {}", is_deleted ? "absent" : "archived", paths.front()),
                     std::ranges::count_if(localities, is_expected), std::ssize(paths));
}

}  // namespace

Status measure_lookups(const Run& run, const FileSets& sets) {
  Latencies latencies;
  const auto look_up = [&](int64_t index) -> Status {
    // Half of the lookups go to 100 files, and the others to any.
    const uint64_t range = index % 2 == 0 ? 100 : sets.rest.get_file_count();
    thread_local std::mt19937_64 random(std::random_device{}());
    const std::string path = sets.rest.get_path(static_cast<int64_t>(random() % range) % sets.rest.get_file_count());
    const double start_s = get_monotonic_s();
    const catalog::Entry entry = FTA_TRY(run.client.get_entry(path));
    latencies.add_since(start_s);
    std::string content(kFileBytes, '\0');
    bench::generate_content(get_content_seed(path), 0, content);
    return check_count("Adler-32 of " + path, entry.adler32, compute_adler32(content));
  };
  const double window_s = run.options.window_s / 3;
  FTA_TRY(run_tasks(run, 1, kUnbounded, look_up, window_s / 3));
  latencies.print_percentiles("lookup_one_client");
  const int64_t count = FTA_TRY(run_tasks(run, run.options.client_count, kUnbounded, look_up, window_s));
  print_figure("lookups_per_s", static_cast<double>(count) / window_s);
  return {};
}

Status measure_puts(const Run& run) {
  const std::string directory = make_unique_directory("/put");
  // Half of the files go to one dataset.
  const auto get_path = [&](int64_t index) {
    return fmt::format("{}/run-{:02}/events-{:08}.root", directory, index % 2 * (index / 2 % kPutDatasetCount), index);
  };
  const int64_t archived_file_bytes = kFileBytes * run.config.settings.tape_copies;
  const auto get_live_bytes = [&]() -> Result<int64_t> { return FTA_TRY(run.client.get_status()).tape.live_bytes; };
  const double start_s = get_monotonic_s();
  Latencies latencies;
  int64_t file_count = 0;
  for (int interval = 1; interval <= kPutIntervalCount; ++interval) {
    const double interval_start_s = get_monotonic_s();
    const int64_t initial_bytes = FTA_TRY(get_live_bytes());
    const auto put = [&, first_index = file_count](int64_t index) {
      const double put_start_s = get_monotonic_s();
      return put_file(run, get_path(first_index + index)).map([&] { latencies.add_since(put_start_s); });
    };
    file_count += FTA_TRY(
        run_tasks(run, run.options.client_count, kUnbounded, put, run.options.put_duration_s / kPutIntervalCount));
    const int64_t archived_count = (FTA_TRY(get_live_bytes()) - initial_bytes) / archived_file_bytes;
    print_figure(fmt::format("put_interval_{}_archived_per_s", interval),
                 static_cast<double>(archived_count) / (get_monotonic_s() - interval_start_s));
  }
  print_figure("put_acknowledged_per_s", static_cast<double>(file_count) / (get_monotonic_s() - start_s));
  latencies.print_percentiles("put");
  FTA_TRY(wait_for_zero(run, [](const auto& status) { return status.buffer.unarchived_files; }));
  print_figure("put_archived_per_s", static_cast<double>(file_count) / (get_monotonic_s() - start_s));
  constexpr int64_t kCheckFileCount = 10'000;
  FTA_TRY(run_tasks(run, kBulkClientCount, (file_count + kCheckFileCount - 1) / kCheckFileCount,
                    [&](int64_t part) -> Status {
                      std::vector<std::string> paths;
                      for (int64_t index = part * kCheckFileCount;
                           index < std::min(file_count, (part + 1) * kCheckFileCount); ++index) {
                        paths.push_back(get_path(index));
                      }
                      FTA_TRY(check_localities(run, paths, false));
                      return read_and_compare(run.client, paths.back(), run.stop).or_else([](const Error& error) {
                        return error.code == ErrorCode::not_on_disk ? Status() : tl::unexpected(error);
                      });
                    }));
  return {};
}

Status measure_delete(const Run& run, const std::string& name, std::vector<FileSet> sets, bool is_listed) {
  const std::vector<Batch> batches = split_into_batches(sets);
  FTA_TRY(probe_latencies(run, name + "_quiet", [&](ProbeLatencies&) {
    sleep_for(run.options.window_s / 2, run.stop);
    return Status();
  }));
  const auto delete_batch = [&](int64_t index) -> Status {
    const std::vector<std::string> paths = batches[index].list_paths();
    return check_count("deleted files", FTA_TRY(run.client.delete_files(paths)).deleted_count, std::ssize(paths));
  };
  FTA_TRY(probe_latencies(run, name, [&](ProbeLatencies& latencies) -> Status {
    const double start_s = get_monotonic_s();
    if (is_listed) {
      FTA_TRY(run_tasks(run, kDeleteClientCount, std::ssize(batches), delete_batch));
      latencies.print_percentiles(name + "_requests");
    } else {
      FTA_TRY(run.client.delete_entry(sets.front().directory, true));
    }
    print_figure(name + "_acknowledged_s", get_monotonic_s() - start_s);
    // Live bytes serve as the measure of progress.
    FTA_TRY(wait_for_zero(
        run, [](const auto& status) { return status.reclaim.pending_purges > 0 ? status.tape.live_bytes + 1 : 0; }));
    print_figure(name + "_purged_s", get_monotonic_s() - start_s);
    return {};
  }));
  FTA_TRY(run_tasks(run, kBulkClientCount, std::ssize(batches),
                    [&](int64_t index) { return check_localities(run, batches[index].list_paths(), true); }));
  return {};
}

}  // namespace fta::control_bench
