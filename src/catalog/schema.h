// The SQL that is compiled into the program.
#pragma once

#include "catalog/connection.h"
#include "common/config.h"

namespace fta::catalog {

// Applies the missing numbered migrations, installs this program's functions if they differ from the catalog's, and
// initializes a new cluster, in one transaction. Leaves a schema with a newer version as it is, and without
// `can_replace` any existing schema.
Status migrate_schema(Connection& connection, const ClusterConfig& config, bool can_replace,
                      const AbandonCheck& should_abandon);

}  // namespace fta::catalog
