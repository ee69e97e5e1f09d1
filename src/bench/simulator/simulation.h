// A discrete-event simulation of a trace under the real scheduling policy. docs/scheduling.md lists what it leaves out.
#pragma once

#include "bench/replay/report.h"
#include "bench/replay/trace.h"
#include "scheduler/tuning.h"

namespace fta::simulator {

struct SimulationOptions {
  std::vector<std::string> settings;  // KEY=VALUE; they override the trace's header.
  std::vector<std::string> tunings;   // KEY=VALUE for scheduler::Tuning.
  double tick_cycles = 1.0 / 360;     // The leader's tick, in mount cycles.
  double transfer_slowdown = 1;       // Transfers take this many times their nominal time, as on a slow network.
  bool should_await_reclaim = false;  // Also for a reclaim_deadline_s over an hour.
  bool should_skip_reclaim = false;
};

// Deterministic, except for the count decision_p99_us. Errors: invalid_argument for a bad option or header.
Result<bench::Report> simulate_trace(const bench::Trace& trace, const SimulationOptions& options);

}  // namespace fta::simulator
