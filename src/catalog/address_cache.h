// The catalog members that the nodes of a machine have learned of since its inventory last changed them. With these
// addresses, a node that restarts finds the catalog after every member of its configuration has been replaced.
#pragma once

#include "catalog/protocol.h"
#include "common/config.h"

namespace fta::catalog {

// Without this call, the process's cache stays empty. Precondition: no other thread uses the cache.
void enable_address_cache(const std::filesystem::path& config_path);

// Returns the catalog servers that any node of this machine has saved. Skips a file that it cannot read.
std::vector<ServerAddress> read_cached_addresses();

// Replaces the list of node `node_name`.
Status save_cached_addresses(const std::string& node_name, const std::vector<ServerAddress>& addresses);

// For an edit of the configured members, after which the saved ones can belong to a catalog that a restore has
// replaced.
Status clear_address_cache(const std::filesystem::path& cluster_directory);

}  // namespace fta::catalog
