// Ends a node that has stopped making progress, so that it can be restarted and its cause is on record.
#pragma once

#include <thread>

#include "common/config.h"

namespace fta::node {

inline constexpr int kStallExitStatus = 4;

// Logs the stacks of all threads and exits with kStallExitStatus once a ProgressWatch has seen no progress for
// stall_timeout_s more than two catalog calls can take: its own, and one whose lock it waits for.
std::jthread start_watchdog(const Settings& settings, std::string node_name);

}  // namespace fta::node
