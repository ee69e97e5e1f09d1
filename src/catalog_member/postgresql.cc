#include "catalog_member/postgresql.h"

#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <boost/algorithm/string.hpp>
#include <csignal>
#include <fstream>

#include "catalog_member/control_file.h"
#include "catalog_member/rewind_wal.h"
#include "catalog_member/server_parameters.h"
#include "catalog_member/wal_directory.h"
#include "common/clock.h"
#include "common/process.h"
#include "common/random.h"

namespace fta::catalog_member {
namespace {

constexpr double kShutdownTimeoutS = 5;
constexpr size_t kMaxNameLength = 63;  // PostgreSQL truncates a longer application_name.
constexpr const char* kAbandonedPositionFile = "abandoned-position.json";
constexpr const char* kIncompleteFallbackDirectory = "postgresql.fallback.incomplete";
constexpr const char* kSharedWalDirectory = "postgresql.shared-wal";  // Exists during a rewind.
// A primary that has restarted can have an old disk.
constexpr const char* kPrimaryOnly = "target_session_attrs=primary";
constexpr const char* kRoleFile = "role.conf";
constexpr const char* kUnconfirmingName = "fta:copy";  // An application_name that matches no standby name.

// A standby refuses a lower limit than the one under which its WAL was written. The labels are pg_controldata's.
constexpr std::pair<const char*, const char*> kRecordedLimitLabels[] = {
    {"max_connections", "max_connections setting"},
    {"max_locks_per_transaction", "max_locks_per_xact setting"},
    {"max_prepared_transactions", "max_prepared_xacts setting"},
    {"max_wal_senders", "max_wal_senders setting"},
    {"max_worker_processes", "max_worker_processes setting"}};

// The positions are read last, so that they are final if the server is detached.
constexpr const char* kWalQuery = R"sql(
  SELECT json_build_object(
    'is_primary', NOT pg_is_in_recovery(),
    'standby_names', current_setting('synchronous_standby_names'),
    'startup_pid', min(pid) FILTER (WHERE backend_type = 'startup'),
    'is_detached', bool_or(wait_event = 'RecoveryRetrieveRetryInterval') AND NOT bool_or(backend_type = 'walreceiver'),
    'received_lsn', pg_last_wal_receive_lsn() - '0/0',
    'lsn', CASE WHEN pg_is_in_recovery() THEN pg_last_wal_replay_lsn() ELSE pg_current_wal_flush_lsn() END - '0/0')
  FROM pg_stat_get_activity(NULL) WHERE pg_is_in_recovery())sql";

// For postgresql.conf.
std::string format_parameter_line(std::string_view name, const std::string& value) {
  return fmt::format("{} = '{}'\n", name,
                     boost::replace_all_copy(boost::replace_all_copy(value, "\\", "\\\\"), "'", "''"));
}

// The term keeps a standby from confirming the commits of a later term of the same primary.
std::string make_standby_name(const std::string& member_name, int64_t term) {
  return fmt::format("{}:{}", term, member_name).substr(0, kMaxNameLength);
}

}  // namespace

std::map<std::string, std::string> make_superuser_parameters(const Members& members, const NodeConfig& node) {
  auto parameters = catalog::make_connection_parameters(members.get_settings(), node);
  parameters.insert({{"user", "postgres"}, {"password", members.get_secrets().superuser_password}});
  return parameters;
}

Result<std::unique_ptr<catalog::Connection>> connect_as_superuser(const Members& members, const NodeConfig& node,
                                                                  double timeout_s) {
  auto parameters = make_superuser_parameters(members, node);
  parameters.insert({{"dbname", "postgres"}, {"replication", "database"}});
  return catalog::Connection::open(parameters, catalog::make_deadline_check(timeout_s));
}

std::string Postgresql::get_program(std::string_view name) const {
  return std::filesystem::path(members_.get_settings().postgresql_bin_directory) / name;
}

Status Postgresql::check_version() const {
  const std::string output = FTA_TRY(run_child({get_program("postgres"), "--version"}));
  if (output.starts_with("postgres (PostgreSQL) 15.")) return {};
  return make_error(ErrorCode::invalid_argument, "the catalog needs PostgreSQL 15, but {} is \"{}\"",
                    get_program("postgres"), boost::trim_copy(output));
}

