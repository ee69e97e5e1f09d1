// check_member_structure: the checks that need no second member. Each query returns a description of damage, or no row.
#include <algorithm>

#include "catalog_member/file_comparison.h"
#include "catalog_member/pass.h"
#include "catalog_member/transaction_statuses.h"

namespace fta::catalog_member {
namespace {

constexpr int64_t kMaxComparedTableBytes = 64 << 20;  // See PassOptions::is_compared.
constexpr double kMinIndexCheckBytesPerS = 100e3;     // Of the table. It sets the timeout.
constexpr double kHeapCheckTimeoutS = 600;            // It reads all the TOAST values of its range.

constexpr const char* kHeapSql = R"(
  SELECT format('block %s, item %s: %s', blkno, offnum, msg)
  FROM (SELECT least({end}, pg_relation_size({oid}) / current_setting('block_size')::int) - 1) size(last_block),
       LATERAL (SELECT * FROM {schema}.verify_heapam({oid}, on_error_stop => true, check_toast => true,
                                                     startblock => {start}, endblock => last_block)
                WHERE last_block >= {start} OFFSET 0) reports)";

// A writer clears the two bits at different times, so a block is reported only if a second read agrees.
constexpr const char* kVisibilitySql = R"(
  SELECT format('block %s is all-visible only in the visibility map', block)
  FROM generate_series({start}, least({end}, pg_relation_size({oid}) / current_setting('block_size')::int) - 1) block,
       LATERAL (SELECT FROM {schema}.pg_visibility({oid}, block) WHERE all_visible AND NOT pd_all_visible) suspect
  WHERE (SELECT all_visible AND NOT pd_all_visible FROM {schema}.pg_visibility({oid}, block)))";

constexpr const char* kSequenceSql = "SELECT 'the sequence has no value' WHERE NOT EXISTS (SELECT FROM {})";

struct IndexDefinition {
  int64_t oid = 0;
  int64_t table_oid = 0;
  std::string table_name;
  int64_t table_bytes = 0;
  std::string keys;
  std::string predicate = "true";
  FTA_FIELDS(IndexDefinition, oid, table_oid, table_name, table_bytes, keys, predicate)
};

constexpr const char* kIndexDefinitionSql = R"(
  SELECT indrelid::bigint AS table_oid, indrelid::regclass AS table_name, pg_relation_size(indrelid) AS table_bytes,
         indexrelid::bigint AS oid, pg_get_expr(indpred, indrelid) AS predicate,
         (SELECT string_agg(pg_get_indexdef(indexrelid, number, false), ', ')
          FROM generate_series(1, indnkeyatts) number) AS keys
  FROM pg_index WHERE indexrelid = ANY ('{{{}}}'::oid[]) AND indisvalid)";

// amcheck finds missing entries, but not dangling ones. An index scan returns a row twice if a dangling entry points to
// its slot, and an index-only scan counts one that points into an all-visible page. FILTER keeps the scan of the table
// from using a partial index.
constexpr const char* kIndexScanSql = R"(
  SELECT format('the table has %s rows, an index scan returns %s%s, and an index-only scan %s', heap.row_count,
                scan.row_count, CASE WHEN heap.digest <> scan.digest THEN ' that differ' END, index_only.row_count)
  FROM (SELECT count(ctid) FILTER (WHERE {predicate}), sum(hashtid(ctid)) FILTER (WHERE {predicate})
        FROM ONLY {table}) heap(row_count, digest),
       (SELECT count(*), sum(hashtid(ctid))
        FROM (SELECT ctid FROM ONLY {table} WHERE {predicate} ORDER BY {keys}) entries) scan(row_count, digest),
       (SELECT count(*) FROM (SELECT FROM ONLY {table} WHERE {predicate} ORDER BY {keys}) entries) index_only(row_count)
  WHERE heap.row_count <> scan.row_count OR heap.digest <> scan.digest OR heap.row_count <> index_only.row_count)";

