#include "catalog_member/postgresql.h"

#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <boost/algorithm/string.hpp>
#include <csignal>
#include <fstream>

#include "catalog/connection.h"
#include "catalog_member/server_log.h"
#include "catalog_member/wal_directory.h"
#include "common/clock.h"
#include "common/process.h"

namespace fta::catalog_member {
namespace {

constexpr double kOpenTimeoutS = 5;
constexpr double kShutdownTimeoutS = 5;
constexpr int kToolConnectionCount = 64;

// A standby refuses a lower limit than the one under which its WAL was written. The labels are pg_controldata's.
constexpr std::pair<const char*, const char*> kRecordedLimitLabels[] = {
    {"max_connections", "max_connections setting"},
    {"max_locks_per_transaction", "max_locks_per_xact setting"},
    {"max_prepared_transactions", "max_prepared_xacts setting"},
    {"max_wal_senders", "max_wal_senders setting"},
    {"max_worker_processes", "max_worker_processes setting"}};

struct WalQueryRow : WalState {
  std::string upstream_parameters;
  FTA_FIELDS(WalQueryRow, is_primary, lsn, received_lsn, is_replay_idle, upstream_parameters)
};

// The position is read last, so that it is final if the other values say so.
constexpr const char* kWalQuery = R"sql(
  SELECT json_build_object(
    'is_primary', NOT pg_is_in_recovery(),
    'upstream_parameters',
      concat(current_setting('primary_conninfo'), ' ', (SELECT conninfo FROM pg_stat_wal_receiver), ' '),
    'is_replay_idle', EXISTS (SELECT FROM pg_stat_activity WHERE backend_type = 'startup'
                              AND wait_event IN ('RecoveryRetrieveRetryInterval', 'RecoveryWalStream')),
    'received_lsn', greatest(pg_last_wal_receive_lsn(), pg_last_wal_replay_lsn()) - '0/0',
    'lsn', CASE WHEN pg_is_in_recovery() THEN pg_last_wal_replay_lsn() ELSE pg_current_wal_flush_lsn() END - '0/0'))sql";

std::string format_megabytes(int64_t byte_count) { return fmt::format("{}MB", byte_count >> 20); }

// For postgresql.conf.
std::string format_parameter_line(std::string_view name, const std::string& value) {
  return fmt::format("{} = '{}'\n", name,
                     boost::replace_all_copy(boost::replace_all_copy(value, "\\", "\\\\"), "'", "''"));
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

Result<WalState> query_wal_state(const Members& members, const NodeConfig& node, double timeout_s) {
  const catalog::AbandonCheck is_overdue = catalog::make_deadline_check(timeout_s);
  const auto connection = FTA_TRY(connect_as_superuser(members, node, timeout_s));
  WalQueryRow row = FTA_TRY(connection->execute_sql(kWalQuery, {}, is_overdue).and_then(parse_json<WalQueryRow>));
  row.timeline = std::stoll(FTA_TRY(connection->execute_sql("IDENTIFY_SYSTEM", {}, is_overdue, 1)));
  for (const NodeConfig& member : members.get_nodes()) {
    if (boost::contains(row.upstream_parameters, fmt::format("host={} port={} ", member.host, member.port))) {
      row.upstreams.push_back(member.name);
    }
  }
  return row;
}

std::map<std::string, std::string> make_server_parameters(const Members& members) {
  const Settings& settings = members.get_settings();
  const int64_t process_count = settings.buffer_nodes + settings.tape_servers + settings.schedulers;
  // Each process also has control connections, and leaves backends behind when it abandons a call.
  const int64_t connection_count = process_count * (settings.catalog_connections + 4);
  std::map<std::string, std::string> parameters = {
      {"max_connections", std::to_string(connection_count + kToolConnectionCount)},
      {"shared_buffers", format_megabytes(settings.catalog_shared_buffers_bytes)},
      {"max_wal_size", format_megabytes(settings.catalog_max_wal_bytes)},
      {"wal_keep_size", format_megabytes(settings.catalog_max_wal_bytes / 2)},
      {"max_slot_wal_keep_size", format_megabytes(settings.catalog_max_wal_bytes * 4)},
      // While nothing commits, abandoned backends use up all other connections.
      {"superuser_reserved_connections", "16"},
      {"max_wal_senders", "24"},
      {"max_worker_processes", "8"},
      {"wal_level", "replica"},
      {"wal_log_hints", "on"},
      {"wal_compression", "lz4"},
      {"wal_retrieve_retry_interval", "200ms"},
      {"wal_sender_timeout", "15s"},
      {"wal_receiver_timeout", "15s"},
      {"deadlock_timeout", "100ms"},
      // After a vacuum or an ANALYZE, every backend plans its statements on that table again (journal/scale-out.md).
      {"autovacuum_naptime", fmt::format("{}s", std::clamp<int64_t>(process_count / 8, 2, 60))},
      {"autovacuum_max_workers", "12"},
      // Vacuum does not wait for the standby, so commits queue behind its WAL. This is 80 MB/s of dirtied pages.
      {"autovacuum_vacuum_cost_limit", "400"},
      {"max_locks_per_transaction", "256"},  // A batch of uploads takes two advisory locks for each.
      {"work_mem", "16MB"},
      {"random_page_cost", "1.1"},
      {"jit", "off"},
      {"tcp_keepalives_idle", "5"},
      {"tcp_keepalives_interval", "2"},
      {"tcp_keepalives_count", "3"},
      {"tcp_user_timeout", "11000"},
      {"log_line_prefix", kLogLinePrefix},
      {"track_commit_timestamp", "on"},  // A second record of each commit, beside pg_xact; see abort_uploads.
      {"log_checkpoints", "off"},
      {"log_parameter_max_length", "0"},
      {"unix_socket_directories", ""},
      {"ssl", members.has_tls() ? "on" : "off"},
      {"ssl_cert_file", "../certificate.pem"},
      {"ssl_key_file", "../key.pem"}};
  for (const std::string& assignment : settings.catalog_parameters) {
    const size_t separator = assignment.find('=');
    parameters[boost::trim_copy(assignment.substr(0, separator))] = boost::trim_copy(assignment.substr(separator + 1));
  }
  return parameters;
}

std::string Postgresql::get_program(std::string_view name) const {
  return std::filesystem::path(members_.get_settings().postgresql_bin_directory) / name;
}

bool Postgresql::is_empty() const {
  return !directory_.contains(make_data_path("global/pg_control")) &&
         (directory_.contains(kChangeMarker) || !directory_.contains(make_data_path("base")));
}

Status Postgresql::check_version() const {
  const std::string output = FTA_TRY(run_child({get_program("postgres"), "--version"}));
  if (output.starts_with("postgres (PostgreSQL) 15.")) return {};
  return make_error(ErrorCode::invalid_argument, "the catalog needs PostgreSQL 15, but {} is \"{}\"",
                    get_program("postgres"), boost::trim_copy(output));
}

Status Postgresql::initialize_data_directory() const {
  spdlog::info("all members are empty: creating the database");
  const std::string staging_name = "postgresql.new";
  const std::string staging_path = directory_.get_path(staging_name);
  FTA_TRY(discard_data());
  FTA_TRY(directory_.remove(staging_name));
  FTA_TRY(run_child({get_program("initdb"), "--no-sync", "--data-checksums", "--encoding=UTF8", "--locale=C",
                     "--username=postgres", "--auth=reject", staging_path}));
  const auth::Secrets& secrets = members_.get_secrets();
  FTA_TRY(run_child({get_program("postgres"), "--single", "-F", "-D", staging_path, "-c", "exit_on_error=on", "-c",
                     "log_min_error_statement=panic", "postgres"},
                    fmt::format("ALTER ROLE postgres PASSWORD '{}'\nCREATE ROLE fta LOGIN PASSWORD '{}'\n"
                                "CREATE DATABASE fta OWNER fta STRATEGY file_copy\n",
                                secrets.superuser_password, secrets.catalog_password)));
  FTA_TRY(run_child({get_program("initdb"), "--sync-only", staging_path}));
  FTA_TRY(rename_file(staging_path, directory_.get_path(kDataDirectory)));
  return sync_directory(directory_.get_path("."));
}

Status Postgresql::create_replication_slots() const {
  const auto connection = FTA_TRY(connect_as_superuser(members_, node_));
  for (const NodeConfig& member : members_.get_nodes()) {
    if (member.name == node_.name) continue;
    FTA_TRY(connection->execute_sql(fmt::format("SELECT pg_create_physical_replication_slot('{0}', true) "
                                                "WHERE '{0}' NOT IN (SELECT slot_name FROM pg_replication_slots)",
                                                get_slot_name(member)),
                                    {}, catalog::make_deadline_check(kQueryTimeoutS)));
  }
  return {};
}

Status Postgresql::receive_wal(const NodeConfig& peer, const WalPosition& target) const {
  FTA_TRY(
      directory_.write("peer.pgpass", fmt::format("*:*:*:postgres:{}\n", members_.get_secrets().superuser_password)));
  auto parameters = catalog::make_connection_parameters(members_.get_settings(), peer);
  parameters.insert({{"user", "postgres"}, {"passfile", directory_.get_path("peer.pgpass")}});
  // Patroni and start() both rewrite this file before the server next follows anyone.
  const std::string name = make_data_path("postgresql.conf");
  FTA_TRY(directory_.write(
      name, FTA_TRY(read_file(directory_.get_path(name))) + "\nprimary_slot_name = ''\n" +
                format_parameter_line("primary_conninfo", catalog::format_connection_string(parameters))));
  FTA_TRY(FTA_TRY(connect_as_superuser(members_, node_))
              ->execute_sql("SELECT pg_reload_conf()", {}, catalog::make_deadline_check(kQueryTimeoutS)));
  const catalog::AbandonCheck is_overdue = catalog::make_deadline_check(kQueryTimeoutS);
  while (true) {
    const WalState state = FTA_TRY(query_wal_state(members_, node_));
    if (state.timeline == target.timeline && state.received_lsn >= target.lsn) return {};
    if (is_overdue()) return make_error(ErrorCode::timeout, "the WAL has not arrived in {} s", kQueryTimeoutS);
    sleep_for(0.02);
  }
}

Status Postgresql::discard_data() const {
  FTA_TRY(directory_.write(kChangeMarker, ""));
  FTA_TRY(directory_.remove(kDataDirectory));
  FTA_TRY(directory_.remove(kChangeMarker));
  return sync_directory(directory_.get_path("."));
}

Result<std::string> Postgresql::read_control_value(const std::string& label) const {
  const std::string output = FTA_TRY(run_child({get_program("pg_controldata"), directory_.get_path(kDataDirectory)}));
  const size_t position = output.find(label + ":");
  if (position == std::string::npos) return make_error(ErrorCode::internal, "pg_controldata printed no {}", label);
  const size_t start = position + label.size() + 1;
  return boost::trim_copy(output.substr(start, output.find('\n', start) - start));
}

bool Postgresql::needs_more_wal() const {
  return !is_empty() && (directory_.contains(kChangeMarker) || directory_.contains(make_data_path("backup_label")) ||
                         read_control_value("Backup start location").value_or("0/0") != "0/0");
}

Status Postgresql::write_standby_configuration() const {
  auto parameters = make_server_parameters(members_);
  for (const auto& [name, label] : kRecordedLimitLabels) {
    const int recorded_limit = std::atoi(FTA_TRY(read_control_value(label)).c_str());
    parameters[name] = std::to_string(std::max(std::atoi(parameters[name].c_str()), recorded_limit));
  }
  parameters.insert(
      {{"listen_addresses", node_.listen_address}, {"port", std::to_string(node_.port)}, {"cluster_name", "fta"}});
  // Patroni's postgresql.conf includes the base file too. It drops synchronous_standby_names on a former primary, and
  // sets it again just before a promotion, but no commit waits until the checkpointer has read that change.
  FTA_TRY(directory_.write(make_data_path("postgresql.base.conf"),
                           members_.get_nodes().size() > 1 ? "synchronous_standby_names = '*'\n" : ""));
  std::string text = "include 'postgresql.base.conf'\n";
  for (const auto& [name, value] : parameters) text += format_parameter_line(name, value);
  FTA_TRY(directory_.write(make_data_path("postgresql.conf"), text));
  FTA_TRY(directory_.write(make_data_path("pg_hba.conf"),
                           fmt::format("{0} all all all scram-sha-256\n{0} replication postgres all scram-sha-256\n",
                                       members_.has_tls() ? "hostssl" : "host")));
  return directory_.write(make_data_path("standby.signal"), "");
}

std::optional<WalPosition> Postgresql::find_wal_end() const {
  const auto position = catalog_member::find_wal_end(directory_.get_path(make_data_path("pg_wal")));
  return position ? std::optional(*position) : std::nullopt;
}

Status Postgresql::start(int log_descriptor) {
  pid_ = 0;
  if (is_empty() || directory_.contains(kChangeMarker)) return discard_data();
  const std::string data_path = directory_.get_path(kDataDirectory);
  if (::chmod(data_path.c_str(), 0700) != 0) return make_system_error("chmod", data_path);
  FTA_TRY(directory_.remove(make_data_path("postmaster.pid")));
  FTA_TRY(remove_unreached_timelines(directory_.get_path(make_data_path("pg_wal"))));
  FTA_TRY(write_standby_configuration());
  pid_ = FTA_TRY(start_child({get_program("postgres"), "-D", data_path}, STDIN_FILENO, STDOUT_FILENO, log_descriptor));
  return {};
}

Status Postgresql::wait_for_recovery(const std::stop_token& stop_token,
                                     const std::function<Status()>& check_progress) const {
  double deadline_s = get_monotonic_s() + kOpenTimeoutS;
  while (pid_ != 0 && !query_wal_state(members_, node_)) {
    if (!is_child_running(pid_)) return make_error(ErrorCode::corrupt, "PostgreSQL has exited during recovery");
    if (!sleep_for(0.05, stop_token)) return make_error(ErrorCode::cancelled, "stopping");
    if (get_monotonic_s() < deadline_s) continue;
    if (FTA_TRY(read_control_value("Database cluster state")) == "in archive recovery") {
      stop();
      break;
    }
    FTA_TRY(check_progress());
    deadline_s = get_monotonic_s() + 1;
  }
  return {};
}

void Postgresql::stop() const {
  pid_t pid = 0;
  std::ifstream(directory_.get_path(make_data_path("postmaster.pid"))) >> pid;
  // The supervisor is a subreaper, so a postmaster that Patroni started is its child too.
  for (const int signal : {SIGINT, SIGQUIT}) {
    if (pid <= 0 || !is_child_running(pid)) return;
    ::kill(pid, signal);
    const double deadline_s = get_monotonic_s() + kShutdownTimeoutS;
    while (is_child_running(pid) && get_monotonic_s() < deadline_s) sleep_for(0.01);
  }
}

}  // namespace fta::catalog_member
