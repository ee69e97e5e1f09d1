// The main process of a catalog member. It runs and restarts PostgreSQL, etcd and Patroni, and keeps a member with an
// old or empty disk from leading (R8). See docs/catalog-cluster.md.
#pragma once

#include "common/config.h"

namespace fta::catalog_member {

// Returns after SIGTERM or SIGINT. Call before other threads start.
Status run_catalog_member(const std::filesystem::path& config_path, const std::string& name);

}  // namespace fta::catalog_member