// Scans skip an entry that points into an all-zero page, and such pages are normal where a table was extended. So if
// there are any, this reads the entries of each leaf (flag 1, without 4 and 16 for deletion), except the high key of a
// page with a right sibling. A page is read again after its entry, because a writer can have filled it meanwhile.
constexpr const char* kZeroedPageSql = R"(
  WITH zero_pages AS (
    SELECT block FROM generate_series(0, pg_relation_size({table}) / current_setting('block_size')::int - 1) block
    WHERE ({schema}.page_header({schema}.get_raw_page({table}::regclass::text, block))).upper = 0
  ), leaves AS (
    SELECT page, substr(page, length(page) - 11, 4) <> '\x00000000' AS has_high_key
    FROM generate_series(1, pg_relation_size({index}) / current_setting('block_size')::int - 1) block,
         {schema}.get_raw_page({index}::regclass::text, block) page
    WHERE EXISTS (TABLE zero_pages) AND get_byte(page, length(page) - 4) & (1 + 4 + 16) = 1 OFFSET 0
  ), suspects AS MATERIALIZED (
    SELECT DISTINCT block
    FROM leaves, {schema}.bt_page_items(page), unnest(coalesce(tids, ARRAY[htid])) tid,
         CAST((tid::text::point)[0] AS bigint) block
    WHERE (itemoffset > 1 OR NOT has_high_key) AND block IN (TABLE zero_pages))
  SELECT format('an entry points into block %s of the table, which is all zeros', block) FROM suspects
  WHERE ({schema}.page_header({schema}.get_raw_page({table}::regclass::text, block))).upper = 0)";

Status run_check(Session& session, const std::string& sql, double timeout_s = Session::kQueryTimeoutS) {
  const std::string damage = FTA_TRY(session.query_text(sql, timeout_s));
  if (!damage.empty()) return make_error(ErrorCode::corrupt, "{}", damage);
  return {};
}

Status check_table(Session& session, const Relation& table, BlockRange range, const ExtensionSchemas& extensions) {
  if (extensions.amcheck.empty() || table.block_count == 0) {  // A missing file has no blocks, but fails a scan.
    FTA_TRY(session.query_text(make_digest_query(make_item_query(table, range, extensions))));
    return {};
  }
  for (const auto& [sql, schema] :
       {std::pair(kHeapSql, extensions.amcheck), {kVisibilitySql, extensions.pg_visibility}}) {
    if (schema.empty()) continue;
    FTA_TRY(run_check(session,
                      fmt::format(fmt::runtime(sql), fmt::arg("schema", schema), fmt::arg("oid", table.oid),
                                  fmt::arg("start", range.start), fmt::arg("end", range.end)),
                      kHeapCheckTimeoutS));
  }
  return {};
}

using IndexDefinitions = std::vector<IndexDefinition>;

Result<IndexDefinitions> list_index_definitions(Session& session, const std::vector<Relation>& relations) {
  std::vector<int64_t> oids;
  for (const Relation& relation : relations) {
    if (relation.kind == RelationKind::index) oids.push_back(relation.oid);
  }
  return session.query_rows<IndexDefinition>(fmt::format(kIndexDefinitionSql, fmt::join(oids, ",")));
}

Status check_index(Session& session, const Relation& index, const IndexDefinitions& definitions,
                   const ExtensionSchemas& extensions, bool is_compared) {
  const auto found = std::ranges::find(definitions, index.oid, &IndexDefinition::oid);
  if (found == definitions.end()) return {};  // It has been dropped or rebuilt.
  const IndexDefinition& definition = *found;
  const bool is_empty = definition.table_bytes == 0 && index.block_count == 1;  // It has only its metapage.
  if (is_compared && definition.table_bytes > kMaxComparedTableBytes) return {};
  const double timeout_s =
      Session::kQueryTimeoutS + static_cast<double>(definition.table_bytes) / kMinIndexCheckBytesPerS;
  if (!extensions.amcheck.empty()) {
    FTA_TRY(run_check(
        session,
        fmt::format("SELECT {}.bt_index_check({}, heapallindexed => {})", extensions.amcheck, index.oid, !is_empty),
        timeout_s));
    if (is_empty) return {};
  }
  if (!extensions.pageinspect.empty() && definition.table_bytes > 0) {
    FTA_TRY(run_check(session,
                      fmt::format(kZeroedPageSql, fmt::arg("schema", extensions.pageinspect),
                                  fmt::arg("table", definition.table_oid), fmt::arg("index", index.oid)),
                      timeout_s));
  }
  return run_check(session,
                   fmt::format(kIndexScanSql, fmt::arg("table", definition.table_name),
                               fmt::arg("predicate", definition.predicate), fmt::arg("keys", definition.keys)),
                   timeout_s);
}

