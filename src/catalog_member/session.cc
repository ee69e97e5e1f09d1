#include "catalog_member/session.h"

#include "common/clock.h"

namespace fta::catalog_member {
namespace {

constexpr double kConnectTimeoutS = 5;
constexpr double kProgressTimeoutS = 5;
constexpr double kMinPollIntervalS = 0.0002;
constexpr double kMaxPollIntervalS = 0.05;

// Without sorts, ORDER BY selects an index. The connection check ends a query that the client has abandoned.
constexpr const char* kServerOptions =
    "-c search_path=pg_catalog -c synchronous_commit=local -c client_min_messages=warning -c lock_timeout=2s "
    "-c statement_timeout=0 -c client_connection_check_interval=1s -c max_parallel_workers_per_gather=0 -c jit=off "
    "-c enable_sort=off -c enable_incremental_sort=off -c enable_bitmapscan=off";

}  // namespace

Session::Session(ConnectionParameters parameters, std::stop_token stop)
    : parameters_(std::move(parameters)), stop_(std::move(stop)) {
  parameters_["options"] = kServerOptions;
  parameters_.emplace("application_name", "fta:verification");
}

Result<std::string> Session::query_text(const std::string& sql, double timeout_s) {
  bool is_abandoned = false;
  const auto make_abandon_check = [&](double duration_s) {
    return [&, is_overdue = catalog::make_deadline_check(duration_s)] {
      is_abandoned = stop_.stop_requested() || is_overdue();
      return is_abandoned;
    };
  };
  Result<std::string> text = [&]() -> Result<std::string> {
    if (!connection_)
      connection_ = FTA_TRY(catalog::Connection::open(parameters_, make_abandon_check(kConnectTimeoutS)));
    return connection_->execute_sql(sql, {}, make_abandon_check(timeout_s));
  }();
  last_error_.reset();
  if (!text) {
    // An internal error of the server, such as a failed cache lookup, comes from concurrent DDL or from damage.
    if (connection_ && connection_->get_sql_state() == "XX000") text.error().code = ErrorCode::corrupt;
    connection_.reset();
    if (is_abandoned) text.error().code = ErrorCode::timeout;
    last_error_ = text.error();
  }
  return text;
}

Result<bool> Session::is_standby() { return FTA_TRY(query_text("SELECT pg_is_in_recovery()")) == "t"; }

Status Session::catch_up_with(Session& source) {
  if (FTA_TRY(is_standby())) return wait_for_replay(source);
  if (FTA_TRY(source.is_standby())) return wait_for_commits(source);
  return make_error(ErrorCode::unavailable, "both members are primaries");
}

Status Session::wait_for_replay(Session& source) {
  // A primary sends only flushed WAL, and its pages are ahead of that. The commit of a message flushes the rest.
  const std::string lsn = FTA_TRY(source.query_text(R"(
    SELECT CASE WHEN pg_is_in_recovery() THEN pg_last_wal_replay_lsn()
                ELSE pg_logical_emit_message(true, 'fta', '') END)"));
  return wait_until_empty(fmt::format("SELECT lsn FROM pg_last_wal_replay_lsn() lsn WHERE lsn < '{}'", lsn),
                          fmt::format("replay has not reached {}", lsn));
}

// A commit is visible on a standby once it is replayed, but on the primary only once the quorum has confirmed it.
Status Session::wait_for_commits(Session& standby) {
  constexpr const char* kUnconfirmedSql = R"(
    SELECT ARRAY(
      SELECT id FROM pg_snapshot_xmax(pg_current_snapshot()) end_id, LATERAL (
        SELECT pg_snapshot_xip('{0}') UNION ALL
        SELECT generate_series(pg_snapshot_xmax('{0}')::text::bigint, end_id::text::bigint)::text::xid8) running(id)
      WHERE CASE WHEN id < end_id THEN pg_xact_status(id) = 'committed' END))";
  constexpr const char* kInvisibleSql =
      "SELECT id FROM unnest('{}'::xid8[]) id WHERE NOT pg_visible_in_snapshot(id, pg_current_snapshot())";
  const std::string snapshot = FTA_TRY(query_text("SELECT pg_current_snapshot()"));
  const std::string transaction_ids = FTA_TRY(standby.query_text(fmt::format(kUnconfirmedSql, snapshot)));
  return wait_until_empty(fmt::format(kInvisibleSql, transaction_ids), "a commit has not been confirmed");
}

// Polls `backlog_sql` for as long as its value keeps changing.
Status Session::wait_until_empty(const std::string& backlog_sql, std::string_view description) {
  std::string previous_backlog;
  double deadline_s = 0;
  for (double interval_s = kMinPollIntervalS;; interval_s = std::min(2 * interval_s, kMaxPollIntervalS)) {
    const std::string backlog = FTA_TRY(query_text(backlog_sql));
    if (backlog.empty()) return {};
    if (std::exchange(previous_backlog, backlog) != backlog) deadline_s = get_monotonic_s() + kProgressTimeoutS;
    if (get_monotonic_s() > deadline_s || !sleep_for(interval_s, stop_)) {
      return make_error(ErrorCode::timeout, "{} on {}:{}: it remains at {}", description, parameters_["host"],
                        parameters_["port"], backlog);
    }
  }
}

}  // namespace fta::catalog_member
