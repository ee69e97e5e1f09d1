#include "bench/replay/verification.h"

#include <spdlog/spdlog.h>

#include <random>

#include "bench/replay/load_generator.h"
#include "common/clock.h"
#include "launcher/cluster.h"
#include "tape/cartridge_reader.h"

namespace fta::bench {
namespace {

constexpr int64_t kSamplePercent = 5;
constexpr int64_t kMinSampleCount = 20;
constexpr size_t kLocalityBatchCount = 20'000;
constexpr double kCheckIntervalS = 0.25;
constexpr const char* kUser = "verifier";

// A new sample on each run, of at least kSamplePercent of `population_count`.
std::vector<std::string> draw_sample(const std::vector<std::string>& paths, int64_t population_count) {
  std::vector<std::string> sample;
  const int64_t sample_count = std::max(kMinSampleCount, (population_count * kSamplePercent + 99) / 100);
  std::sample(paths.begin(), paths.end(), std::back_inserter(sample), sample_count,
              std::mt19937(std::random_device()()));
  return sample;
}

Status wait_for_next_poll(const Testbed& testbed) {
  if (!sleep_for(kCheckIntervalS, testbed.stop)) return make_error(ErrorCode::cancelled, "interrupted");
  return {};
}

Status check_paths(const Testbed& testbed, std::span<const std::string> paths, FileInventory& inventory) {
  const double start_s = get_monotonic_s();
  const auto localities = FTA_TRY(testbed.client.get_localities(paths, {.stop = testbed.stop}));
  const Interval interval{start_s, get_monotonic_s()};
  for (size_t index = 0; index < paths.size(); ++index) {
    const std::string& path = paths[index];
    const std::optional<catalog::Locality>& locality = localities.at(index);
    if (!locality) {
      testbed.history.check_absence(path, interval, "the final archiveinfo");
      inventory.absent_paths.push_back(path);
      continue;
    }
    testbed.history.check_presence(path, interval, "the final archiveinfo");
    if (locality == catalog::Locality::lost) {
      testbed.recorder.add_violation({"file_lost", path, "the final archiveinfo reports the file as LOST"});
    } else if (locality != catalog::Locality::none && testbed.history.find_versions(path).back().put != nullptr) {
      (is_archived(*locality) ? inventory.written_paths : inventory.unarchived_paths).push_back(path);
    }
  }
  return {};
}

// Returns when no disk holds a file of `paths`, so that a recall must read a tape.
Status evict_files(const Testbed& testbed, std::vector<std::string> paths) {
  const client::CallOptions options{.stop = testbed.stop};
  double deadline_s = get_monotonic_s() + testbed.stall_timeout_s;
  while (!paths.empty()) {
    FTA_TRY(testbed.client.release_files("", paths, options));
    FTA_TRY(wait_for_next_poll(testbed));
    const auto localities = FTA_TRY(testbed.client.get_localities(paths, options));
    std::vector<std::string> remaining_paths;
    for (size_t index = 0; index < paths.size(); ++index) {
      if (is_on_disk(localities.at(index))) remaining_paths.push_back(paths[index]);
    }
    if (remaining_paths.size() < paths.size()) {
      deadline_s = get_monotonic_s() + testbed.stall_timeout_s;
    } else if (get_monotonic_s() > deadline_s) {
      return make_error(ErrorCode::timeout, "{} and {} other files are not evicted", paths.front(), paths.size() - 1);
    }
    paths = std::move(remaining_paths);
  }
  return {};
}

// Reads the tape files themselves. Returns a description of one file that has an absent path, or "".
Result<std::string> find_deleted_file_on_tape(const ClusterConfig& config, const FileInventory& inventory) {
  std::string description;
  for (const LibraryConfig& library : config.libraries) {
    for (const auto& entry : std::filesystem::directory_iterator(library.directory)) {
      if (entry.path().extension() != ".tape") continue;
      const auto visit = [&](int64_t, const tape::FileHeader& header) {
        if (std::ranges::binary_search(inventory.absent_paths, header.path)) {
          description = fmt::format("{} still holds {}", entry.path().filename().string(), header.path);
        }
        return Status();
      };
      const Status status = tape::CartridgeReader::open(entry.path()).and_then([&](const auto& reader) {
        return reader.list_files(visit);
      });
      // A blank tape and an unrecorded tail are `corrupt`; the audit checks the recorded part.
      if (!status && status.error().code != ErrorCode::corrupt) return tl::unexpected(status.error());
    }
  }
  return description;
}

}  // namespace

Result<FileInventory> check_inventory(const Testbed& testbed) {
  FileInventory inventory;
  std::vector<std::string> paths;
  for (const FileVersion& version : testbed.history.get_versions()) {
    if (version.put != nullptr) ++inventory.put_count;
    if (!paths.empty() && paths.back() == version.path) continue;
    if (paths.size() == kLocalityBatchCount) FTA_TRY(check_paths(testbed, std::exchange(paths, {}), inventory));
    paths.emplace_back(version.path);
  }
  FTA_TRY(check_paths(testbed, paths, inventory));
  testbed.recorder.add_count("absent_paths", std::ssize(inventory.absent_paths));
  return inventory;
}

Status read_back_files(const Testbed& testbed, const FileInventory& inventory, bool verifies_all) {
  const auto select_paths = [&](const std::vector<std::string>& paths, int64_t population_count) {
    return verifies_all ? paths : draw_sample(paths, population_count);
  };
  std::vector<Operation> operations = {{.kind = OperationKind::recall,
                                        .user = kUser,
                                        .paths = select_paths(inventory.written_paths, inventory.put_count)}};
  if (verifies_all) std::ranges::copy(inventory.unarchived_paths, std::back_inserter(operations.front().paths));
  const int64_t file_count = std::ssize(operations.front().paths);
  spdlog::info("Evicting {} of the written files from the buffer", file_count);
  FTA_TRY(evict_files(testbed, operations.front().paths));
  for (const std::string& path : select_paths(inventory.absent_paths, std::ssize(inventory.absent_paths))) {
    operations.push_back({.kind = OperationKind::get, .user = kUser, .paths = {path}});
  }
  spdlog::info("Recalling and verifying them, and reading {} deleted paths", operations.size() - 1);
  const LoadOutcome outcome = FTA_TRY(generate_load(testbed, operations));
  testbed.recorder.add_count("files_verified_from_tape", std::ssize(outcome.samples.campaign_waits_s));
  return {};
}

Status wait_for_reclaim(const Testbed& testbed, const FileInventory& inventory, StatusMonitor& monitor) {
  // A late reclaim only misses its gate. Space that is still in use well after the deadline breaks the promise.
  const double timeout_s = testbed.config.settings.reclaim_deadline_s + testbed.stall_timeout_s;
  double deadline_s = get_monotonic_s() + timeout_s;
  int64_t min_dead_bytes = std::numeric_limits<int64_t>::max();
  while (true) {
    const catalog::ClusterStatus status = FTA_TRY(monitor.sample_status(testbed.stop));
    std::string remainder = fmt::format("{} dead bytes remain", status.tape.dead_bytes);
    if (status.tape.dead_bytes == 0 && status.reclaim.pending_purges == 0 && !status.reclaim.oldest_delete_age_s) {
      remainder = FTA_TRY(find_deleted_file_on_tape(testbed.config, inventory));
    }
    if (remainder.empty()) return {};
    if (status.tape.dead_bytes < min_dead_bytes) {
      min_dead_bytes = status.tape.dead_bytes;
      deadline_s = std::max(deadline_s, get_monotonic_s() + testbed.stall_timeout_s);
    } else if (get_monotonic_s() > deadline_s) {
      testbed.recorder.add_violation({"space_not_reclaimed", "tapes", remainder});
      return {};
    }
    FTA_TRY(wait_for_next_poll(testbed));
  }
}

Status audit_cluster(const Testbed& testbed) {
  for (const launcher::NodeStatus& node : FTA_TRY(launcher::get_cluster_status(testbed.directory)).nodes) {
    if (node.pid == 0) testbed.recorder.add_unfinished(fmt::format("{} has exited; see {}", node.name, node.log_path));
  }
  const double deadline_s = get_monotonic_s() + testbed.stall_timeout_s;
  while (true) {  // A node that has just restarted cannot be audited yet.
    const AuditOutcome audit = FTA_TRY(testbed.client.run_audit(true, {.stop = testbed.stop}));
    for (const AuditFinding& finding : audit.violations) {
      testbed.recorder.add_violation({"audit." + finding.kind, finding.subject, finding.detail});
    }
    if (audit.is_complete || !audit.violations.empty()) {
      testbed.recorder.add_count("audited_items", audit.checked_count);
      return {};
    }
    if (get_monotonic_s() > deadline_s) return make_error(ErrorCode::timeout, "{}", fmt::join(audit.errors, "; "));
    FTA_TRY(wait_for_next_poll(testbed));
  }
}

}  // namespace fta::bench
