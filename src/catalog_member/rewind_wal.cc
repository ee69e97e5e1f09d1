#include "catalog_member/rewind_wal.h"

#include <unistd.h>

#include "catalog_member/postgresql.h"
#include "catalog_member/wal_files.h"

namespace fta::catalog_member {
namespace {

// The last 16 digits of a segment's name order the segments of all timelines. The commit must not wait for a quorum,
// which can need the member that is rewound.
constexpr const char* kInstallSql = R"sql(
  DO $$ BEGIN
    IF pg_is_in_recovery() OR to_regproc('pg_catalog.pg_ls_dir_unfiltered') IS NOT NULL THEN RETURN; END IF;
    SET LOCAL synchronous_commit = local;
    ALTER FUNCTION pg_catalog.pg_ls_dir(text, boolean, boolean) RENAME TO pg_ls_dir_unfiltered;
    CREATE FUNCTION pg_catalog.pg_ls_dir(text, boolean, boolean) RETURNS SETOF text LANGUAGE sql AS $body$
      SELECT name FROM pg_ls_dir_unfiltered($1, $2, $3) name, current_setting('fta.first_segment', true) first_name
      WHERE CASE WHEN $1 <> 'pg_wal' OR name !~ '^[0-9A-F]{24}$' OR first_name IS NULL OR pg_is_in_recovery() THEN true
                 ELSE right(name, 16) BETWEEN right(first_name, 16)
                                          AND right(pg_walfile_name(pg_current_wal_insert_lsn()), 16) END
    $body$;
  END $$)sql";

}  // namespace

Status install_wal_filter(catalog::Connection& source) {
  FTA_TRY(source.execute_sql(kInstallSql, {}, catalog::make_deadline_check(kQueryTimeoutS)));
  return {};
}

std::string make_wal_filter_options(const WalPosition& fork) {
  return "-c fta.first_segment=" + format_segment_name(fork.timeline, fork.lsn);
}

Status link_segments_before(const WalPosition& fork, const std::filesystem::path& from_directory,
                            const std::filesystem::path& to_directory) {
  for (const SegmentFile& file : list_segment_files(from_directory)) {
    if (file.segment.index >= fork.lsn / kSegmentBytes || file.segment.timeline > fork.timeline) continue;
    const std::filesystem::path path = to_directory / file.path.filename();
    if (::link(file.path.c_str(), path.c_str()) != 0 && errno != EEXIST)
      return make_system_error("link", path.native());
  }
  return {};
}

}  // namespace fta::catalog_member