Status Postgresql::prepare_directory() const {
  for (const char* name : {"etcd", "bin", "patroni.yml", "promote.curl", "pgpass"}) FTA_TRY(directory_.remove(name));
  // Only an operator removes the data directory, as for a restore. Nothing of that copy may then count in an election.
  if (!directory_.contains(kDataDirectory)) {
    if (directory_.contains(kFallbackDirectory)) {
      const std::string name = "postgresql.superseded-" + generate_random_id();
      spdlog::warn("{} was removed, so the fallback copy is not used; it is now {}", kDataDirectory, name);
      FTA_TRY(rename_file(directory_.get_path(kFallbackDirectory), directory_.get_path(name)));
    }
    FTA_TRY(end_change());
  }
  if (is_new()) FTA_TRY(forget_previous_copy());
  return directory_.write("peer.pgpass", fmt::format("*:*:*:postgres:{}\n", members_.get_secrets().superuser_password));
}

bool Postgresql::is_empty() const {
  return directory_.contains(kChangeMarker) ||
         (!directory_.contains(make_data_path("global/pg_control")) && !directory_.contains(make_data_path("base")));
}

bool Postgresql::needs_more_wal() const {
  if (is_empty()) return false;
  if (directory_.contains(make_data_path("backup_label")) ||
      read_control_value("Backup start location").value_or("0/0") != "0/0") {
    return true;
  }
  // The end of a base backup that began at the same checkpoint clears a rewound copy's backup location too early.
  return directory_.contains(kAbandonedPositionFile) &&
         parse_lsn(read_control_value("Minimum recovery ending location").value_or("0/0")) >
             find_wal_end(get_wal_path()).value_or(WalPosition()).lsn;
}

Result<std::string> Postgresql::get_system_id() {
  if (is_empty()) return system_id_;
  // Another disk can have been mounted. A damaged file does not replace the known identifier.
  system_id_ = read_file(get_data_path() + "/global/pg_control").and_then(parse_system_id).value_or(system_id_);
  if (system_id_.empty()) system_id_ = FTA_TRY(read_control_value("Database system identifier"));
  return system_id_;
}

Result<std::string> Postgresql::read_control_value(const std::string& label) const {
  const std::string output = FTA_TRY(run_child({get_program("pg_controldata"), directory_.get_path(kDataDirectory)}));
  const size_t position = output.find(label + ":");
  if (position == std::string::npos) return make_error(ErrorCode::internal, "pg_controldata printed no {}", label);
  const size_t start = position + label.size() + 1;
  return boost::trim_copy(output.substr(start, output.find('\n', start) - start));
}

Status Postgresql::initialize_data_directory() {
  spdlog::info("all members are empty: creating the database");
  const std::string staging_name = "postgresql.new";
  const std::string staging_path = directory_.get_path(staging_name);
  FTA_TRY(discard_data());
  FTA_TRY(directory_.remove(staging_name));
  FTA_TRY(run_child({get_program("initdb"), "--no-sync", "--data-checksums", "--encoding=UTF8", "--locale=C",
                     "--username=postgres", "--auth=reject", staging_path}));
  const auth::Secrets& secrets = members_.get_secrets();
  // Frozen rows do not depend on pg_xact, so the verifier can still connect after damage to it.
  FTA_TRY(
      run_child({get_program("postgres"), "--single", "-F", "-D", staging_path, "-c", "exit_on_error=on", "-c",
                 "log_min_error_statement=panic", "postgres"},
                fmt::format("ALTER ROLE postgres PASSWORD '{}'\nCREATE ROLE fta LOGIN PASSWORD '{}'\n"
                            "CREATE DATABASE fta OWNER fta STRATEGY file_copy\nVACUUM FREEZE pg_authid, pg_database\n",
                            secrets.superuser_password, secrets.catalog_password)));
  FTA_TRY(run_child({get_program("initdb"), "--sync-only", staging_path}));
  FTA_TRY(rename_file(staging_path, directory_.get_path(kDataDirectory)));
  return end_change();
}

Status Postgresql::discard_data() {
  FTA_TRY(begin_change());
  FTA_TRY(directory_.remove(kSharedWalDirectory));
  FTA_TRY(create_synced_directories(get_data_path()));  // It stays: see prepare_directory.
  std::error_code error;
  for (std::filesystem::directory_iterator entry(get_data_path(), error), end; entry != end; entry.increment(error)) {
    FTA_TRY(directory_.remove(make_data_path(entry->path().filename().native())));
  }
  return error ? make_error(ErrorCode::io_error, "list {}: {}", get_data_path(), error.message()) : Status();
}

