// The nodes that one cluster directory runs on this machine.
#pragma once

#include "common/file.h"
#include "common/process.h"
#include "disk/disk.h"
#include "launcher/cluster.h"

namespace fta::launcher {

// Returns the result of `task`, from 0 to 255, or nullopt after timeout_s or a crash. It runs in a child without
// descriptors, because a thread that waits for a hung disk would keep this process from exiting.
std::optional<int> run_disk_task(const std::function<int()>& task, double timeout_s);

inline constexpr const char* kAdminSubject = "admin";

// Returns `previous_token` if its key is still accepted, so that clients can go on using it, or else a new token.
Result<std::string> get_admin_token(const ClusterConfig& config, const std::string& previous_token = {},
                                    std::optional<int64_t> revocation_version = {});

class Host {
 public:
  static constexpr const char* kConfigFile = "ftad.json";
  static constexpr const char* kStatusFile = "cluster.json";

  // Reads an existing cluster directory. If it was moved or copied, the paths in it refer to its new location.
  static Result<Host> open(const std::filesystem::path& directory);
  // Writes the configuration and the status of the nodes in `node_names`.
  static Result<Host> create(const std::filesystem::path& directory, const ClusterConfig& config,
                             const std::vector<std::string>& node_names);
  // Waits until no other command changes the cluster in `directory`. The lock lasts until the file closes.
  static Result<File> lock(const std::filesystem::path& directory);

  const std::filesystem::path& get_directory() const { return directory_; }
  const ClusterConfig& get_config() const { return config_; }
  ClusterStatus& get_status() { return status_; }
  Result<NodeStatus*> find_node(const std::string& name);
  ProcessTag get_tag(const NodeStatus& node) const;

  // Returns the disks of this machine's libraries, buffer nodes and backup nodes.
  std::vector<disk::Disk> list_disks() const;
  // True if the node is down, and would exit at its start, because its disk is read-only, full or failed. Buffer and
  // backup nodes wait for their disks instead.
  bool is_blocked_by_disk(const NodeStatus& node) const;
  // For a node that has exited at its start. Returns true, with its disk alarm raised, if the node has blamed its disk,
  // a synced test write fails or its node.json is damaged.
  bool record_start_fault(const NodeStatus& node) const;
  // Returns "" unless the node waits for its disk, did when it stopped, or is blocked by an unwritable one.
  std::string read_disk_alarm(const std::string& node_name) const;
  // The same, without the alarm of a node that stopped while it waited.
  std::string read_current_disk_alarm(const NodeStatus& node) const;
  // A node that still waits raises the alarm again, after its next check of the disk.
  Status clear_disk_alarm(const std::string& node_name) const;

  // Updates each node's pid and is_paused.
  void scan_processes();
  bool has_running_node() const;
  // Kills the processes of the nodes whose main process has died.
  Status kill_orphan_processes() const;
  Status save_status() const;

  // No process of the node may be left.
  Status start_node(NodeStatus& node, const std::vector<int>& inherited_descriptors) const;
  // Stops the ftad processes first and the catalog members last; with SIGKILL if SIGTERM takes too long.
  Status stop_nodes(const std::vector<NodeStatus*>& nodes);

 private:
  void rebase_paths();

  std::filesystem::path directory_;
  bool has_moved_ = false;  // Since the last `up`.
  ClusterConfig config_;
  ClusterStatus status_;
};

// Returns the cluster directory of the last `up`, which differs from the present one after a move or a copy.
std::filesystem::path get_cluster_directory(const NodeStatus& node);

}  // namespace fta::launcher
