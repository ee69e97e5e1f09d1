// The process-wide state of a catalog member's supervisor, which its children inherit. Call before other threads start.
#pragma once

#include <thread>

#include "catalog_member/member_directory.h"

namespace fta::catalog_member {

// Sets the working directory and the environment, and adopts the orphans among the descendants.
Status configure_member_process(const MemberDirectory& directory);

// Blocks SIGTERM and SIGINT. The returned thread requests `stop` when one is pending.
std::jthread watch_stop_signals(std::stop_source stop);

}  // namespace fta::catalog_member
