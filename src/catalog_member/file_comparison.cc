#include "catalog_member/file_comparison.h"

#include <algorithm>
#include <map>

namespace fta::catalog_member {
namespace {

constexpr int64_t kRangeBlockCount = 1024;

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

Result<int64_t> write_restartpoints(MemberPair& members) {
  FTA_TRY(members.query_texts("CHECKPOINT"));
  const auto lsns = FTA_TRY(members.query_texts("SELECT redo_lsn - '0/0' FROM pg_control_checkpoint()"));
  return std::min(std::stoll(lsns[0]), std::stoll(lsns[1]));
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

}  // namespace fta::catalog_member
