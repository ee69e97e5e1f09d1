// The SQL that is compiled into the program.
#pragma once

#include "common/config.h"

namespace fta::catalog {

// Returns a query whose value is `true` if the migration would change nothing. It fails in an empty catalog.
std::string make_schema_check();

// Returns one statement that applies the missing numbered migrations, installs this program's functions if they differ
// from the catalog's, and initializes a new cluster. It leaves a schema with a newer version as it is.
Result<std::string> make_migration_script(const ClusterConfig& config);

}  // namespace fta::catalog
