// The catalog server's extension for heartbeats, leases, the node list and wake-ups. See docs/liveness.md.
#pragma once

#include "catalog_server/extension.h"
#include "common/config.h"

namespace fta::catalog_server {

// The extension answers the operations of catalog/liveness_operations.h, expires and revives nodes, and adds the latest
// reports to the requests of the SQL functions that show them.
ExtensionFactory make_liveness_factory(const Settings& settings);

}  // namespace fta::catalog_server
