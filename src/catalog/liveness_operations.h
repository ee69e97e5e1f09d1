// Operations that the primary's catalog server answers from its memory, without a transaction. R1 does not cover
// them, so their answers authorize nothing.
#pragma once

#include "catalog/node_operations.h"

namespace fta::catalog {

// What a node's copy of the node list contains. The node only stores it and sends it back.
struct NodeListCursor {
  int64_t list_version = 0;    // Of the nodes' rows. It is committed, so it stays valid after a failover.
  std::string server_id;       // The other fields are valid only on this server, in one term.
  int64_t report_version = 0;  // The copy has every report up to this version.
  // Reports are sent in sweeps over the buffer nodes. The current sweep began at sweep_version, and continues at
  // next_index. Zero: none is in progress.
  int64_t sweep_version = 0;
  size_t next_index = 0;
  int64_t answer_version = 0;  // The server's report version at its last answer.
  FTA_FIELDS(NodeListCursor, list_version, server_id, report_version, sweep_version, next_index, answer_version)
};

struct HeartbeatAnswer {
  bool has_node_changes = false;  // Since SendHeartbeat::cursor.
  // About a second ago, the catalog held replica notices or new mount orders for this node. This covers lost wake-ups.
  bool has_orders = false;
  bool needs_report = false;  // This server has none yet.
  // Changes with the answers to ListRevocations and ListRestrictedNames. Zero: no token has ever been revoked.
  int64_t revocations_version = 0;
  int64_t unix_time_s = 0;  // The server's clock.
  // Since the start of the quorum commit that read revocations_version. It keeps growing on a deposed primary.
  int64_t revocations_age_ms = 0;
  FTA_FIELDS(HeartbeatAnswer, has_node_changes, has_orders, needs_report, revocations_version, unix_time_s,
             revocations_age_ms)
};

// Keeps the lease, or renews it after expiry; mounts and uploads that the expiry ended stay ended. Fails with `fenced`
// if the incarnation was superseded or its node removed, and with `halted`.
struct SendHeartbeat {
  FTA_OPERATION(send_heartbeat, control, HeartbeatAnswer)
  Registration sender;
  std::optional<NodeReport> report;  // Empty if it has not changed.
  NodeListCursor cursor;
  FTA_FIELDS(SendHeartbeat, sender, report, cursor)
};

// Updates NodeReport::drives between two heartbeats.
struct ReportDrives {
  FTA_OPERATION(report_drives, control, Empty)
  Registration sender;
  std::vector<DriveStatus> drives;
  FTA_FIELDS(ReportDrives, sender, drives)
};

// A node id, followed by the first or by all fields of its BufferReport. Names would take nine tenths of the bytes.
using PackedBufferReport = std::vector<int64_t>;

struct ReportChanges {
  NodeListCursor cursor;
  std::vector<PackedBufferReport> buffers;
  std::vector<DriveStatus> drives;
  LeaderInfo leader;
  // Commits that changed the node list: those that this server has answered, and those that the answer includes.
  int64_t commit_count = 0;
  int64_t included_commit_count = 0;
  uint64_t list_checksum = 0;  // The sum of hash_node over the list that results.
  FTA_FIELDS(ReportChanges, cursor, list_checksum, buffers, drives, leader, commit_count, included_commit_count)
};

struct NodeChanges {
  std::vector<NodeInfo> nodes;  // Without `buffer` and `is_drained`.
  ReportChanges reports;
  FTA_FIELDS(NodeChanges, nodes, reports)
};

// Returns what has changed since `cursor`, of the parts of NodeList that `role` needs.
struct GetNodeChanges {
  FTA_OPERATION(get_node_changes, control, NodeChanges)
  Role role = Role::buffer;
  NodeListCursor cursor;
  FTA_FIELDS(GetNodeChanges, role, cursor)
};

}  // namespace fta::catalog
