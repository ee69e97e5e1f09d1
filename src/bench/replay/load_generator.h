// Sends operations to the public HTTP API in an open loop, and has each answer checked.
#pragma once

#include <span>

#include "bench/replay/testbed.h"

namespace fta::bench {

struct LoadOutcome {
  WaitSamples samples;  // An operation that is unfinished at the end contributes its wait so far.
  double makespan_s = 0;
  int64_t archived_bytes = 0;
};

// Starts each of `operations` at its time, and returns when all have finished, or when none has made progress for
// stall_timeout_s; those are recorded as unfinished. A put finishes when its file is archived or deleted. Puts and
// deletes must be those of testbed.history.
Result<LoadOutcome> generate_load(const Testbed& testbed, std::span<const Operation> operations);

}  // namespace fta::bench