Status Postgresql::begin_change() {
  system_id_.clear();
  is_copy_guarded_ = false;
  return directory_.write(kChangeMarker, "");
}

Status Postgresql::end_change() const {
  FTA_TRY(sync_directory(directory_.get_path(".")));
  FTA_TRY(directory_.remove(kChangeMarker));
  return sync_directory(directory_.get_path("."));
}

Status Postgresql::save_abandoned_position(const WalPosition& position) const {
  return directory_.write(kAbandonedPositionFile, format_json(position));
}

WalPosition Postgresql::read_abandoned_position() const {
  return read_file(directory_.get_path(kAbandonedPositionFile))
      .and_then(parse_json<WalPosition>)
      .value_or(WalPosition());
}

Status Postgresql::save_fallback_copy(const ProgramRunner& run_program) const {
  FTA_TRY(remove_fallback_copy());
  const std::string path = directory_.get_path(kIncompleteFallbackDirectory);
  Status status = run_program({FTA_TRY(find_program("cp")), "-a", "--reflink=auto", get_data_path() + "/.", path});
  if (status) status = run_program({get_program("initdb"), "--sync-only", path});
  if (!status) {
    FTA_TRY(remove_fallback_copy());  // It can have filled the disk.
    return status;
  }
  FTA_TRY(rename_file(path, directory_.get_path(kFallbackDirectory)));
  return sync_directory(directory_.get_path("."));
}

bool Postgresql::needs_fallback_copy() const {
  return directory_.contains(kFallbackDirectory) && (is_empty() || needs_more_wal());
}

Status Postgresql::restore_fallback_copy() {
  // Without a data directory the member is empty, so the marker can go first.
  FTA_TRY(discard_data());
  FTA_TRY(end_change());
  FTA_TRY(rename_file(directory_.get_path(kFallbackDirectory), get_data_path()));
  return sync_directory(directory_.get_path("."));
}

Status Postgresql::remove_fallback_copy() const {
  if (directory_.contains(kFallbackDirectory)) {
    FTA_TRY(rename_file(directory_.get_path(kFallbackDirectory), directory_.get_path(kIncompleteFallbackDirectory)));
    FTA_TRY(sync_directory(directory_.get_path(".")));
  }
  return directory_.remove(kIncompleteFallbackDirectory);
}

Status Postgresql::forget_previous_copy() const {
  FTA_TRY(remove_fallback_copy());
  if (!directory_.contains(kAbandonedPositionFile)) return {};
  FTA_TRY(directory_.remove(kAbandonedPositionFile));
  return sync_directory(directory_.get_path("."));  // Later commits exceed that position.
}

std::string Postgresql::make_peer_connection_string(const NodeConfig& peer, const std::string& application_name) const {
  auto parameters = catalog::make_connection_parameters(members_.get_settings(), peer);
  parameters.insert({{"user", "postgres"},
                     {"dbname", "postgres"},
                     {"passfile", directory_.get_path("peer.pgpass")},
                     {"application_name", application_name}});
  return catalog::format_connection_string(parameters);
}

std::vector<std::string> Postgresql::make_clone_command(const NodeConfig& source) const {
  return {get_program("pg_basebackup"),
          "--no-password",
          "--checkpoint=fast",
          "--no-manifest",
          "--pgdata",
          directory_.get_path(kDataDirectory),
          "--dbname",
          make_peer_connection_string(source, kUnconfirmingName) + kPrimaryOnly};
}

