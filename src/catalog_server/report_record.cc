#include "catalog_server/report_record.h"

#include <algorithm>

#include "catalog/node_list.h"

namespace fta::catalog_server {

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
  if (!catalog::are_reports_equivalent(latest, stored)) return kCheckpointIntervalS;
  return latest.counters == stored.counters ? std::nullopt : std::optional(kIdleCheckpointIntervalS);
}

}  // namespace fta::catalog_server
