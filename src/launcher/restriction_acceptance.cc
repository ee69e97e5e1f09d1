#include "launcher/restriction_acceptance.h"

#include "catalog/admin_operations.h"
#include "common/file.h"
#include "common/json.h"
#include "launcher/quarantine.h"
#include "node/restriction_records.h"

namespace fta::launcher {
namespace {

namespace fs = std::filesystem;

// The older catalog can lack the directory or the tape, so a refusal is only printed.
template <class Operation>
Status repeat_operation(catalog::Connection& connection, const Operation& operation) {
  const std::string sql = fmt::format("SELECT coalesce(fta.{}($1)->>'error_message', '')", Operation::kFunction);
  const std::string refusal = FTA_TRY(run_query(connection, sql, {format_json(operation).c_str()}));
  if (!refusal.empty()) fmt::print("  not possible: {}\n", refusal);
  return {};
}

Status apply_restrictions(catalog::Connection& connection, const node::Restrictions& restrictions, bool is_dry_run) {
  for (const auth::Revocation& revocation : restrictions.revocations) {
    fmt::print("keep the revocation of the {} {:?}\n", get_name(revocation.kind), revocation.name);
    if (is_dry_run) continue;
    FTA_TRY(run_query(connection, "SELECT fta.restore_revocation($1)", {format_json(revocation).c_str()}));
  }
  for (const std::string& path : restrictions.protected_paths) {
    fmt::print("keep {:?} protected\n", path);
    if (!is_dry_run) FTA_TRY(repeat_operation(connection, catalog::SetDirectoryProtected{path, true}));
  }
  for (const std::string& name : restrictions.disabled_tapes) {
    fmt::print("keep the tape {:?} disabled\n", name);
    if (!is_dry_run) FTA_TRY(repeat_operation(connection, catalog::SetTapesDisabled{{name}, true}));
  }
  return {};
}

}  // namespace

Status repeat_lost_restrictions(const fs::path& cluster_directory, catalog::Connection& connection, bool is_dry_run) {
  std::vector<fs::path> lost_paths;
  std::vector<node::RestrictionRecord> lost_records;
  for (const auto& [path, record] : node::read_restriction_records(cluster_directory)) {
    if (!record) {
      fmt::print("skip {}, which can record a revocation, a protection or a disabled tape: {}\n", path.string(),
                 record.error().message);
    } else if (FTA_TRY(run_query(connection, "SELECT fta.contains_position('', $1)",
                                 {format_json(record->position).c_str()})) != "t") {
      lost_paths.push_back(path);
      lost_records.push_back(*record);
    }
  }
  if (lost_records.empty()) return {};
  const node::Restrictions restrictions = node::merge_restriction_records(std::move(lost_records));
  FTA_TRY(apply_restrictions(connection, restrictions, is_dry_run));
  if (is_dry_run) return {};
  // They are now part of this catalog's history, and a later acceptance must repeat them only if it loses them again.
  const auto position = FTA_TRY(
      run_query(connection,
                "SELECT json_build_object('term_id', term_id, 'lsn', pg_current_wal_insert_lsn() - '0/0') FROM terms "
                "WHERE end_lsn IS NULL")
          .and_then(parse_json<catalog::CatalogPosition>));
  FTA_TRY(node::store_restriction_record(cluster_directory, generate_random_id(), {position, restrictions}));
  for (const fs::path& path : lost_paths) FTA_TRY(remove_file(path));
  return {};
}

}  // namespace fta::launcher
