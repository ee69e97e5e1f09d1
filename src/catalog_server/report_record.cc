#include "catalog_server/report_record.h"

#include <algorithm>

#include "common/api.h"

namespace fta::catalog_server {
namespace {

bool are_equal_except_idle_time(const Counters& first, const Counters& second) {
  static const std::string idle_key = std::string(kDriveSecondsPrefix) + get_name(catalog::DriveActivity::idle);
  return std::ranges::equal(first, second, [](const auto& left, const auto& right) {
    return left.first == right.first && (left.second == right.second || left.first == idle_key);
  });
}

}  // namespace

void ReportRecord::start_incarnation(StoredReport stored, double now_s) {
  Counters totals;
  add_counters(totals);
  latest_ = stored;
  for (const auto& [key, total] : totals) latest_.past_counters[key] = std::max(latest_.past_counters[key], total);
  record_checkpoint(std::move(stored), now_s);
}

void ReportRecord::set_report(catalog::NodeReport report) {
  latest_.report = std::move(report);
  checkpoint_delay_s_ = compute_checkpoint_delay_s();
}

void ReportRecord::record_checkpoint(StoredReport stored, double now_s) {
  if (stored.incarnation != latest_.incarnation) return;
  stored_ = std::move(stored);
  stored_at_s_ = now_s;
  checkpoint_delay_s_ = compute_checkpoint_delay_s();
}

void ReportRecord::add_counters(Counters& totals) const {
  for (const auto& [key, value] : latest_.past_counters) totals[key] += value;
  for (const auto& [key, value] : latest_.report.counters) totals[key] += value;
}

std::optional<double> ReportRecord::compute_checkpoint_delay_s() const {
  const catalog::NodeReport& latest = latest_.report;
  const catalog::NodeReport& stored = stored_.report;
  if (latest.alarms != stored.alarms || latest.backup != stored.backup ||
      latest.buffer.recall_limit_bytes != stored.buffer.recall_limit_bytes ||
      latest_.past_counters != stored_.past_counters) {
    return 0;
  }
  if (latest.buffer != stored.buffer || latest.repack_reserve_fraction != stored.repack_reserve_fraction ||
      !are_equal_except_idle_time(latest.counters, stored.counters)) {
    return kCheckpointIntervalS;
  }
  return latest.counters == stored.counters ? std::nullopt : std::optional(kIdleCheckpointIntervalS);
}

}  // namespace fta::catalog_server
