#include "backup/backup.h"

#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <csignal>

#include "backup/backup_directory.h"
#include "catalog/membership.h"
#include "catalog_member/postgresql.h"
#include "common/clock.h"
#include "common/process.h"
#include "disk/attachment.h"
#include "node/logging.h"

namespace fta::backup {
namespace {

namespace fs = std::filesystem;

constexpr double kPollIntervalS = 0.2;
constexpr double kCatalogTimeoutS = 3;
constexpr double kBaseRetryIntervalS = 60;
constexpr double kStableStreamS = 5;
constexpr int kMaxStreamFailureCount = 5;  // In a row on one primary; then the chain cannot be continued.
constexpr size_t kKeptBaseCount = 2;
constexpr double kMaxBaseAgeIntervalCount = 2;  // Of backup_interval_s: one to wait, and one to take the next.

// Returns the Unix time at which `base` was completed.
double get_completion_time_s(const fs::path& base) {
  return Seconds(fs::file_time_type::clock::to_sys(fs::last_write_time(base / "backup_manifest")).time_since_epoch())
      .count();
}

// Must be used by one thread, with which its children end.
class BackupNode {
 public:
  BackupNode(const ClusterConfig& config, const NodeConfig& node, const catalog_member::Members& members)
      : config_(config), node_(node), members_(members) {}

  // Advances the backup, and returns its age and alarms.
  catalog::NodeReport poll_backup() {
    catalog::NodeReport report;
    try {
      update_completion_time();
      if (const Status status = advance_backup(); !status) report.alarms.push_back(status.error().message);
    } catch (const fs::filesystem_error& error) {
      report.alarms.emplace_back(error.what());
    }
    if (base_failure_count_ > 0) {
      report.alarms.push_back(
          fmt::format("the base backup has failed (attempts: {}); the node's log has the cause", base_failure_count_));
    }
    report.backup = {completed_at_s_, kMaxBaseAgeIntervalCount * config_.settings.backup_interval_s};
    if (get_unix_time_s() - completed_at_s_.value_or(started_at_s_) > report.backup->max_age_s) {
      report.alarms.push_back(
          fmt::format("the backup is too old: no base backup has completed for {} s", report.backup->max_age_s));
    }
    return report;
  }

 private:
  void update_completion_time() {
    const PathList chains = list_chains(node_.data_directory);
    const PathList bases = chains.empty() ? PathList() : list_bases(chains.back());
    completed_at_s_ = bases.empty() ? std::nullopt : std::optional(get_completion_time_s(bases.back()));
  }

  Status advance_backup() {
    if (base_pid_ != 0 && !is_child_running(base_pid_)) FTA_TRY(finish_base());
    const NodeConfig* primary = nullptr;
    for (const auto& [name, state] : members_.get_states()) {
      if (state.is_primary && (primary == nullptr || primary == primary_)) primary = members_.find_node(name);
    }
    if (primary == nullptr) return make_error(ErrorCode::unavailable, "the catalog has no primary");
    if (std::exchange(primary_, primary) != primary) {
      FTA_TRY(kill_processes({get_own_tag()}));
      failure_count_ = stream_pid_ = 0;
    }
    if (base_pid_ != 0 && is_first_base_) return {};
    if (stream_pid_ == 0 || !is_child_running(stream_pid_)) return start_stream();
    if (get_monotonic_s() > stream_started_at_s_ + kStableStreamS) failure_count_ = 0;
    return renew_base();
  }

  std::string get_program(const char* name) const { return fs::path(config_.settings.postgresql_bin_directory) / name; }

  std::vector<std::string> make_command(const char* program, std::vector<std::string> arguments) const {
    auto parameters = catalog::make_connection_parameters(config_.settings, *primary_);
    parameters.insert({{"user", "postgres"}, {"connect_timeout", "5"}});
    arguments.insert(arguments.begin(), {get_program(program), "--no-password", "--dbname",
                                         catalog::format_connection_string(parameters)});
    return arguments;
  }

  Status start_base(const PathList& existing_bases) {
    is_first_base_ = existing_bases.empty();
    base_ = prepare_next_entry(chain_, "base-", existing_bases);
    base_pid_ =
        FTA_TRY(start_child(make_command("pg_basebackup", {"--no-slot", "--checkpoint=fast", "--pgdata", base_})));
    return {};
  }

  // Called when pg_basebackup has exited, for whatever reason.
  Status finish_base() {
    base_pid_ = 0;
    ++base_failure_count_;  // Unless every step below succeeds.
    base_retry_at_s_ = get_monotonic_s() + std::min(config_.settings.backup_interval_s, kBaseRetryIntervalS);
    if (!fs::exists(base_ / "backup_manifest")) return {};
    if (is_first_base_) FTA_TRY(finish_chain());
    base_failure_count_ = 0;
    spdlog::info("the base backup {} is complete", base_.string());
    return {};
  }

