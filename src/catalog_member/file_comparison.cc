#include "catalog_member/file_comparison.h"

#include <algorithm>
#include <map>

namespace fta::catalog_member {
namespace {

constexpr int64_t kRangeBlockCount = 1024;

// A page of the map has two bits for each of 32,672 blocks, after a header of 24 bytes. Clearing a bit changes only the
// LSN of the table's page, and setting it changes that of the map's. A page of zeros has no LSN: the table can have
// been truncated and extended after redo_lsn, which changes its file at once, and that of the map only later.
constexpr const char* kVisibilityFileSql = R"(
  SELECT coalesce(min(block) FILTER (
           WHERE CASE WHEN NOT is_all_visible AND lsn BETWEEN 1 AND {redo_lsn} THEN (
             SELECT get_byte(map, 24 + (block % 32672)::int / 4) >> (block % 4 * 2)::int & 1 = 1
                    AND ({pageinspect}.page_header(map)).lsn - '0/0' <= {redo_lsn}
             FROM maps WHERE number = block / 32672 AND length(map) = 8192) END), -1)
  FROM ({page_query}) pages HAVING count(*) > 0)";

constexpr const char* kVisibilityPagesSql = R"(
  WITH maps AS MATERIALIZED (
    SELECT number, pg_read_binary_file('{}_vm', number * 8192, 8192, true) AS map
    FROM generate_series({}::bigint / 32672, {} / 32672) number))";

// The defaults describe a page beyond the end of its file.
struct FilePage {
  int64_t block = 0;
  int64_t lsn = 0;
  int64_t hash = 0;
  FTA_FIELDS(FilePage, block, lsn, hash)
};

// Returns nothing if neither member has a page for `page_query`.
Result<std::optional<std::set<int64_t>>> find_differing_blocks(MemberPair& members, const std::string& page_query,
                                                               int64_t redo_lsn) {
  std::map<int64_t, std::array<FilePage, 2>> pages_by_block;
  const auto rows = FTA_TRY(members.query_rows<FilePage>(page_query));
  for (const size_t index : {0, 1}) {
    for (const FilePage& page : rows[index]) pages_by_block[page.block][index] = page;
  }
  if (pages_by_block.empty()) return std::nullopt;
  std::set<int64_t> blocks;
  for (const auto& [block, pages] : pages_by_block) {
    if (pages[0].hash != pages[1].hash && std::max(pages[0].lsn, pages[1].lsn) <= redo_lsn) blocks.insert(block);
  }
  return blocks;
}

}  // namespace

Result<int64_t> write_restartpoint(Session& session) {
  if (const auto result = session.query_text("CHECKPOINT"); !result) {
    return make_error(ErrorCode::unavailable, "{}", result.error().message);
  }
  return std::stoll(FTA_TRY(session.query_text("SELECT redo_lsn - '0/0' FROM pg_control_checkpoint()")));
}

Result<std::set<int64_t>> compare_relation_files(MemberPair& members, const Relation& relation, int64_t redo_lsn,
                                                 const ExtensionSchemas& extensions) {
  std::set<int64_t> blocks;
  for (int64_t start = 0;; start += kRangeBlockCount) {
    const std::string page_query = make_file_page_query(relation, {start, start + kRangeBlockCount}, extensions);
    const auto candidates = FTA_TRY(find_differing_blocks(members, page_query, redo_lsn));
    if (!candidates) return blocks;
    if (candidates->empty()) continue;
    FTA_TRY(members.synchronize_members());  // Only one of them may have replayed a truncation.
    const auto repeated = FTA_TRY(find_differing_blocks(members, page_query, redo_lsn));
    if (repeated) std::ranges::set_intersection(*candidates, *repeated, std::inserter(blocks, blocks.end()));
  }
}

Status check_visibility_file(Session& session, const Relation& table, int64_t redo_lsn,
                             const ExtensionSchemas& extensions) {
  for (int64_t start = 0;; start += kRangeBlockCount) {
    const BlockRange range{start, start + kRangeBlockCount};
    const std::string block = FTA_TRY(session.query_text(
        fmt::format(kVisibilityPagesSql, table.locked_file_path, range.start, range.end) +
        fmt::format(kVisibilityFileSql, fmt::arg("redo_lsn", redo_lsn), fmt::arg("pageinspect", extensions.pageinspect),
                    fmt::arg("page_query", make_file_page_query(table, range, extensions)))));
    if (block.empty()) return {};  // The range is beyond the end of the table.
    if (block != "-1")
      return make_error(ErrorCode::corrupt, "block {} is all-visible only in the visibility map", block);
  }
}

}  // namespace fta::catalog_member
