#include "cluster/table_lengths.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <deque>

#include "cluster/postgresql.h"
#include "common/clock.h"

namespace fta::cluster {
namespace {

constexpr double kSampleIntervalS = 2;
constexpr double kStatementTimeoutS = 30;
constexpr size_t kMaxSampleCount = 1000;

// Whole pages only: an extension that fails can leave part of a page, which no checkpoint syncs.
constexpr const char* kLengthsQuery = R"sql(
  SELECT coalesce(json_object_agg(directory || name, size / 8192 * 8192), '{}')
  FROM (SELECT 'base/' || oid || '/' directory FROM pg_database WHERE datname = current_database()) own,
       pg_ls_dir(directory) name, pg_stat_file(directory || name, true)
  WHERE size IS NOT NULL AND split_part(name, '.', 1) IN (
    SELECT relfilenode::text FROM pg_class WHERE relpersistence = 'p' AND 'vacuum_truncate=off' = ANY (reloptions)))sql";

struct Positions {
  std::optional<int64_t> lsn;  // A checkpoint that starts after it syncs the lengths that were read before it.
  int64_t redo_lsn = 0;        // The start of the last complete checkpoint.
  FTA_FIELDS(Positions, lsn, redo_lsn)
};

// While a backend holds an extension lock, it may not have requested the sync of its new page yet.
constexpr const char* kPositionsQuery = R"sql(
  SELECT json_build_object(
    'lsn', CASE WHEN EXISTS (SELECT FROM pg_locks WHERE locktype = 'extend') THEN NULL
                WHEN pg_is_in_recovery() THEN pg_last_wal_replay_lsn() ELSE pg_current_wal_insert_lsn() END - '0/0',
    'redo_lsn', (pg_control_checkpoint()).redo_lsn - '0/0'))sql";

// Returns when `stop` is requested or the connection fails. The samples end with the connection, and the server itself
// writes the manifest, so no length from before a rewind or a power loss is recorded after it.
Status record_table_lengths(const Members& members, const NodeConfig& node, const std::filesystem::path& data_directory,
                            const std::stop_token& stop) {
  const auto make_abandon_check = [&]() -> catalog::AbandonCheck {
    return [&, is_overdue = catalog::make_deadline_check(kStatementTimeoutS)] {
      return stop.stop_requested() || is_overdue();
    };
  };
  auto parameters = make_superuser_parameters(members, node);
  parameters["dbname"] = "fta";
  const auto connection = FTA_TRY(catalog::Connection::open(parameters, make_abandon_check()));
  const auto execute_sql = [&](const std::string& sql, const std::vector<const char*>& values = {}) {
    return connection->execute_sql(sql, values, make_abandon_check());
  };
  std::deque<std::pair<int64_t, TableLengths>> samples;  // By Positions::lsn. No checkpoint has synced them yet.
  do {
    const auto current = FTA_TRY(execute_sql(kLengthsQuery).and_then(parse_json<TableLengths>));
    const auto positions = FTA_TRY(execute_sql(kPositionsQuery).and_then(parse_json<Positions>));
    if (positions.lsn && samples.size() < kMaxSampleCount && (samples.empty() || samples.back().second != current)) {
      samples.emplace_back(*positions.lsn, current);
    }
    const TableLengths recorded = read_table_lengths(data_directory);
    TableLengths durable = recorded;
    for (; !samples.empty() && samples.front().first < positions.redo_lsn; samples.pop_front()) {
      durable = std::move(samples.front().second);
    }
    // A dropped or rewritten table must leave the manifest now, and not at the next checkpoint.
    std::erase_if(durable, [&](const auto& entry) { return !current.contains(entry.first); });
    if (durable == recorded) continue;
    FTA_TRY(execute_sql("SELECT set_config('fta.table_lengths', $1, false)", {format_json(durable).c_str()}));
    // COPY needs an absolute path. A backend runs in the data directory.
    FTA_TRY(execute_sql(
        fmt::format("COPY (SELECT current_setting('fta.table_lengths')) TO '/proc/self/cwd/{}'", kTableLengthsPath)));
    // COPY does not sync, and a power loss would empty the manifest just when it is needed.
    const std::filesystem::path path = data_directory / kTableLengthsPath;
    FTA_TRY(FTA_TRY(File::open(path, O_RDONLY)).sync());
    FTA_TRY(sync_directory(path.parent_path()));
  } while (sleep_for(kSampleIntervalS, stop));
  return {};
}

}  // namespace

TableLengths read_table_lengths(const std::filesystem::path& data_directory) {
  return read_file(data_directory / kTableLengthsPath).and_then(parse_json<TableLengths>).value_or(TableLengths());
}

std::jthread start_table_length_recorder(const Members& members, const NodeConfig& node,
                                         const MemberDirectory& directory) {
  return run_periodically(kSampleIntervalS, [&](const std::stop_token& stop) {
    const Status status = record_table_lengths(members, node, directory.get_path(Postgresql::kDataDirectory), stop);
    // The server is unavailable during each start, clone and rewind.
    if (!status && status.error().code != ErrorCode::unavailable)
      spdlog::error("cannot record the lengths of the tables: {}", status.error().message);
  });
}

}  // namespace fta::cluster
