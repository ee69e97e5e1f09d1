// Tells `tape disable` whether a drive of any server of the library still holds a cartridge.
#pragma once

#include "node/context.h"

namespace fta::tape {

// Adds POST kCartridgeLockTarget. `library` must outlive the server.
void add_cartridge_lock_route(const node::NodeContext& context, const LibraryConfig& library);

}  // namespace fta::tape
