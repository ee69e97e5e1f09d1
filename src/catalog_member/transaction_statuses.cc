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

// The transactions that have ended, and whose statuses are still kept.
struct TransactionRange {
  int64_t start_id = 0;
  int64_t end_id = 0;
  FTA_FIELDS(TransactionRange, start_id, end_id)
};

constexpr const char* kEndedTransactionsSql = R"(
  SELECT end_id + age(horizon::xid) - (SELECT max(age(datfrozenxid)) FROM pg_database) AS start_id, end_id
  FROM pg_snapshot_xmin(pg_current_snapshot()) horizon, CAST(horizon::text AS bigint) end_id)";

// A file lags behind the server's buffers, so it only excludes transactions: a byte of 85 is four commits.
// Each wraparound skips three ids, of which pg_xact_commit_timestamp refuses the first.
constexpr const char* kLostCommitSql = R"(
  SELECT id
  FROM byteacat(coalesce(pg_read_binary_file('pg_xact/{name:04X}', 0, {file_bytes}, true), ''),
                decode(repeat('00', {file_bytes}), 'hex')) content,
       generate_series({start_id}::bigint / 4, ({end_id} - 1) / 4) byte_number,
       LATERAL (SELECT generate_series(greatest(4 * byte_number, {start_id}), least(4 * byte_number + 3, {end_id} - 1))
                WHERE get_byte(content, (byte_number % {file_bytes})::int) <> 85) candidates(id)
  WHERE CASE WHEN id % 4294967296 < 3 THEN false
             WHEN pg_xact_commit_timestamp(id::text::xid8::xid) IS NOT NULL
             THEN pg_xact_status(id::text::xid8) = 'aborted' END LIMIT 1)";

constexpr const char* kReadFilesSql = R"(
  WITH names AS (SELECT pg_ls_dir('pg_xact') AS name)
  SELECT count(pg_read_binary_file('pg_xact/' || name, 0, {}, true))
  FROM ((TABLE names ORDER BY name DESC LIMIT 2) UNION (TABLE names ORDER BY random() LIMIT 1)) chosen)";

constexpr int64_t kXactFileBytes = kXactSegmentPageCount * kXactPageBytes;
constexpr int64_t kXactFileTransactionCount = kXactSegmentPageCount * kXactPageTransactionCount;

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

Result<std::optional<int64_t>> find_lost_commit(Session& session) {
  for (auto [start_id, end_id] : FTA_TRY(session.query_rows<TransactionRange>(kEndedTransactionsSql))) {
    while (start_id < end_id) {
      const int64_t file_end_id = (start_id / kXactFileTransactionCount + 1) * kXactFileTransactionCount;
      Result<std::string> result = session.query_text(
          fmt::format(kLostCommitSql, fmt::arg("name", static_cast<uint32_t>(start_id) / kXactFileTransactionCount),
                      fmt::arg("file_bytes", kXactFileBytes), fmt::arg("start_id", start_id),
                      fmt::arg("end_id", std::min(end_id, file_end_id))));
      // A standby follows the setting of the server that wrote its WAL, such as initdb.
      if (!result && result.error().message.find("could not get commit timestamp data") != std::string::npos) break;
      const std::string lost_id = FTA_TRY(std::move(result));
      if (!lost_id.empty()) return std::stoll(lost_id);
      start_id = file_end_id;
    }
  }
  return std::nullopt;
}

Status read_xact_files(Session& session) {
  FTA_TRY(session.query_text(fmt::format(kReadFilesSql, kXactFileBytes)));
  return {};
}

}  // namespace fta::catalog_member
