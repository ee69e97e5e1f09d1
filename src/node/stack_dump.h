// Reads the stacks of this process's threads.
#pragma once

#include <sys/types.h>

#include <map>
#include <string>
#include <vector>

namespace fta::node {

// Returns the ids of all threads, grouped by their stack, which has one line for each frame. It interrupts each thread
// with SIGRTMIN, so call it only once, before the process exits.
std::map<std::string, std::vector<pid_t>> collect_stacks();

}  // namespace fta::node
