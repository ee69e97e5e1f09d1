#include "backup/primary_session.h"

#include <boost/algorithm/hex.hpp>

#include "catalog_member/postgresql.h"

namespace fta::backup {
namespace {

constexpr double kQueryTimeoutS = 5;

}  // namespace

PrimarySession::PrimarySession(const ClusterConfig& config, const NodeConfig& backup_node,
                               const catalog_member::Members& members, const PrimaryWatcher& watcher, Primary primary)
    : config_(config),
      backup_node_(backup_node),
      members_(members),
      watcher_(watcher),
      primary_(std::move(primary)),
      slot_name_(catalog_member::get_slot_name(backup_node)) {}

catalog::AbandonCheck PrimarySession::make_abandon_check() const {
  return [this, is_overdue = catalog::make_deadline_check(kQueryTimeoutS)] {
    return is_overdue() || watcher_.find_primary().value_or(primary_).term > primary_.term;
  };
}

Status PrimarySession::connect() {
  if (connection_ && connection_->is_reusable()) return {};
  auto parameters = catalog_member::make_superuser_parameters(members_, primary_.node);
  parameters["dbname"] = "postgres";
  auto connection = FTA_TRY(catalog::Connection::open(parameters, make_abandon_check()));
  const std::string start_time =
      FTA_TRY(connection->execute_sql("SELECT pg_postmaster_start_time()", {}, make_abandon_check()));
  if (server_start_time_.empty()) server_start_time_ = start_time;
  has_ended_ = start_time != server_start_time_;
  if (has_ended_) return make_error(ErrorCode::unavailable, "{} has restarted", primary_.node.name);
  connection_ = std::move(connection);
  return {};
}

Result<std::string> PrimarySession::run_query(const std::string& sql, const std::string& parameter) {
  FTA_TRY(connect());
  return connection_->execute_sql(sql, {parameter.c_str()}, make_abandon_check());
}

Result<std::string> PrimarySession::run_client_query(const std::string& sql,
                                                     const std::vector<const char*>& parameters) {
  if (!client_connection_ || !client_connection_->is_reusable()) {
    auto connection = FTA_TRY(
        catalog::Connection::open(catalog::make_client_parameters(config_, primary_.node), make_abandon_check()));
    FTA_TRY(read_positions());  // The server has not restarted, so the connection is to the same run.
    client_connection_ = std::move(connection);
  }
  return client_connection_->execute_sql(sql, parameters, make_abandon_check());
}

Status PrimarySession::record_base_backup(bool has_base) {
  FTA_TRY(run_client_query("SELECT fta.record_base_backup($1, $2)", {backup_node_.name.c_str(), has_base ? "t" : "f"}));
  FTA_TRY(read_positions());  // A shutdown ends the wait for the quorum.
  return {};
}

Status PrimarySession::release_former_nodes() {
  FTA_TRY(run_client_query("SELECT fta.release_former_backup_nodes($1)", {backup_node_.name.c_str()}));
  return {};
}

Result<int64_t> PrimarySession::read_peer_lsn() {
  return run_client_query("SELECT fta.get_peer_backup_lsn($1)", {backup_node_.name.c_str()})
      .and_then(parse_json<int64_t>);
}

Result<TimelineHistory> PrimarySession::read_history() {
  const std::string segment_name = FTA_TRY(run_query("SELECT pg_walfile_name($1)", "0/1"));
  const int64_t timeline = std::stoll(segment_name.substr(0, 8), nullptr, 16);
  if (timeline == 1) return TimelineHistory(timeline, "");
  return TimelineHistory(
      timeline, FTA_TRY(run_query("SELECT pg_read_file('pg_wal/' || $1)", TimelineHistory::format_name(timeline))));
}

Result<std::string> PrimarySession::read_segment_head(const Segment& segment) {
  return boost::algorithm::unhex(FTA_TRY(
      run_query("SELECT encode(pg_read_binary_file('pg_wal/' || $1, 0, 8192, true), 'hex')", segment.format_name())));
}

Result<std::string> PrimarySession::hash_segment_head(const Segment& segment, int64_t byte_count) {
  return run_query(fmt::format("SELECT encode(sha256(pg_read_binary_file('pg_wal/' || $1, 0, {})), 'hex')", byte_count),
                   segment.format_name());
}

Result<ServerPositions> PrimarySession::read_positions() {
  const std::string sql = R"sql(
    SELECT json_build_object(
      'flushed_lsn', pg_current_wal_flush_lsn() - '0/0',
      'own_lsn', (SELECT coalesce(max(flush_lsn) - '0/0', 0) FROM pg_stat_replication WHERE application_name = $1)))sql";
  return run_query(sql, slot_name_).and_then(parse_json<ServerPositions>);
}

Status PrimarySession::release_slot() {
  FTA_TRY(
      run_query("SELECT pg_terminate_backend(active_pid, 1000) FROM pg_get_replication_slots() WHERE slot_name = $1",
                slot_name_));
  return {};
}

Status PrimarySession::create_slot() {
  FTA_TRY(release_slot());
  // It reserves no WAL, so that its restart_lsn is never anything but a position that the node has flushed.
  FTA_TRY(
      run_query("SELECT pg_create_physical_replication_slot($1) "
                "WHERE $1::name NOT IN (SELECT slot_name FROM pg_get_replication_slots())",
                slot_name_));
  return {};
}

Status PrimarySession::drop_slot() {
  FTA_TRY(release_slot());
  FTA_TRY(run_query("SELECT pg_drop_replication_slot(slot_name) FROM pg_get_replication_slots() WHERE slot_name = $1",
                    slot_name_));
  return {};
}

}  // namespace fta::backup
