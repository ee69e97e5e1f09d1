// The operator API, the JSON listings for users, the cluster's metrics and the status page. See docs/operations.md.
#pragma once

#include "node/context.h"

namespace fta::admin {

// Only adds routes: they keep no state, and refer to nothing but `context`.
Status start_admin_api(const node::NodeContext& context);

}  // namespace fta::admin
