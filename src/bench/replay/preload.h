#pragma once

#include "bench/replay/testbed.h"

namespace fta::bench {

// Writes the trace's preloaded files to blank tapes and records them in the catalog. The cluster must be idle.
Status preload_tapes(const Testbed& testbed, const Trace& trace);

}  // namespace fta::bench
