// What `up` does when its settings differ from those with which the cluster last ran.
#pragma once

#include "launcher/config_files.h"
#include "launcher/host.h"

namespace fta::launcher {

// Returns the settings that a local cluster remembers: `previous`, but with the default for each key that the same
// --config file set last time. Deleting a line from that file thus takes effect.
Result<Settings> get_remembered_settings(const Settings& previous, const UpOptions& options);
// Records the keys for get_remembered_settings, after a successful start.
Status save_config_file_keys(const UpOptions& options);

// After a failed start of a local cluster, whose new settings may be the cause.
Status restore_settings(const std::filesystem::path& directory, const Settings& previous);

// Nodes read their configuration only at start. Resets the parts of `config` that the running nodes of `host` would
// ignore to the values in use, and describes each difference.
Result<std::vector<std::string>> defer_changes(Host& host, ClusterConfig& config);

}  // namespace fta::launcher
