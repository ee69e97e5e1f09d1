#pragma once

#include <mutex>
#include <thread>

#include "bench/replay/testbed.h"

namespace fta::bench {

// Samples the cluster's status on its own thread, logs progress lines, and measures how old a delete gets before its
// tape space is reclaimed. Thread-safe.
class StatusMonitor {
 public:
  StatusMonitor(const Testbed& testbed, double progress_interval_s);

  // Takes a sample now.
  Result<catalog::ClusterStatus> sample_status(const std::stop_token& stop);

  // An upper bound, as of the last sample: a delete counts as unreclaimed until the sample after the last that saw it.
  double get_reclaim_delay_max_s() const;

 private:
  void log_progress(const catalog::ClusterStatus& status);

  const Testbed& testbed_;
  mutable std::mutex mutex_;
  std::optional<double> oldest_delete_s_;
  double reclaim_delay_max_s_ = 0;
  double next_progress_s_ = 0;
  std::jthread thread_;
};

}  // namespace fta::bench
