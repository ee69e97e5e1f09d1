#include "catalog_member/relations.h"

#include "page_guard/page_table.h"

namespace fta::catalog_member {
namespace {

constexpr const char* kLockedRelationsSql =
    "SELECT relation FROM pg_locks WHERE mode = 'AccessExclusiveLock' AND relation > 0 AND pg_is_in_recovery()";

// Not every type has a hash function, so the uncommon ones are hashed as text. A value that is larger than a page is
// not fetched, which bounds the work for a block range: its chunks are rows of a TOAST table.
constexpr const char* kRelationsSql = R"(
  WITH locked AS ({}), unreadable AS (
    TABLE locked UNION ALL SELECT indrelid FROM pg_index WHERE indexrelid IN (TABLE locked)
                 UNION ALL SELECT oid FROM pg_class WHERE reltoastrelid IN (TABLE locked)
  ), blocked AS (TABLE unreadable UNION ALL SELECT indexrelid FROM pg_index WHERE indrelid IN (TABLE unreadable))
  SELECT oid::bigint, format('%s.%I', relnamespace::regnamespace, relname) AS name,
         CASE relkind WHEN 'i' THEN 'index' WHEN 'S' THEN 'sequence' ELSE 'table' END AS kind,
         CASE WHEN oid IN (TABLE blocked) THEN 0 ELSE pg_relation_size(oid) / page_bytes END AS block_count,
         CASE WHEN oid IN (TABLE blocked) THEN pg_relation_filepath(oid) END AS locked_file_path,
         (SELECT string_agg(format(
                   CASE WHEN atttypid = ANY ('{{bool,int2,int4,int8,float8,oid,name,text,bytea,uuid}}'::regtype[])
                        THEN ', %I' ELSE ', CASE WHEN pg_column_size(%1$I) < %2$s THEN %1$I::text COLLATE "C" END' END,
                   attname, page_bytes), '')
          FROM pg_attribute WHERE attrelid = class.oid AND attnum > 0 AND NOT attisdropped) AS hashed_columns
  FROM pg_class class, CAST(current_setting('block_size') AS int) page_bytes
  WHERE relpersistence = 'p' AND {}
    AND (relkind IN ('r', 't', 'm', 'S') OR
         relkind = 'i' AND relam = (SELECT oid FROM pg_am WHERE amname = 'btree') AND
         oid IN (SELECT indexrelid FROM pg_index WHERE indisvalid)))";

constexpr const char* kTableItemsSql = R"(
  SELECT ctid AS tid, hash_record_extended(ROW(ctid, xmin {columns}), 0) AS hash
  FROM ONLY {name} WHERE ctid >= '({start},0)' AND ctid < '({end},0)')";

// A primary logs a value that is log_cnt steps ahead of its own.
constexpr const char* kSequenceItemsSql = R"(
  SELECT state.ctid AS tid, hash_numeric_extended(last_value + log_cnt::numeric * seqincrement, is_called::int) AS hash
  FROM {name} state, pg_sequence WHERE seqrelid = {oid} AND {start} = 0)";

// Hashes the bytes that replay reproduces exactly: pd_lower and pd_upper (offsets 12 to 15), the tuples, and the
// sibling links and level, which precede the page's last 4 bytes. For the metapage, its fields follow the 24 bytes of
// the header. The LSN, the line pointers and the flags depend on hints. A page that was allocated but never
// initialized exists only on the primary, so it is no item.
constexpr const char* kIndexPageHashSql = R"(
  hash_record_extended(ROW(block, substr(page, 13, 4),
    CASE WHEN block = 0 THEN substr(page, 25, 24)
         ELSE substr(page, pd_upper + 1, greatest(length(page) - 4 - pd_upper, 0)) END), 0))";

constexpr const char* kIndexItemsSql = R"(
  SELECT format('(%s,0)', block)::tid AS tid, {index_page_hash} AS hash
  FROM generate_series({start}, least({end}, coalesce(pg_relation_size({oid}), 0) /
                                             current_setting('block_size')::int) - 1) block,
       {pageinspect}.get_raw_page({oid}::regclass::text, block) page,
       LATERAL (SELECT get_byte(page, 14) + 256 * get_byte(page, 15)) header(pd_upper)
  WHERE pd_upper > 0)";

// Omits the hint bits and the command ids, which replay does not reproduce.
constexpr const char* kTablePageHashSql =
    "(SELECT bit_xor(hash_record_extended(ROW(lp, t_xmin, t_xmax, t_data), 0)) "
    "FROM {}.heap_page_items(page) WHERE lp_len > 0)";

// The value of kSequenceItemsSql. The row starts with last_value and log_cnt, as little-endian integers of 8 bytes.
constexpr const char* kSequencePageHashSql = R"(
  (SELECT hash_numeric_extended(sum(value::numeric * CASE start WHEN 0 THEN 1 ELSE seqincrement END),
                                max(get_byte(t_data, 16)))
   FROM {}.heap_page_items(page), pg_sequence, generate_series(0, 8, 8) start,
        LATERAL (SELECT bit_or(get_byte(t_data, start + index)::bigint << 8 * index)
                 FROM generate_series(0, 7) index) field(value)
   WHERE seqrelid = {}))";

