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

// Nodes read their configuration only at start. If any node of `host` runs, resets the settings and this machine's
// nodes and libraries in `plan` to the values in use, and describes each difference. A directory that no node uses
// moves at once if the new one is a complete copy, which a restart on the previous one would outdate.
Result<std::vector<std::string>> defer_changes(Host& host, HostPlan& plan);

// Unlike other nodes, backup nodes follow the inventory without a restart. A dropped one keeps running until the
// catalog answers that it no longer counts.
Status stop_unlisted_backup_nodes(Host& host, const HostPlan& plan);

// Returns the ClusterConfig::inventory_version of `plan`: the time of the inventory's last modification. It never
// decreases, and increases whenever the backup nodes change.
int64_t compute_inventory_version(const HostPlan& plan, const UpOptions& options);

// Fails if `host` is a copy of a cluster directory in which one of the plan's nodes runs. The node would start a second
// time, fence the first process, and report everything that was written after the copy as lost.
Status check_original_is_stopped(Host& host, const HostPlan& plan);

}  // namespace fta::launcher
