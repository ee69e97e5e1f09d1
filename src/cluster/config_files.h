// The TOML files that operators write. An error names the file and the line.
#pragma once

#include "common/config.h"

namespace fta::cluster {

Status apply_settings_file(Settings& settings, const std::filesystem::path& path);

struct HostPlan {
  std::filesystem::path directory;  // For cluster.json, the logs and, by default, the data.
  ClusterConfig config;             // Without its secrets. `complete_topology` has yet to check it.
  std::vector<std::string> node_names;
};

// Returns the whole cluster, and the part of it that runs on `host_name`.
Result<HostPlan> read_inventory(const std::filesystem::path& path, const std::string& host_name);

}  // namespace fta::cluster