// The comparison covers the other files of a locked table.
Status check_locked_visibility_maps(Session& session, const ExtensionSchemas& extensions) {
  if (extensions.pageinspect.empty() || !FTA_TRY(has_locked_relations(session))) return {};
  const int64_t redo_lsn = FTA_TRY(write_restartpoint(session));
  for (const Relation& relation : FTA_TRY(list_all_relations(session))) {
    if (relation.kind != RelationKind::table || relation.locked_file_path.empty()) continue;
    if (const Status status = check_visibility_file(session, relation, redo_lsn, extensions); !status) {
      return make_error(status.error().code, "{}: {}", relation.name, status.error().message);
    }
  }
  return {};
}

Status check_relations(const ConnectionParameters& member, const PassOptions& options, const std::stop_token& stop) {
  std::vector<Session> sessions;
  while (std::ssize(sessions) < options.thread_count) sessions.emplace_back(member, stop);
  ExtensionSchemas extensions;
  std::vector<Relation> relations;
  FTA_TRY(run_with_retries(stop, [&](bool) -> Status {
    if (const auto transaction_id = FTA_TRY(find_lost_commit(sessions.at(0)))) {
      return make_error(ErrorCode::corrupt, "pg_xact: its file lacks the commit of transaction {}", *transaction_id);
    }
    extensions = FTA_TRY(find_extensions(sessions.at(0)));
    relations = FTA_TRY(list_relations(sessions.at(0)));
    return check_locked_visibility_maps(sessions.at(0), extensions);
  }));
  // After a failure each index reads its own definition, so that the error names it.
  const Result<IndexDefinitions> definitions = list_index_definitions(sessions.at(0), relations);
  std::vector<Step> steps;
  for (const Relation& relation : relations) {
    if (relation.kind == RelationKind::table) {
      append_steps(relation, steps);
    } else {
      steps.push_back({.relation = &relation});
    }
  }
  // Damage to a table also fails the checks of its indexes, whose reports are less specific.
  std::ranges::stable_sort(steps, {}, [](const Step& step) { return step.relation->kind; });
  return run_steps(steps, options, stop, [&](size_t thread_index, const Step& step) {
    Session& session = sessions[thread_index];
    const auto check_relation = [&](const Relation& relation, bool is_retry) -> Status {
      if (relation.kind == RelationKind::table) return check_table(session, relation, step.range, extensions);
      if (relation.kind == RelationKind::index) {
        if (definitions && !is_retry)
          return check_index(session, relation, *definitions, extensions, options.is_compared);
        const IndexDefinitions current = FTA_TRY(list_index_definitions(session, {relation}));
        return check_index(session, relation, current, extensions, options.is_compared);
      }
      return run_check(session, fmt::format(kSequenceSql, relation.name));
    };
    Status status = run_with_retries(stop, [&](bool is_retry) -> Status {
      if (!is_retry) return check_relation(*step.relation, false);
      const auto current = FTA_TRY(list_relations(session, step.relation->oid));  // It can be altered or dropped.
      return current.empty() ? Status() : check_relation(current.front(), true);
    });
    if (!status) status.error().message = fmt::format("{}: {}", step.relation->name, status.error().message);
    return status;
  });
}

}  // namespace

Result<std::optional<std::string>> check_member_structure(const ConnectionParameters& member,
                                                          const PassOptions& options, const std::stop_token& stop) {
  const Status status = check_relations(member, options, stop);
  if (status) return std::nullopt;
  if (status.error().code == ErrorCode::corrupt) return status.error().message;
  return make_error(ErrorCode::unavailable, "{}", status.error().message);
}

}  // namespace fta::catalog_member
