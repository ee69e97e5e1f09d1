#pragma once

#include <filesystem>
#include <optional>
#include <stop_token>

#include "bench/replay/report.h"
#include "bench/replay/trace.h"

namespace fta::bench {

struct ReplayOptions {
  std::filesystem::path directory;  // Must not hold a cluster. Keeps the stopped cluster's data and logs.
  // Instead, `directory` is that of the host with all libraries of an empty, running cluster. It keeps its settings and
  // keeps running, and only this host's nodes are killed and metered.
  bool uses_running_cluster = false;
  bool skips_reclaim = false;
  bool verifies_all = false;
  std::optional<double> stall_timeout_s;  // Empty: derived from the drive's timings and the largest file.
  double progress_interval_s = 10;
};

// Starts a cluster, preloads it, replays `trace`, drains, verifies, and stops the cluster, also after an error or a
// stop request. Returns an error only if there is nothing to report. Logs its progress.
Result<Report> replay_trace(const Trace& trace, const ReplayOptions& options, const std::stop_token& stop);

}  // namespace fta::bench
