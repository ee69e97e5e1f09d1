#include "cli/recall_reporter.h"

#include "cli/format.h"

namespace fta::cli {
namespace {

// The other waits last until a user or an operator acts, so they have no estimate.
bool is_advancing(const catalog::WaitReason& reason) {
  return reason.code == "queued" || reason.code == "reading" || reason.code == "tape_busy";
}

}  // namespace

void RecallReporter::report_wait(const std::map<std::string, std::string>& waiting_paths) {
  const double elapsed_s = get_monotonic_s() - reported_at_s_;
  if (waiting_paths.empty() || elapsed_s < interval_s_) return;
  reported_at_s_ += elapsed_s;
  interval_s_ = std::min(2 * interval_s_, kMaxIntervalS);
  // The polls report an outage, so a failed description is only omitted.
  if (const auto notice = describe_wait(waiting_paths, elapsed_s)) progress_.print_notice(*notice);
}

Result<std::string> RecallReporter::describe_wait(const std::map<std::string, std::string>& waiting_paths,
                                                  double elapsed_s) {
  const client::CallOptions one_attempt{.timeout_s = 0};
  int64_t file_count = 0;
  int64_t byte_count = 0;
  double remaining_s = 0;
  for (const auto& [request_id, path] : waiting_paths) {
    const auto rows = FTA_TRY(client_.call<catalog::ListStageRequests::Response>(
        catalog::kOwnRequestsTarget, catalog::ListStageRequests{.request_id = request_id}, one_attempt));
    for (const catalog::StageRequestRow& row : rows) {
      file_count += row.waiting_count;
      byte_count += row.waiting_bytes;
      remaining_s += row.drive_time_s.value_or(0);
    }
  }
  const int64_t recalled_bytes = std::exchange(reported_bytes_, byte_count) - byte_count;
  if (recalled_bytes > 0) remaining_s = elapsed_s * byte_count / recalled_bytes;

  std::string notice = fmt::format("waiting for {} ({})", format_count(file_count, "file"), format_bytes(byte_count));
  const std::string& path = waiting_paths.begin()->second;
  const auto reasons = FTA_TRY(
      client_.call<catalog::ExplainFile::Response>(catalog::kExplainTarget, catalog::ExplainFile{path}, one_attempt));
  for (const catalog::WaitReason& reason : reasons) {
    if (reason.job != "recall" && reason.job != "pin") continue;
    if (is_advancing(reason)) notice += fmt::format(", about {} left", format_duration(remaining_s));
    return fmt::format("{}; {}: {}", notice, path, reason.detail);
  }
  return notice;
}

}  // namespace fta::cli
