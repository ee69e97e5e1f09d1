// Finds the tape servers that can access a cartridge.
#pragma once

#include "node/context.h"

namespace fta::admin {

// Returns the live servers of the tape's library, at least one. Errors: not_found for an unknown tape, and unavailable.
Result<std::vector<catalog::NodeInfo>> list_library_servers(const node::NodeContext& context,
                                                            const std::string& tape_name);

}  // namespace fta::admin
