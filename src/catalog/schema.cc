#include "catalog/schema.h"

#include "common/checksum.h"

namespace fta::catalog {
namespace {

constexpr std::string_view kMigrations[] = {
#include "migrations.inc"
};

constexpr const char* kFunctions[] = {
#include "functions.inc"
};

// Functions are code, not data: they live in the schema `fta`, which is replaced as a whole.
constexpr const char* kScript = R"(
DO $script$
DECLARE installed record;
BEGIN
  IF to_regclass('public.schema_version') IS NOT NULL THEN
    IF EXISTS (SELECT FROM public.schema_version WHERE {is_current}) THEN RETURN; END IF;
  END IF;
  PERFORM pg_advisory_xact_lock(0, 0);
  SET LOCAL search_path = public;
  CREATE TABLE IF NOT EXISTS schema_version AS SELECT 0 migration_count, 0::bigint functions_crc32c;
  IF EXISTS (SELECT FROM schema_version WHERE {is_current}) THEN RETURN; END IF;
  SELECT * INTO installed FROM schema_version;
  -- Otherwise all writes would queue behind the next statement until an index rebuild ends.
  PERFORM pg_cancel_backend(pid) FROM pg_stat_progress_create_index;
  -- They also queue behind its wait for a long reader, even after the client has left. The caller repeats the script.
  SET LOCAL lock_timeout = '1s';
  DROP SCHEMA IF EXISTS fta CASCADE;
  {migrations}
  CREATE SCHEMA fta;
  SET LOCAL search_path = fta, public;
  EXECUTE $functions${functions}$functions$;
  PERFORM initialize_cluster('{cluster_id}', {tape_copies});
  UPDATE schema_version SET migration_count = {migration_count}, functions_crc32c = {functions_crc32c};
END $script$)";

const std::string& get_functions() {
  static const std::string functions = fmt::format("{}", fmt::join(kFunctions, "\n"));
  return functions;
}

std::string format_is_current() {
  return fmt::format("migration_count > {0} OR (migration_count, functions_crc32c) = ({0}, {1})",
                     std::size(kMigrations), compute_crc32c(get_functions()));
}

}  // namespace

std::string make_schema_check() {
  return fmt::format("SELECT to_json({}) FROM public.schema_version", format_is_current());
}

Result<std::string> make_migration_script(const ClusterConfig& config) {
  if (config.cluster_id.find_first_not_of("0123456789abcdef") != std::string::npos) {
    return make_error(ErrorCode::invalid_argument, "cluster_id \"{}\" is not hexadecimal", config.cluster_id);
  }
  std::string migrations;
  int migration_count = 0;
  for (const std::string_view migration : kMigrations) {
    migrations += fmt::format("IF installed.migration_count < {} THEN EXECUTE $migration${}$migration$; END IF;\n",
                              ++migration_count, migration);
  }
  return fmt::format(kScript, fmt::arg("migrations", migrations), fmt::arg("functions", get_functions()),
                     fmt::arg("is_current", format_is_current()), fmt::arg("cluster_id", config.cluster_id),
                     fmt::arg("tape_copies", config.settings.tape_copies), fmt::arg("migration_count", migration_count),
                     fmt::arg("functions_crc32c", compute_crc32c(get_functions())));
}

}  // namespace fta::catalog
