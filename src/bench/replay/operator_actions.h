// The trace operations that an operator or a failure performs.
#pragma once

#include "bench/replay/testbed.h"

namespace fta::bench {

// Leaves `count` drives up (or all, if there are fewer), spread evenly over the libraries and their servers.
Status set_drives_up(const Testbed& testbed, int count, const client::CallOptions& options);

// Kills the leader or primary of `role`, else its busiest running node. Returns the name, or "" if none is running.
Result<std::string> kill_busiest_node(const Testbed& testbed, Role role);

}  // namespace fta::bench
