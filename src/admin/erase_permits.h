// Lets `tape disable` succeed only once no drive can erase the tape.
#pragma once

#include "node/context.h"

namespace fta::admin {

// Precondition: the tapes are disabled. Returns a warning for each on which an erase was running at that time. Fails
// with `unavailable` if a drive still has a permit after a few seconds.
Result<std::vector<std::string>> wait_for_erases(const node::NodeContext& context,
                                                 const std::vector<std::string>& tape_names);

}  // namespace fta::admin