constexpr const char* kFilePagesSql = R"(
  SELECT block, least(({pageinspect}.page_header(page)).lsn, '7FFFFFFF/0') - '0/0' AS lsn,
         coalesce(CASE WHEN pd_upper > 0 THEN {hash} END, 0) AS hash, get_byte(page, 10) & 4 > 0 AS is_all_visible
  FROM pg_read_binary_file('{path}', {offset}, {byte_count}, true) content,
       generate_series({start}::bigint, {start} + length(content) / {page_bytes} - 1) block,
       substr(content, (block - {start})::int * {page_bytes} + 1, {page_bytes}) page,
       LATERAL (SELECT get_byte(page, 14) + 256 * get_byte(page, 15)) header(pd_upper))";

constexpr const char* kInstallSql = R"(
  CREATE SCHEMA IF NOT EXISTS amcheck;
  CREATE EXTENSION IF NOT EXISTS amcheck SCHEMA amcheck;
  CREATE EXTENSION IF NOT EXISTS pageinspect SCHEMA amcheck;
  CREATE EXTENSION IF NOT EXISTS pg_visibility SCHEMA amcheck)";

const char* get_items_sql(RelationKind kind) {
  if (kind == RelationKind::table) return kTableItemsSql;
  return kind == RelationKind::index ? kIndexItemsSql : kSequenceItemsSql;
}

}  // namespace

Status install_extensions(const ConnectionParameters& primary, const std::stop_token& stop) {
  FTA_TRY(Session(primary, stop).query_text(kInstallSql));
  return {};
}

Result<ExtensionSchemas> find_extensions(Session& session) {
  return parse_json<ExtensionSchemas>(FTA_TRY(session.query_text(
      "SELECT coalesce(json_object_agg(extname, extnamespace::regnamespace), '{}') FROM pg_extension")));
}

Result<std::vector<Relation>> list_all_relations(Session& session, std::optional<int64_t> oid) {
  return session.query_rows<Relation>(
      fmt::format(kRelationsSql, kLockedRelationsSql, oid ? fmt::format("oid = {}", *oid) : "true"));
}

Result<std::vector<Relation>> list_relations(Session& session, std::optional<int64_t> oid) {
  std::vector<Relation> relations = FTA_TRY(list_all_relations(session, oid));
  std::erase_if(relations, [](const Relation& relation) { return !relation.locked_file_path.empty(); });
  return relations;
}

Result<bool> has_locked_relations(Session& session) {
  return !FTA_TRY(session.query_text(kLockedRelationsSql)).empty();
}

std::string make_item_query(const Relation& relation, BlockRange range, const ExtensionSchemas& extensions) {
  return fmt::format(fmt::runtime(get_items_sql(relation.kind)), fmt::arg("name", relation.name),
                     fmt::arg("oid", relation.oid), fmt::arg("columns", relation.hashed_columns),
                     fmt::arg("start", range.start), fmt::arg("end", range.end),
                     fmt::arg("pageinspect", extensions.pageinspect), fmt::arg("index_page_hash", kIndexPageHashSql));
}

std::string make_file_page_query(const Relation& relation, BlockRange range, const ExtensionSchemas& extensions) {
  using page_guard::kMaxFilePageCount;
  using page_guard::kPageBytes;
  const int64_t file_index = range.start / kMaxFilePageCount;
  const std::string path = relation.locked_file_path + (file_index == 0 ? "" : fmt::format(".{}", file_index));
  std::string hash = kIndexPageHashSql;
  if (relation.kind == RelationKind::table) hash = fmt::format(kTablePageHashSql, extensions.pageinspect);
  if (relation.kind == RelationKind::sequence)
    hash = fmt::format(kSequencePageHashSql, extensions.pageinspect, relation.oid);
  return fmt::format(kFilePagesSql, fmt::arg("pageinspect", extensions.pageinspect), fmt::arg("hash", hash),
                     fmt::arg("path", path), fmt::arg("offset", range.start % kMaxFilePageCount * kPageBytes),
                     fmt::arg("byte_count", (range.end - range.start) * kPageBytes), fmt::arg("start", range.start),
                     fmt::arg("page_bytes", kPageBytes));
}

std::string make_index_group_query(const std::vector<int64_t>& oids, int64_t block_count,
                                   const ExtensionSchemas& extensions) {
  return fmt::format(
      "SELECT hashint8extended(hash, index_oid::bigint) AS hash FROM unnest('{{{}}}'::oid[]) index_oid, LATERAL ({}) "
      "pages",
      fmt::join(oids, ","),
      fmt::format(kIndexItemsSql, fmt::arg("oid", "index_oid"), fmt::arg("start", 0), fmt::arg("end", block_count),
                  fmt::arg("pageinspect", extensions.pageinspect), fmt::arg("index_page_hash", kIndexPageHashSql)));
}

std::string make_digest_query(const std::string& item_query) {
  return fmt::format("SELECT concat(count(*), ' ', sum(hash)) FROM ({}) items", item_query);
}

}  // namespace fta::catalog_member
