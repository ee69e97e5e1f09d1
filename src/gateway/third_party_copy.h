// HTTP third-party copy: this node pulls a file from another server, or pushes one to it.
#pragma once

#include "gateway/call.h"

namespace fta::gateway {

Status handle_copy(const Call& call);

}  // namespace fta::gateway
