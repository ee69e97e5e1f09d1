// The main process of a catalog member. It takes part in the election, runs PostgreSQL, and verifies its copy.
#pragma once

#include "common/config.h"

namespace fta::catalog_member {

// Returns after SIGTERM or SIGINT. Call before other threads start.
Status run_catalog_member(const std::filesystem::path& config_path, const std::string& name);

}  // namespace fta::catalog_member
