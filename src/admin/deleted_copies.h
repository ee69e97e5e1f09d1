// Lets an operator download the copy of a deleted file through any buffer node.
#pragma once

#include "node/context.h"

namespace fta::admin {

// Adds GET kDeletedCopyPrefix, which relays the answer of a tape server of the tape's library.
void add_deleted_copy_route(const node::NodeContext& context);

}  // namespace fta::admin
