#include "catalog_member/upstream.h"

#include <algorithm>

#include "catalog_member/postgresql.h"

namespace fta::catalog_member {

bool UpstreamHistory::contains_position(const WalPosition& position) const {
  return position.timeline == timeline || std::ranges::any_of(forks, [&](const WalPosition& fork) {
           return position.timeline == fork.timeline && position.lsn <= fork.lsn;
         });
}

Result<UpstreamHistory> read_upstream_history(catalog::Connection& connection, const std::string& system_id) {
  const catalog::AbandonCheck is_overdue = catalog::make_deadline_check(kQueryTimeoutS);
  const std::string upstream_id = FTA_TRY(connection.execute_sql("IDENTIFY_SYSTEM", {}, is_overdue));
  if (!system_id.empty() && upstream_id != system_id) {
    return make_error(ErrorCode::halted, "this copy has the system identifier {}, and the catalog has {}", system_id,
                      upstream_id);
  }
  UpstreamHistory history{std::stoll(FTA_TRY(connection.execute_sql("IDENTIFY_SYSTEM", {}, is_overdue, 1)))};
  if (history.timeline > 1) {
    history.forks = parse_timeline_history(
        FTA_TRY(connection.execute_sql(fmt::format("TIMELINE_HISTORY {}", history.timeline), {}, is_overdue, 1)));
  }
  return history;
}

Status take_replication_slot(catalog::Connection& connection, const std::string& slot_name) {
  constexpr const char* kSql = R"sql(
    SELECT pg_terminate_backend(active_pid, 1000) FROM pg_replication_slots WHERE slot_name = '{0}';
    SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE slot_name = '{0}' AND wal_status = 'lost';
    SELECT pg_create_physical_replication_slot('{0}', true)
    WHERE '{0}' NOT IN (SELECT slot_name FROM pg_replication_slots);
    SELECT coalesce(max(active_pid), 0) FROM pg_replication_slots WHERE slot_name = '{0}')sql";
  const std::string pid =
      FTA_TRY(connection.execute_sql(fmt::format(kSql, slot_name), {}, catalog::make_deadline_check(kQueryTimeoutS)));
  if (pid == "0") return {};
  return make_error(ErrorCode::unavailable, "the primary's WAL sender with pid {} does not release the slot {}", pid,
                    slot_name);
}

}  // namespace fta::catalog_member
