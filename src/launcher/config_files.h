// The TOML files that operators write. An error names the file and the line.
#pragma once

#include <functional>
#include <set>

#include "common/config.h"

namespace fta::launcher {

Status apply_settings_file(Settings& settings, const std::filesystem::path& path);
Result<std::vector<std::string>> list_file_keys(const std::filesystem::path& path);

struct HostPlan {
  std::filesystem::path directory;  // For cluster.json, the logs and, by default, the data.
  ClusterConfig config;             // Without its secrets. `complete_topology` has yet to check it.
  std::vector<std::string> node_names;
  // The nodes and libraries whose port or pool follows from their position in the inventory.
  std::set<std::string> positional_node_names;
  std::set<std::string> positional_library_names;
};

// Returns the whole cluster, and the part of it that runs on `host_name`. `apply_overrides` changes the file's
// settings before any node is derived from them.
Result<HostPlan> read_inventory(const std::filesystem::path& path, const std::string& host_name,
                                const std::function<Status(Settings&)>& apply_overrides = {});

// Fails, with the keys to add to the inventory, if adding, removing or reordering entries has changed the port of a
// node or the pool of a library of `previous`. Keeping the previous values instead would make this host disagree with
// any host that has no previous configuration. `complete_topology` must have assigned the plan's pools.
Status check_positional_defaults(const HostPlan& plan, const ClusterConfig& previous);

}  // namespace fta::launcher
