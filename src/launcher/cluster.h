// The launcher: runs a cluster's nodes on this machine as detached processes. The program `ftad` must be beside the
// running executable.
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "common/config.h"

namespace fta::launcher {

struct UpOptions {
  std::filesystem::path directory;       // Created if missing. An existing cluster restarts with its data.
  std::filesystem::path config_file;     // Optional TOML file of settings.
  std::vector<std::string> assignments;  // KEY=VALUE; they override config_file.
  std::filesystem::path inventory_file;  // With host_name, replaces `directory`.
  std::string host_name;
  // Waits for every node, including the standbys and backup nodes. Otherwise a host of an inventory is up once its
  // processes run.
  bool waits_for_other_hosts = false;
  bool updates_members = false;  // Changes the voting catalog members to the configured ones, and waits for that.
  bool is_catalog_only = false;  // Starts no ftad. A later call without it starts the other nodes.
};

struct NodeStatus {
  std::string name;
  Role role = Role::buffer;
  int pid = 0;  // 0 if the node is down.
  std::string data_directory;
  bool is_leader = false;  // The catalog primary, or the scheduler leader.
  bool is_paused = false;
  std::string url;  // Of ftad, or of a catalog member's supervisor.
  std::string log_path;
  std::string detail;  // What a catalog member is doing or waiting for, or the alarm of a node without its disk.
  std::optional<int> sql_port;           // Of a catalog member.
  std::optional<double> verified_age_s;  // Since the start of a catalog member's last clean pass.
  FTA_FIELDS(NodeStatus, name, role, pid, data_directory, is_leader, is_paused, url, log_path, detail, sql_port,
             verified_age_s)
};

// The content of DIRECTORY/cluster.json.
struct ClusterStatus {
  std::vector<std::string> endpoints;
  std::string admin_token;
  std::string tls_ca_file;
  std::vector<std::string> library_directories;
  std::vector<NodeStatus> nodes;
  FTA_FIELDS(ClusterStatus, endpoints, admin_token, tls_ca_file, library_directories, nodes)
};

// Starts the nodes that are down, and returns when a write would succeed. A failure stops what this call started,
// except for a timeout with waits_for_other_hosts.
Result<ClusterStatus> start_cluster(const UpOptions& options);

// Returns when no process of the cluster is left. Keeps the data.
Status stop_cluster(const std::filesystem::path& directory);

// Asks the running processes; takes up to about 2 s if some do not answer.
Result<ClusterStatus> get_cluster_status(const std::filesystem::path& directory);

// Returns cluster.json as last written, without contacting any process.
Result<ClusterStatus> read_cluster_status(const std::filesystem::path& directory);

Result<ClusterConfig> read_cluster_config(const std::filesystem::path& directory);

// Each acts on all processes of one node, and is idempotent. kill_node returns when they are dead. start_node returns
// once the node is launched, which is before it is ready.
Status kill_node(const std::filesystem::path& directory, const std::string& name);
Status start_node(const std::filesystem::path& directory, const std::string& name);
Status pause_node(const std::filesystem::path& directory, const std::string& name);
Status resume_node(const std::filesystem::path& directory, const std::string& name);

// Accepts the directory that is now at the path of the library or node `name` as its disk; see docs/disks.md.
Status replace_disk(const std::filesystem::path& directory, const std::string& name);

// Gives the empty, stopped member `name` the newest base backup and all WAL from `backup_directories`.
Status restore_catalog(const std::filesystem::path& directory, const std::string& name,
                       const std::vector<std::filesystem::path>& backup_directories);

}  // namespace fta::launcher