Status Postgresql::rewind_data(const NodeConfig& source, int64_t timeline, const WalPosition& fork,
                               const ProgramRunner& run_program) const {
  const std::string control_path = directory_.get_path(make_data_path("global/pg_control"));
  const std::string original = FTA_TRY(read_file(control_path));
  const std::string edited = FTA_TRY(set_checkpoint_timeline(original, static_cast<uint32_t>(timeline)));
  FTA_TRY(replace_file(control_path, edited));
  const std::string shared_wal_path = directory_.get_path(kSharedWalDirectory);
  FTA_TRY(directory_.remove(kSharedWalDirectory));
  FTA_TRY(create_synced_directories(shared_wal_path));
  FTA_TRY(link_segments_before(fork, get_wal_path(), shared_wal_path));
  FTA_TRY(run_program({get_program("pg_rewind"), "--target-pgdata", get_data_path(), "--source-server",
                       make_peer_connection_string(source, kUnconfirmingName) +
                           catalog::format_connection_string({{"options", make_wal_filter_options(fork)}})}));
  FTA_TRY(link_segments_before(fork, shared_wal_path, get_wal_path()));
  FTA_TRY(sync_directory(get_wal_path()));
  FTA_TRY(directory_.remove(kSharedWalDirectory));
  // pg_rewind replaces the file, unless it finds nothing to undo.
  return FTA_TRY(read_file(control_path)) == edited ? replace_file(control_path, original) : Status();
}

Status Postgresql::write_configuration() const {
  auto parameters = make_server_parameters(members_);
  for (const auto& [name, label] : kRecordedLimitLabels) {
    const int recorded_limit = std::atoi(FTA_TRY(read_control_value(label)).c_str());
    parameters[name] = std::to_string(std::max(std::atoi(parameters[name].c_str()), recorded_limit));
  }
  parameters.insert(
      {{"listen_addresses", node_.listen_address}, {"port", std::to_string(node_.port)}, {"cluster_name", "fta"}});
  std::string text;
  for (const auto& [name, value] : parameters) text += format_parameter_line(name, value);
  FTA_TRY(directory_.write(make_data_path("postgresql.conf"), fmt::format("{}include '../{}'\n", text, kRoleFile)));
  FTA_TRY(directory_.write(make_data_path("pg_hba.conf"),
                           fmt::format("{0} all all all scram-sha-256\n{0} replication postgres all scram-sha-256\n",
                                       members_.has_tls() ? "hostssl" : "host")));
  return directory_.write(make_data_path("standby.signal"), "");
}

// Every start writes the file again, so it needs no sync, which would delay a failover.
Status Postgresql::set_role_parameters(std::map<std::string, std::string> parameters) {
  // Commits wait only once the checkpointer has seen a non-empty value, so a standby has one that matches nothing.
  parameters.try_emplace("synchronous_standby_names", "\"(none)\"");
  standby_names_ = parameters.at("synchronous_standby_names");
  std::string text;
  for (const auto& [name, value] : parameters) text += format_parameter_line(name, value);
  if (text == role_configuration_) return {};
  const std::string path = directory_.get_path(kRoleFile);
  if (!(std::ofstream(path + ".new") << text << std::flush)) return make_system_error("write", path);
  FTA_TRY(rename_file(path + ".new", path));
  role_configuration_ = text;
  return pid_ == 0 ? Status() : signal_process(pid_, {get_own_tag()}, SIGHUP);
}

Status Postgresql::set_upstream(const NodeConfig& upstream, std::optional<int64_t> term) {
  const std::string name = term ? make_standby_name(node_.name, *term) : kUnconfirmingName;
  return set_role_parameters({{"primary_conninfo", make_peer_connection_string(upstream, name)},
                              {"primary_slot_name", term ? get_slot_name() : ""}});
}

Status Postgresql::set_standbys(const std::vector<std::string>& member_names, int64_t term) {
  std::vector<std::string> names;
  for (const std::string& name : member_names) {
    if (name != node_.name) names.push_back(fmt::format("\"{}\"", make_standby_name(name, term)));
  }
  const std::string value =
      names.empty() ? "" : fmt::format("ANY {} ({})", member_names.size() / 2, fmt::join(names, ", "));
  return set_role_parameters({{"synchronous_standby_names", value}});
}

Status Postgresql::drop_unused_slots(const std::vector<std::string>& member_names) {
  std::string slot_names;
  for (const std::string& name : member_names) {
    slot_names += fmt::format(", '{}'", catalog_member::get_slot_name({.name = name, .role = Role::catalog}));
  }
  FTA_TRY(execute_sql(fmt::format("SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots "
                                  "WHERE NOT active AND NOT starts_with(slot_name, '{}') AND slot_name NOT IN (''{})",
                                  kBackupSlotPrefix, slot_names),
                      catalog::make_deadline_check(kQueryTimeoutS)));
  return {};
}

