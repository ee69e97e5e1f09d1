#include "catalog_member/transaction_statuses.h"

#include <algorithm>
#include <set>

namespace fta::catalog_member {
namespace {

struct Page {
  int64_t number = 0;
  int64_t hash = 0;
  FTA_FIELDS(Page, number, hash)
};

constexpr const char* kPagesSql = R"(
  SELECT ('x' || name)::bit(16)::int * {page_count} + page AS number,
         hash_record_extended(ROW(substr(content, page * {page_bytes} + 1, {page_bytes})), 0) AS hash
  FROM pg_ls_dir('pg_xact') name, pg_read_binary_file('pg_xact/' || name, 0, {page_count} * {page_bytes}, true) content,
       generate_series(0, length(content) / {page_bytes} - 1) page
  WHERE name ~ '^[0-9A-F]{{4}}$')";

// One character for each transaction: `c` if committed, `a` if aborted, and `-` if its status is no longer kept.
constexpr const char* kStatusesSql = R"(
  SELECT string_agg(coalesce(left(pg_xact_status(id::text::xid8), 1), '-'), '')
  FROM generate_series({}::bigint, {} - 1) id)";

// The files lag behind the servers' buffers, so they only select the pages whose statuses are worth a query.
Result<std::set<int64_t>> find_differing_pages(MemberPair& members) {
  const auto pages = FTA_TRY(members.query_rows<Page>(
      fmt::format(kPagesSql, fmt::arg("page_count", kXactSegmentPageCount), fmt::arg("page_bytes", kXactPageBytes))));
  std::map<int64_t, std::array<std::optional<int64_t>, 2>> hashes;
  for (const size_t index : {0, 1}) {
    for (const Page& page : pages[index]) hashes[page.number][index] = page.hash;
  }
  std::set<int64_t> page_numbers;
  for (const auto& [number, pair] : hashes) {
    if (pair[0] != pair[1]) page_numbers.insert(number);
  }
  return page_numbers;
}

}  // namespace

Result<std::optional<int64_t>> find_differing_transaction(MemberPair& members) {
  const auto horizons = FTA_TRY(members.query_texts("SELECT pg_snapshot_xmin(pg_current_snapshot())"));
  // Every transaction below it has ended on both members.
  const int64_t horizon_id = std::min(std::stoll(horizons[0]), std::stoll(horizons[1]));
  for (const int64_t page_number : FTA_TRY(find_differing_pages(members))) {
    // A page number gives the low 32 bits of an id.
    const int64_t start_id = horizon_id - static_cast<int32_t>(horizon_id - page_number * kXactPageTransactionCount);
    if (start_id < 0) continue;
    const auto [first, second] = FTA_TRY(members.query_texts(
        fmt::format(kStatusesSql, start_id, std::min(start_id + kXactPageTransactionCount, horizon_id))));
    // From the end, because the transactions that created the database have no commit timestamp.
    for (int64_t offset = std::min(std::ssize(first), std::ssize(second)) - 1; offset >= 0; --offset) {
      if (first[offset] != second[offset] && first[offset] != '-' && second[offset] != '-') return start_id + offset;
    }
  }
  return std::nullopt;
}

Result<std::optional<size_t>> find_wrong_status(MemberPair& members, int64_t transaction_id) {
  const auto is_consistent = FTA_TRY(members.query_texts(fmt::format(R"(
    SELECT (pg_xact_status(id) = 'committed') = (pg_xact_commit_timestamp(id::xid) IS NOT NULL)
    FROM CAST('{}' AS xid8) id, pg_control_checkpoint()
    WHERE oldest_commit_ts_xid <> '0' AND age(id::xid) <= age(oldest_commit_ts_xid))",
                                                                     transaction_id)));
  for (const size_t index : {0, 1}) {
    if (is_consistent[index] == "f" && is_consistent[1 - index] == "t") return index;
  }
  return std::nullopt;
}

}  // namespace fta::catalog_member
