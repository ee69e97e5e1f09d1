#include "catalog_member/system_table_freezer.h"

namespace fta::catalog_member {
namespace {

struct SystemTable {
  std::string name;
  int64_t change_count = 0;
  int64_t frozen_end_id = 0;  // The rows of all earlier transactions are frozen.
  int64_t current_id = 0;
  FTA_FIELDS(SystemTable, name, change_count, frozen_end_id, current_id)
};

// Every ANALYZE rewrites rows of pg_statistic, on which nothing but plans depends.
constexpr const char* kTablesSql = R"(
  SELECT relname AS name, current_id, current_id - age(relfrozenxid) AS frozen_end_id,
         pg_stat_get_tuples_inserted(oid) + pg_stat_get_tuples_updated(oid) + pg_stat_get_tuples_deleted(oid)
           AS change_count
  FROM pg_class, txid_snapshot_xmax(txid_current_snapshot()) current_id
  WHERE relnamespace = 'pg_catalog'::regnamespace AND relkind = 'r' AND relname <> 'pg_statistic')";

}  // namespace

Status SystemTableFreezer::freeze_changed_tables(const std::stop_token& stop) {
  if (!session_) session_.emplace(member_, stop);
  for (const SystemTable& table : FTA_TRY(session_->query_rows<SystemTable>(kTablesSql))) {
    LastChange& change = last_changes_[table.name];
    if (change.change_count != table.change_count) change = {table.change_count, table.current_id};
    // An old snapshot can keep a vacuum from freezing the change.
    if (table.frozen_end_id >= change.end_id) continue;
    // A truncation would take an exclusive lock.
    FTA_TRY(session_->query_text(fmt::format("VACUUM (FREEZE, TRUNCATE off) {}", table.name)));
  }
  return {};
}

void SystemTableFreezer::reset() {
  session_.reset();
  last_changes_.clear();
}

}  // namespace fta::catalog_member
