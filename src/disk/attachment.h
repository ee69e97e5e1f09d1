// Ties a process to its disk, so that it never takes another directory at the same path for it (R8).
#pragma once

#include <thread>

#include "common/config.h"

namespace fta::disk {

// Blocks, under an alarm, until the disk of `node` is admitted. `node` is an element of `config`, which was read from
// `config_path`. Call it before the node joins the cluster, which until then treats the node as down.
//
// The disk becomes the working directory, and its path in `config` becomes ".", so that all I/O reaches that disk even
// after an unmount. The returned thread then executes this program again, with `subcommand`, --config and --node.
// Does nothing for a node without a disk. Fails if another process uses node.data_directory.
Result<std::jthread> attach_disk(const std::filesystem::path& config_path, ClusterConfig& config, NodeConfig& node,
                                 const std::vector<std::string>& subcommand = {});

// Returns the file that has the alarm of a node that waits in attach_disk. If it is removed, the node writes it again
// from a check that starts after the removal. An empty file is no alarm.
std::filesystem::path get_alarm_path(const std::filesystem::path& cluster_directory, const std::string& node_name);

// Starts the alarm of a node that is down because of its disk. `up` then leaves the machine's other nodes running.
inline constexpr std::string_view kDiskFaultPrefix = "not started, because";

}  // namespace fta::disk
