#include "backup/backup.h"

#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <csignal>

#include "backup/backup_directory.h"
#include "backup/chain.h"
#include "backup/confirmation.h"
#include "backup/primary_session.h"
#include "backup/segment_copies.h"
#include "catalog/address_cache.h"
#include "catalog/backup_operations.h"
#include "catalog/membership.h"
#include "common/clock.h"
#include "common/process.h"
#include "disk/attachment.h"
#include "node/logging.h"
#include "node/tls_file_watcher.h"

namespace fta::backup {
namespace {

namespace fs = std::filesystem;

constexpr double kPollIntervalS = 0.2;
constexpr double kPublicationPollIntervalS = 0.01;
constexpr double kCatalogTimeoutS = 3;
constexpr double kBaseRetryIntervalS = 60;
constexpr double kFirstBaseRetryIntervalS = 1;
constexpr double kStableStreamS = 5;
constexpr double kStreamCheckIntervalS = 10;  // A stream that confirms nothing between two checks is replaced.
constexpr int kStreamFailureAlarmCount = 3;
constexpr const char* kUnpublishedBase = "base.new";
constexpr double kTrashIntervalS = 1;
constexpr size_t kKeptBaseCount = 2;
constexpr double kMaxBaseAgeIntervalCount = 2;  // Of backup_interval_s: one to wait, and one to take the next.

// A copy of the directory can lose the modification times. pg_verifybackup would reject a file inside `base`.
fs::path get_completion_path(const fs::path& base) {
  return base.parent_path() / ("completed-" + base.filename().string());
}

// Returns the Unix time at which `base` was completed.
double get_completion_time_s(const fs::path& base) {
  const auto modified_at = fs::file_time_type::clock::to_sys(fs::last_write_time(base / "backup_manifest"));
  return std::min(Seconds(modified_at.time_since_epoch()).count(),
                  read_file(get_completion_path(base)).and_then(parse_json<double>).value_or(INFINITY));
}

// Returns once the child `pid`, if not 0, has exited, and sets it to 0.
Status stop_child(pid_t& pid) {
  if (pid == 0) return {};
  if (is_child_running(pid)) FTA_TRY(signal_process(pid, {get_own_tag()}, SIGKILL));
  while (is_child_running(pid)) sleep_for(0.001);
  pid = 0;
  return {};
}

// A base backup on its way from kUnpublishedBase to its final name.
struct BaseAttempt {
  pid_t pid = 0;                           // Of pg_basebackup.
  bool is_copied = false;                  // pg_basebackup has succeeded.
  std::optional<int64_t> publication_lsn;  // Answers wait for a backup node from here at the latest.
  double retry_at_s = 0;
};

// Must be used by one thread, with which its children end. Answers wait for its stream after a failover, so no step
// may take long.
class BackupNode {
 public:
  BackupNode(const ClusterConfig& config, const NodeConfig& node, const catalog_member::Members& members,
             const PrimaryWatcher& watcher)
      : config_(config), node_(node), members_(members), watcher_(watcher) {}

