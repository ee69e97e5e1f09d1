#include "catalog_member/xact_scrubber.h"

#include <algorithm>
#include <set>

#include "catalog_member/transaction_statuses.h"
#include "common/checksum.h"
#include "common/file.h"

namespace fta::catalog_member {
namespace {

constexpr int64_t kSegmentTransactionCount = kXactSegmentPageCount * kXactPageTransactionCount;
constexpr int kCommittedStatus = 1;

// The last checkpoint has written the status of every transaction before this one, and no replay clears it again.
constexpr const char* kHorizonSql = R"(
  SELECT coalesce(nullif(oldest_active_xid::text, '0'), split_part(next_xid, ':', 2)) FROM pg_control_checkpoint())";

constexpr const char* kFirstCommitSql = R"(
  SELECT id FROM unnest('{{{}}}'::xid[]) id
  WHERE CASE WHEN current_setting('track_commit_timestamp')::boolean AND id <> '0'
             THEN pg_xact_commit_timestamp(id) IS NOT NULL END LIMIT 1)";

std::string get_segment_name(uint32_t transaction_id) {
  return fmt::format("{:04X}", transaction_id / kSegmentTransactionCount);
}

}  // namespace

Result<std::optional<int64_t>> XactScrubber::find_lost_commit(const std::stop_token& stop) {
  if (!session_) session_.emplace(member_, stop);
  const auto horizon_id = static_cast<uint32_t>(std::stoll(FTA_TRY(session_->query_text(kHorizonSql))));
  std::set<std::string> names{get_segment_name(horizon_id), get_segment_name(horizon_id - kSegmentTransactionCount)};
  std::vector<std::string> all_names;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory_, error), end; entry != end; entry.increment(error)) {
    all_names.push_back(entry->path().filename());
  }
  std::erase_if(all_names, [](const std::string& name) {
    return name.size() != 4 || name.find_first_not_of("0123456789ABCDEF") != name.npos;
  });
  std::ranges::sort(all_names);
  if (!all_names.empty()) names.insert(all_names[step_count_++ % all_names.size()]);
  for (const std::string& name : names) {
    if (const auto transaction_id = FTA_TRY(check_segment(name, horizon_id))) return transaction_id;
  }
  return std::nullopt;
}

Result<std::optional<int64_t>> XactScrubber::check_segment(const std::string& name, uint32_t horizon_id) {
  Result<std::string> file = read_file(directory_ / name);
  if (!file && file.error().code == ErrorCode::not_found) return std::nullopt;  // Vacuum removes old files.
  std::string content = FTA_TRY(std::move(file));
  content.resize(kXactSegmentPageCount * kXactPageBytes);
  for (int64_t index = 0; index < kXactSegmentPageCount; ++index) {
    const int64_t page_number = std::stoll(name, nullptr, 16) * kXactSegmentPageCount + index;
    const int64_t start_id = page_number * kXactPageTransactionCount;
    const std::string_view page = std::string_view(content).substr(index * kXactPageBytes, kXactPageBytes);
    const PageVersion version{compute_crc32c(page), std::clamp<int64_t>(static_cast<int32_t>(horizon_id - start_id), 0,
                                                                        kXactPageTransactionCount)};
    if (intact_versions_[page_number] == version) continue;
    std::vector<int64_t> uncommitted_ids;
    for (int64_t offset = 0; offset < version.ended_count; ++offset) {
      if ((page[offset / 4] >> offset % 4 * 2 & 3) != kCommittedStatus) uncommitted_ids.push_back(start_id + offset);
    }
    // This uses the connection that gave horizon_id, so the files have not been replaced since.
    const std::string lost_id =
        uncommitted_ids.empty()
            ? ""
            : FTA_TRY(session_->query_text(fmt::format(kFirstCommitSql, fmt::join(uncommitted_ids, ","))));
    if (!lost_id.empty()) return std::stoll(lost_id);
    intact_versions_[page_number] = version;
  }
  return std::nullopt;
}

}  // namespace fta::catalog_member
