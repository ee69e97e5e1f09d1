// The nodes and libraries of a cluster.
#pragma once

#include "common/config.h"

namespace fta::launcher {

int get_port_count(Role role);
int count_ports(const ClusterConfig& config);

// Returns a cluster of simulated machines under `directory`, without its secrets. Its ports count from 0.
Result<ClusterConfig> make_local_topology(const std::filesystem::path& directory, Settings settings);

// Sets config.settings' counts from its nodes and libraries, assigns the pools, and checks that the promises can hold.
// Only a new cluster needs the pools of the default storage class, which an operator can remove later.
Status complete_topology(ClusterConfig& config, bool is_new_cluster = true);

// Fails if a cluster that was created with `previous` cannot restart with `next`.
Status check_settings_change(const Settings& previous, const Settings& next);

}  // namespace fta::launcher
