// What the primary's catalog server knows about the nodes, in one term.
#pragma once

#include "catalog_server/lease_table.h"
#include "catalog_server/node_feed.h"
#include "catalog_server/report_record.h"
#include "common/json.h"

namespace fta::catalog_server {

// A copy of the committed membership, with the leases and reports that exist only in memory. It does no I/O, and reads
// no clock: `now_s` is monotonic. Not thread-safe.
class NodeTable {
 public:
  NodeTable(const Settings& settings, std::string server_id, double now_s);

  // `changes` is the answer to LoadMembership{get_list_version()}.
  void apply_membership(MembershipChanges changes, double now_s);
  int64_t get_list_version() const { return list_version_; }

  Result<catalog::HeartbeatAnswer> record_heartbeat(catalog::SendHeartbeat heartbeat, double now_s);
  void record_drives(const catalog::ReportDrives& report);

  // Call it several times per heartbeat interval.
  void advance_time(double now_s);

  // The nodes whose is_alive should change: live ones whose lease has run out, and dead ones that sent a heartbeat.
  std::vector<catalog::NodeInfo> list_liveness_changes() const;
  // True if list_liveness_changes would still return `node`.
  bool is_liveness_change_due(const catalog::NodeInfo& node) const;

  StoreReports collect_checkpoints(double now_s) const;
  void record_checkpoints(StoreReports checkpoints, double now_s);

  const NodeFeed& get_feed() const { return feed_; }
  const std::vector<NodeId>& get_scheduler_ids() const { return scheduler_ids_; }
  NodeId get_leader_id() const;  // Zero if the leader's process has been replaced.

  // The `reports` arguments of the SQL functions get_status, list_nodes and list_drives.
  json::value sum_reports() const;
  json::value list_buffer_reports() const;
  json::value list_drive_reports() const;

  // False while a live node is known only by its checkpoint.
  bool has_all_reports() const;

 private:
  struct Node {
    catalog::NodeInfo info;
    ReportRecord record;
    bool has_heartbeat = false;  // Since its incarnation or is_alive last changed.
    bool has_report = false;     // From a heartbeat of its incarnation.
    bool has_orders = false;
  };

  void apply_row(NodeRow row, double now_s);
  bool is_liveness_change_due(const Node& node) const;
  void update_leader();

  const double lease_timeout_s_;
  const double leader_timeout_s_;
  int64_t list_version_ = 0;
  int64_t revocations_version_ = 0;
  catalog::Term term_;
  Incarnation leader_incarnation_;
  std::optional<std::string> halt_reason_;
  std::unordered_map<NodeId, Node> nodes_;
  std::unordered_map<Incarnation, NodeId> node_ids_;
  std::vector<NodeId> scheduler_ids_;
  LeaseTable leases_;
  NodeFeed feed_;
};

}  // namespace fta::catalog_server