Status Postgresql::signal_startup_process() const {
  if (last_state_.startup_pid == 0) return make_error(ErrorCode::internal, "PostgreSQL is not a standby");
  return signal_process(last_state_.startup_pid, {get_own_tag()}, SIGHUP);
}

Status Postgresql::unblock_replay() {
  FTA_TRY(execute_sql(R"sql(
    SELECT pg_terminate_backend(pid) FROM pg_stat_get_activity(NULL)
    WHERE backend_type = 'client backend' AND state <> 'idle'
          AND EXISTS (SELECT FROM pg_stat_get_activity(NULL) WHERE backend_type = 'startup'
                      AND (wait_event_type IN ('Lock', 'BufferPin') OR starts_with(wait_event, 'RecoveryConflict'))))sql",
                      catalog::make_deadline_check(kQueryTimeoutS)));
  return {};
}

Status Postgresql::request_promotion() {
  is_promoted_ = true;
  FTA_TRY(execute_sql("SELECT pg_promote(false)", catalog::make_deadline_check(kQueryTimeoutS)));
  return {};
}

Status Postgresql::start_server(const NodeConfig* upstream) {
  const std::string data_path = directory_.get_path(kDataDirectory);
  if (::chmod(data_path.c_str(), 0700) != 0) return make_system_error("chmod", data_path);
  // The slots of a former primary would keep its WAL for good.
  for (const char* name : {"postmaster.pid", "promote", "pg_replslot"})
    FTA_TRY(directory_.remove(make_data_path(name)));
  FTA_TRY(create_synced_directories(directory_.get_path(make_data_path("pg_replslot"))));
  FTA_TRY(remove_unreached_timelines(get_wal_path()));
  FTA_TRY(write_configuration());
  FTA_TRY(upstream == nullptr ? clear_upstream() : set_upstream(*upstream, {}));
  FTA_TRY(get_system_id());
  if (!page_guard_) page_guard_ = FTA_TRY(page_guard::PageGuard::create());
  if (!is_copy_guarded_) FTA_TRY(page_guard_->load_copy(data_path));
  is_copy_guarded_ = true;
  auto parameters = make_server_parameters(members_);
  parameters.try_emplace("hba_file", data_path + "/pg_hba.conf");
  pid_ = FTA_TRY(start_child(
      {get_program("postgres"), "-D", data_path, page_guard_->make_server_argument(parameters.at("hba_file"))},
      STDIN_FILENO, STDOUT_FILENO, log_descriptor_));
  return {};
}

bool Postgresql::is_started() const { return pid_ != 0 && is_child_running(pid_); }

Status Postgresql::kill_server() {
  connection_.reset();
  FTA_TRY(kill_processes({get_own_tag()}));
  pid_ = 0;
  is_promoted_ = false;
  return {};
}

void Postgresql::request_shutdown() const {
  if (is_started()) ::kill(pid_, SIGINT);
}

void Postgresql::shut_down() const {
  for (const int signal : {SIGINT, SIGQUIT}) {
    if (!is_started()) return;
    ::kill(pid_, signal);
    const double deadline_s = get_monotonic_s() + kShutdownTimeoutS;
    while (is_started() && get_monotonic_s() < deadline_s) sleep_for(0.01);
  }
}

Result<std::string> Postgresql::execute_sql(const std::string& sql, const catalog::AbandonCheck& should_abandon,
                                            int column_index) {
  if (!connection_) connection_ = FTA_TRY(connect_as_superuser(members_, node_));
  Result<std::string> value = connection_->execute_sql(sql, {}, should_abandon, column_index);
  if (!value) connection_.reset();
  return value;
}

Result<WalState> Postgresql::query_final_wal_state() {
  if (page_guard_) page_guard_->suspend_replication();
  return query_wal_state([] { return false; });
}

Result<WalState> Postgresql::query_wal_state(const catalog::AbandonCheck& should_abandon) {
  const catalog::AbandonCheck is_abandoned = [&, is_overdue = catalog::make_deadline_check(kQueryTimeoutS)] {
    return should_abandon() || is_overdue();
  };
  WalState state = FTA_TRY(execute_sql(kWalQuery, is_abandoned).and_then(parse_json<WalState>));
  state.timeline = std::stoll(FTA_TRY(execute_sql("IDENTIFY_SYSTEM", is_abandoned, 1)));
  return last_state_ = state;
}

}  // namespace fta::catalog_member
