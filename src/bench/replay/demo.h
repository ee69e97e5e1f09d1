#pragma once

#include <stop_token>

#include "bench/replay/report.h"
#include "common/result.h"

namespace fta::bench {

// Replays a short mixed day on a cluster of the default shape, in a temporary directory. The directory is removed
// unless the run fails.
Result<Report> run_demo(const std::stop_token& stop);

}  // namespace fta::bench
