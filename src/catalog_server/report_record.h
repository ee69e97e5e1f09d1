// One node's latest report, and when it needs a checkpoint in the catalog.
#pragma once

#include "catalog_server/membership_operations.h"

namespace fta::catalog_server {

// Not thread-safe. `now_s` is monotonic.
class ReportRecord {
 public:
  // A checkpoint follows a change within the first interval, or within the second if only idle time has been counted.
  // Alarms, backups and limits, which SQL functions act on and which rarely change, are stored at once.
  static constexpr double kCheckpointIntervalS = 2;
  static constexpr double kIdleCheckpointIntervalS = 120;

  // Continues from the checkpoint of a new incarnation, and keeps what the previous one counted after its own.
  void start_incarnation(StoredReport stored, double now_s);
  void set_report(catalog::NodeReport report);
  void record_checkpoint(StoredReport stored, double now_s);

  const StoredReport& get_latest() const { return latest_; }
  bool is_checkpoint_due(double now_s) const {
    return checkpoint_delay_s_ && now_s >= stored_at_s_ + *checkpoint_delay_s_;
  }

  // Adds the counters of all the node's incarnations to `totals`.
  void add_counters(Counters& totals) const;

 private:
  std::optional<double> compute_checkpoint_delay_s() const;

  StoredReport latest_;
  StoredReport stored_;
  double stored_at_s_ = 0;
  std::optional<double> checkpoint_delay_s_;  // Empty if the two reports are equal.
};

}  // namespace fta::catalog_server