  // Advances the backup, and returns its age and alarms.
  catalog::NodeReport poll_backup() {
    catalog::NodeReport report;
    try {
      update_completion_time();
      if (const Status status = advance_backup(); !status) report.alarms.push_back(status.error().message);
    } catch (const fs::filesystem_error& error) {
      report.alarms.emplace_back(error.what());
    }
    if (stream_failure_count_ >= kStreamFailureAlarmCount) {
      report.alarms.emplace_back("the WAL stream fails repeatedly; the node's log has the cause");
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

  // Answers can be waiting for the publication of a base backup.
  double get_poll_interval_s() const { return attempt_.publication_lsn ? kPublicationPollIntervalS : kPollIntervalS; }

 private:
  void update_completion_time() {
    const fs::path base = find_newest_base(list_chains(node_.data_directory));
    completed_at_s_ = base.empty() ? std::nullopt : std::optional(get_completion_time_s(base));
  }

  Status advance_backup() {
    collect_children();
    const std::optional<Primary> primary = watcher_.find_primary();
    if (!primary) return make_error(ErrorCode::unavailable, "the catalog has no primary");
    // A lower term is a deposed primary's, unless the catalog was restored, which has ended the stream.
    if (!session_ || session_->has_ended() || primary->term > session_->get_primary().term ||
        (stream_pid_ == 0 && primary->node.name != session_->get_primary().node.name)) {
      FTA_TRY(stop_children());
      session_.emplace(config_, node_, members_, watcher_, *primary);
      stream_failure_count_ = 0;
    }
    if (stream_pid_ == 0 || FTA_TRY(has_stream_stalled())) FTA_TRY(start_stream());
    if (attempt_.is_copied) FTA_TRY(publish_base());
    if (!is_confirming_ && FTA_TRY(try_make_restorable())) FTA_TRY(start_stream());
    if (is_confirming_ && !list_bases(chain_).empty()) {
      // The next poll repeats it, and the backup does not depend on it.
      if (const Status status = session_->release_former_nodes(); !status) spdlog::debug("{}", status.error().message);
    }
    return renew_base();
  }

  void collect_children() {
    if (stream_pid_ != 0 && !is_child_running(stream_pid_)) {
      stream_pid_ = 0;
      ++stream_failure_count_;
    }
    if (stream_pid_ != 0 && get_monotonic_s() > stream_started_at_s_ + kStableStreamS) stream_failure_count_ = 0;
    if (attempt_.pid == 0 || is_child_running(attempt_.pid)) return;
    attempt_.pid = 0;
    attempt_.is_copied = fs::exists(chain_ / kUnpublishedBase / "backup_manifest");
    if (attempt_.is_copied) return;
    ++base_failure_count_;
    const double interval_s = list_bases(chain_).empty() ? kFirstBaseRetryIntervalS : kBaseRetryIntervalS;
    attempt_.retry_at_s = get_monotonic_s() + std::min(config_.settings.backup_interval_s, interval_s);
  }

  // True if the stream's position has not changed since the previous check, at which the primary already had more WAL.
  Result<bool> has_stream_stalled() {
    if (get_monotonic_s() < stream_checked_at_s_ + kStreamCheckIntervalS) return false;
    stream_checked_at_s_ = get_monotonic_s();
    const ServerPositions previous = std::exchange(checked_positions_, FTA_TRY(session_->read_positions()));
    if (previous.own_lsn != checked_positions_.own_lsn || previous.own_lsn >= previous.flushed_lsn) return false;
    spdlog::warn("replacing the WAL stream, which has confirmed nothing for {} s", kStreamCheckIntervalS);
    return true;
  }

  std::string get_program(const char* name) const { return fs::path(config_.settings.postgresql_bin_directory) / name; }

  Result<pid_t> start_client(const char* program, std::vector<std::string> arguments) const {
    auto parameters = catalog::make_connection_parameters(config_.settings, session_->get_primary().node);
    parameters.insert(
        {{"user", "postgres"}, {"connect_timeout", "5"}, {"application_name", catalog_member::get_slot_name(node_)}});
    arguments.insert(arguments.begin(), {get_program(program), "--no-password", "--dbname",
                                         catalog::format_connection_string(parameters)});
    return start_child(arguments);
  }

  // Replaces the stream, if one runs.
  Status start_stream() {
    FTA_TRY(stop_child(stream_pid_));
    FTA_TRY(session_->connect());
    ClusterConfig config = config_;
    config.nodes.push_back(session_->get_primary().node);  // All members of config_ can have been replaced.
    // R7: a new or older catalog must not get into the backup.
    FTA_TRY(catalog::Membership::check_catalog(config, node_, kCatalogTimeoutS));
    FTA_TRY(check_confirmed_wal(config));
    const bool has_base = !find_newest_base(list_chains(node_.data_directory)).empty();
    FTA_TRY(session_->record_base_backup(has_base || attempt_.publication_lsn));
    FTA_TRY(select_chain());
    FTA_TRY(save_differing_segment(chain_, *session_));
    is_confirming_ = FTA_TRY(try_make_restorable());
    FTA_TRY(is_confirming_ ? session_->create_slot() : session_->drop_slot());
    std::vector<std::string> arguments = {"--synchronous", "--no-loop", "--directory", chain_ / "wal"};
    if (is_confirming_) arguments.insert(arguments.end(), {"--slot", catalog_member::get_slot_name(node_)});
    stream_pid_ = FTA_TRY(start_client("pg_receivewal", arguments));
    stream_started_at_s_ = stream_checked_at_s_ = get_monotonic_s();
    checked_positions_ = {};
    spdlog::info("receiving the WAL of {} into {}, with is_confirming={}", session_->get_primary().node.name,
                 chain_.string(), is_confirming_);
    return {};
  }

  // Halts the cluster if the catalog lacks a commit that this node has confirmed, which node.json need not show. The
  // call also tells a primary that started without this node to wait for it.
  Status check_confirmed_wal(const ClusterConfig& config) const {
    const Confirmation confirmation =
        find_last_confirmation(list_chains(node_.data_directory)).value_or(Confirmation());
    catalog::Catalog catalog(config, {node_.name, confirmation.position, catalog::exit_with_alarm, false});
    FTA_TRY(catalog.call(catalog::make_backup_inventory(config), kCatalogTimeoutS));
    return {};
  }

  // Continues the last chain if it can. Earlier chains stay until an operator deletes them.
  Status select_chain() {
    const TimelineHistory history = FTA_TRY(session_->read_history());
    if (const PathList chains = list_chains(node_.data_directory); !chains.empty()) {
      chain_ = chains.back();
      Status status = prepare_continuation(
          chain_, history, [&](const Segment& segment) { return session_->read_segment_head(segment); });
      if (status || status.error().code != ErrorCode::corrupt) return status;
      spdlog::warn("{} cannot be continued: {}", chain_.string(), status.error().message);
    }
    FTA_TRY(stop_children());
    // From another node's position, the chain can be linked even if that node is down.
    const int64_t peer_lsn = FTA_TRY(session_->read_peer_lsn());
    const int64_t lsn = peer_lsn > 0 ? peer_lsn : FTA_TRY(session_->read_positions()).flushed_lsn;
    chain_ = FTA_TRY(create_chain(node_.data_directory, history.get_segment(get_last_segment_index(lsn))));
    return {};
  }

  // Links a chain without a base backup, if another node has confirmed all WAL that precedes it.
  Result<bool> try_make_restorable() {
    if (is_restorable(chain_)) return true;
    const std::vector<SegmentFile> files = list_segment_files(chain_ / "wal");
    if (files.empty() || FTA_TRY(session_->read_peer_lsn()) < files.front().segment.get_start_lsn()) return false;
    FTA_TRY(mark_linked(chain_));
    return true;
  }

  Status renew_base() {
    if (attempt_.pid != 0 || attempt_.is_copied) return {};
    const PathList bases = list_bases(chain_);
    if (bases.size() > kKeptBaseCount) FTA_TRY(remove_oldest_base(bases));
    const bool is_due = bases.empty() || std::abs(get_unix_time_s() - get_completion_time_s(bases.back())) >=
                                             config_.settings.backup_interval_s;
    if (!is_due || get_monotonic_s() < attempt_.retry_at_s) return {};
    FTA_TRY(move_to_trash(chain_ / kUnpublishedBase, node_.data_directory));
    attempt_.pid = FTA_TRY(
        start_client("pg_basebackup", {"--no-slot", "--checkpoint=fast", "--pgdata", chain_ / kUnpublishedBase}));
    return {};
  }

  Status remove_oldest_base(const PathList& bases) const {
    FTA_TRY(remove_file(get_completion_path(bases[0])));
    FTA_TRY(move_to_trash(bases[0], node_.data_directory));
    const int64_t first_index = FTA_TRY(read_base_range(bases[1])).start_lsn / kSegmentBytes;
    for (const SegmentFile& file : list_segment_files(chain_ / "wal")) {
      if (file.segment.index < first_index) FTA_TRY(move_to_trash(file.path, node_.data_directory));
    }
    for (const SegmentFile& file : list_saved_segments(chain_)) {
      if (file.segment.index < first_index) FTA_TRY(move_to_trash(file.path.parent_path(), node_.data_directory));
    }
    return {};
  }

  // Ends the stream, and gives up the base backup in progress.
  Status stop_children() {
    // Only the slower search by tag finds the process that pg_basebackup forks.
    if (attempt_.pid != 0) FTA_TRY(kill_processes({get_own_tag()}));
    attempt_ = {};
    return stop_child(stream_pid_);
  }

  // A base backup counts once no failover can drop its WAL, answers wait for a backup node, and the chain has every
  // commit that was acknowledged before they did.
  Status publish_base() {
    if (!attempt_.publication_lsn) {
      // Answers must not start to wait for a stream that is far behind.
      const BaseRange range = FTA_TRY(read_base_range(chain_ / kUnpublishedBase));
      const std::vector<SegmentFile> files = list_segment_files(chain_ / "wal");
      if (files.empty() || files.back().segment.index < get_last_segment_index(range.end_lsn)) return {};
      FTA_TRY(session_->record_base_backup(true));
      attempt_.publication_lsn = FTA_TRY(session_->read_positions()).flushed_lsn;
    }
    if (FTA_TRY(session_->read_positions()).own_lsn < *attempt_.publication_lsn) return {};
    const fs::path base = get_next_entry(chain_, "base-", list_bases(chain_));
    FTA_TRY(move_to_trash(base, node_.data_directory));
    FTA_TRY(replace_file(get_completion_path(base), format_json(get_completion_time_s(chain_ / kUnpublishedBase))));
    FTA_TRY(rename_file(chain_ / kUnpublishedBase, base));
    attempt_ = {};
    base_failure_count_ = 0;
    spdlog::info("the base backup {} is complete", base.string());
    return sync_directory(chain_);
  }

  const ClusterConfig& config_;
  const NodeConfig& node_;
  const catalog_member::Members& members_;
  const PrimaryWatcher& watcher_;
  std::optional<PrimarySession> session_;
  fs::path chain_;

  pid_t stream_pid_ = 0;
  bool is_confirming_ = false;  // The stream uses the replication slot.
  double stream_started_at_s_ = 0;
  double stream_checked_at_s_ = 0;
  ServerPositions checked_positions_;
  int stream_failure_count_ = 0;  // In a row.

  BaseAttempt attempt_;
  int base_failure_count_ = 0;  // Since the last success.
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
  catalog::enable_address_cache(config_path);
  FTA_TRY(kill_processes({get_own_tag()}));  // Those from before a restart by the disk's monitor.
  const auto tls_files = FTA_TRY(node::TlsFileWatcher::start(config_path, *node, config.settings));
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
  const std::jthread trash_thread = run_periodically(kTrashIntervalS, [&](const std::stop_token&) {
    if (const Status status = empty_trash(node->data_directory); !status) spdlog::warn("{}", status.error().message);
  });
  PrimaryWatcher watcher(members);
  watcher.wait_for_new_primary(catalog_member::kCallTimeoutS);
  for (BackupNode backup(config, *node, members, watcher);;
       watcher.wait_for_new_primary(backup.get_poll_interval_s())) {
    catalog::NodeReport report = backup.poll_backup();
    if (const auto alarm = tls_files->get_alarm()) report.alarms.push_back(*alarm);
    const std::lock_guard lock(mutex);
    for (const std::string& alarm : report.alarms) {
      if (std::ranges::count(latest_report.alarms, alarm) == 0) spdlog::warn("{}", alarm);
    }
    latest_report = std::move(report);
  }
}

}  // namespace fta::backup