  Status start_stream() {
    if (std::exchange(stream_pid_, 0) != 0) ++failure_count_;
    // R7: a new or older catalog must not get into the backup.
    FTA_TRY(catalog::Membership::check_catalog(config_, node_, kCatalogTimeoutS));
    if (list_chains(node_.data_directory).empty() || failure_count_ >= kMaxStreamFailureCount) return start_chain();
    chain_ = list_chains(node_.data_directory).back();
    const std::string slot_name = catalog_member::get_slot_name(node_);
    const std::string sql = fmt::format(
        "SELECT pg_terminate_backend(active_pid, 1000) FROM pg_replication_slots WHERE slot_name = '{0}';"
        "SELECT pg_create_physical_replication_slot('{0}') WHERE '{0}' NOT IN (SELECT slot_name FROM "
        "pg_replication_slots)",
        slot_name);
    const auto connection = FTA_TRY(catalog_member::connect_as_superuser(members_, *primary_));
    FTA_TRY(connection->execute_sql(sql, {}, catalog::make_deadline_check(kCatalogTimeoutS)));
    stream_pid_ = FTA_TRY(start_child(make_command(
        "pg_receivewal", {"--synchronous", "--no-loop", "--slot", slot_name, "--directory", chain_ / "wal"})));
    stream_started_at_s_ = get_monotonic_s();
    spdlog::info("receiving the WAL of {} into {}", primary_->name, chain_.string());
    return {};
  }

  // Does not wait for the base backup, which never ends if the primary is paused. Earlier chains stay until an operator
  // deletes them.
  Status start_chain() {
    FTA_TRY(kill_processes({get_own_tag()}));
    chain_ = prepare_next_entry(node_.data_directory, "chain-", list_chains(node_.data_directory));
    spdlog::info("starting {} with a base backup of {}", chain_.string(), primary_->name);
    FTA_TRY(create_synced_directories(chain_ / "wal.new"));
    return start_base({});
  }

  Status finish_chain() {
    // pg_receivewal starts with the last partial segment that it finds.
    const fs::path segment = list_segments(base_).back();
    FTA_TRY(replace_file(chain_ / "wal.new" / (segment.filename().string() + ".partial"), FTA_TRY(read_file(segment))));
    FTA_TRY(rename_file(chain_ / "wal.new", chain_ / "wal"));
    failure_count_ = 0;
    return sync_directory(chain_);
  }

  Status renew_base() {
    if (base_pid_ != 0) return {};
    const std::vector<fs::path> bases = list_bases(chain_);
    if (bases.empty()) return make_error(ErrorCode::corrupt, "{} has no base backup", chain_.string());
    if (bases.size() > kKeptBaseCount) {
      fs::remove(bases[0] / "backup_manifest");
      fs::remove_all(bases[0]);
      FTA_TRY(
          run_child({get_program("pg_archivecleanup"), chain_ / "wal", list_segments(bases[1]).front().filename()}));
    }
    const double age_s = std::abs(get_unix_time_s() - get_completion_time_s(bases.back()));
    if (age_s < config_.settings.backup_interval_s || get_monotonic_s() < base_retry_at_s_) return {};
    return start_base(bases);
  }

  const ClusterConfig& config_;
  const NodeConfig& node_;
  const catalog_member::Members& members_;
  const NodeConfig* primary_ = nullptr;
  fs::path chain_;
  pid_t stream_pid_ = 0;
  double stream_started_at_s_ = 0;
  int failure_count_ = 0;  // Of the stream.
  fs::path base_;          // The latest attempt.
  pid_t base_pid_ = 0;
  bool is_first_base_ = false;  // Of chain_, which is incomplete until then.
  int base_failure_count_ = 0;  // Since the last success.
  double base_retry_at_s_ = 0;
  const double started_at_s_ = get_unix_time_s();
  std::optional<double> completed_at_s_;  // Of the newest base backup.
};

}  // namespace

Status run_backup_node(const fs::path& config_path, const std::string& name) {
  ClusterConfig config = FTA_TRY(load_cluster_config(config_path));
  FTA_TRY(node::configure_logging(name, config.settings.log_level));
  const auto node = std::ranges::find(config.nodes, name, &NodeConfig::name);
  if (node == config.nodes.end() || node->role != Role::backup) {
    return make_error(ErrorCode::not_found, "no backup node is named {}", name);
  }
  FTA_TRY(kill_processes({get_own_tag()}));  // Those from before a restart by the disk's monitor.
  const std::jthread disk_monitor =
      FTA_TRY(disk::attach_disk(config_path, config, *node, {"cluster", "run-backup-node"}));
  const catalog_member::Members members(config, FTA_TRY(auth::read_secrets(config.secrets_directory)));
  ::umask(077);
  ::signal(SIGPIPE, SIG_IGN);
  ::setenv("PGPASSWORD", members.get_secrets().superuser_password.c_str(), 1);

  // As a member, the node appears in `fta status`, and records the catalog position for check_catalog. Joining waits
  // for a backup, so it needs its own thread.
  std::mutex mutex;
  catalog::NodeReport latest_report;
  std::unique_ptr<catalog::Membership> membership;
  const std::jthread join_thread([&] {
    auto joined = catalog::Membership::join(config, *node);
    if (!joined) {
      spdlog::critical("{}", joined.error().message);
      std::_Exit(EXIT_FAILURE);
    }
    membership = std::move(*joined);
    membership->set_reporter([&](catalog::NodeReport& report) {
      const std::lock_guard lock(mutex);
      report = latest_report;
    });
  });
  for (BackupNode backup(config, *node, members);; sleep_for(kPollIntervalS)) {
    catalog::NodeReport report = backup.poll_backup();
    const std::lock_guard lock(mutex);
    for (const std::string& alarm : report.alarms) {
      if (std::ranges::count(latest_report.alarms, alarm) == 0) spdlog::warn("{}", alarm);
    }
    latest_report = std::move(report);
  }
}

}  // namespace fta::backup
