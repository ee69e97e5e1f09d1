// One process's membership of the cluster: its catalog client, incarnation, lease and view of the other nodes.
#pragma once

#include <condition_variable>
#include <functional>
#include <memory>
#include <mutex>
#include <thread>

#include "catalog/catalog.h"
#include "catalog/node_list.h"
#include "catalog/wake_ups.h"
#include "common/file.h"

namespace fta::catalog {

// The content of node.json.
struct NodeState {
  static constexpr int kFormatVersion = 1;
  int format_version = kFormatVersion;
  std::string cluster_id;
  std::string node_name;
  CatalogPosition position;
  Incarnation incarnation;  // Read by `fta cluster clear-halt`.
  FTA_FIELDS(NodeState, format_version, cluster_id, node_name, position, incarnation)
};

// Fails with `not_found` if no node has joined from `data_directory`.
Result<NodeState> read_node_state(const std::filesystem::path& data_directory);

// The lock lasts until the file closes. Fails with `already_exists` if another process has it.
Result<File> lock_data_directory(const std::filesystem::path& data_directory);

// Logs `error`, and terminates the process with Membership::kHaltExitStatus.
[[noreturn]] void exit_with_alarm(const Error& error);

// Thread-safe. Terminates the process with kHaltExitStatus when it must not go on (R7), or has been superseded.
class Membership {
 public:
  static constexpr int kHaltExitStatus = 3;

  // Locks node.data_directory, checks its node.json against the catalog, registers and starts the heartbeat. Waits for
  // as long as the catalog is unavailable.
  static Result<std::unique_ptr<Membership>> join(const ClusterConfig& config, const NodeConfig& node);
  ~Membership();

  // Makes only the check of join, without waiting for a backup node.
  static Status check_catalog(const ClusterConfig& config, const NodeConfig& node, double timeout_s);

  Catalog& get_catalog() { return *catalog_; }
  NodeId get_node_id() const { return registration_.node_id; }
  Incarnation get_incarnation() const { return registration_.incarnation; }
  const Registration& get_registration() const { return registration_; }
  IdGenerator& get_id_generator() { return *ids_; }
  WakeUps& get_wake_ups() { return wake_ups_; }

  // The node list as of about one heartbeat interval ago. The other nodes' buffer reports can be older.
  std::shared_ptr<const NodeList> get_nodes() const;

  // Makes get_nodes include every change that was acknowledged before this call. Concurrent calls share the work.
  Status refresh_nodes(double timeout_s);

  // Refreshes the list if it lacks the node, as it does for a while after the node's first start.
  Result<std::string> look_up_url(NodeId node_id);

  // `reporter` fills in each heartbeat's report, on the heartbeat thread; it must not block. Pass nullptr before
  // destroying what it refers to. The first report is sent by this call, so a node that is ready has reported.
  void set_reporter(std::function<void(NodeReport&)> reporter);

  // Sets the alarms that each report has in addition to the reporter's.
  void set_process_alarms(std::vector<std::string> alarms);

  // HeartbeatAnswer::revocations_version of the last heartbeat. Negative until one has been answered.
  int64_t get_revocations_version() const { return revocations_version_; }
  // That version covers every revocation before this monotonic time.
  double get_revocations_confirmed_at_s() const { return revocations_confirmed_at_s_; }
  // The monotonic time at which the last answered heartbeat was sent.
  double get_heartbeat_sent_at_s() const { return heartbeat_sent_at_s_; }
  // The primary's Unix time less get_monotonic_s(), to about a second. Zero until a heartbeat has told it.
  double get_catalog_clock_offset_s() const { return catalog_clock_offset_s_; }

  // HeartbeatAnswer::has_orders of the last heartbeat.
  bool has_orders() const { return has_orders_; }
  // The monotonic time of the last wake-up that was addressed to this node alone, or zero.
  double get_woken_at_s() const { return woken_at_s_; }

  // Raises the alarm, halts the whole cluster and exits. For evidence that the catalog is older than this node's data.
  [[noreturn]] void halt_cluster(const std::string& reason);

 private:
  Membership() = default;
  void send_heartbeat();
  Result<HeartbeatAnswer> deliver_report(const NodeReport& report);
  bool needs_term_check(const CatalogPosition& position) const;
  CatalogPosition select_saved_position();
  void save_position();
  void run_position_saves(double interval_s, const std::stop_token& stop);
  void wait_for_position_save();
  void subscribe_to_wake_ups();
  void start_heartbeats(double interval_s);
  void start_following_nodes(const Settings& settings);

  std::string cluster_id_;
  std::string node_name_;
  Role role_ = Role::buffer;
  std::atomic<bool> has_orders_ = false;
  std::atomic<double> woken_at_s_ = 0;
  std::atomic<int64_t> revocations_version_ = -1;
  std::atomic<double> revocations_confirmed_at_s_ = 0;
  std::atomic<double> heartbeat_sent_at_s_ = 0;
  std::atomic<double> catalog_clock_offset_s_ = 0;
  std::atomic<bool> has_save_failed_ = false;
  std::filesystem::path state_path_;
  std::string saved_state_;
  std::string checked_term_id_;  // A scheduler saves this term's positions unchanged.
  std::mutex save_mutex_;
  std::condition_variable_any save_changed_;
  int64_t requested_save_count_ = 0;
  int64_t completed_save_count_ = 0;
  File directory_lock_;
  WakeUps wake_ups_;
  std::unique_ptr<Catalog> catalog_;
  Registration registration_;
  std::unique_ptr<IdGenerator> ids_;
  std::mutex send_mutex_;                       // Keeps an older report from overwriting a newer one.
  std::optional<NodeReport> delivered_report_;  // What the server is known to have.
  double delivered_at_s_ = 0;
  std::mutex reporter_mutex_;
  std::function<void(NodeReport&)> reporter_;
  std::vector<std::string> process_alarms_;
  std::timed_mutex refresh_mutex_;
  double refresh_started_at_s_ = 0;  // Of the last one that succeeded.
  mutable std::mutex nodes_mutex_;
  std::shared_ptr<const NodeList> nodes_ = std::make_shared<NodeList>();
  std::vector<Subscription> subscriptions_;
  std::vector<std::jthread> threads_;
};

}  // namespace fta::catalog
