// A parallel loop.
#pragma once

#include <functional>

#include "common/result.h"

namespace fta {

// Calls `run` for each index below `count`, in ascending order of start, on up to `thread_count` threads including the
// caller's. Starts no call after one has failed, and returns the first error. `should_stop` is checked before an index
// is drawn, so the calls have no gap.
Status run_in_parallel(size_t count, int thread_count, const std::function<Status(size_t index)>& run,
                       const std::function<bool()>& should_stop = {});

}  // namespace fta
