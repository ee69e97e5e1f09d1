// Node registration, leases and leadership (R5).
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "catalog/tape_operations.h"
#include "common/config.h"

namespace fta::catalog {

// A buffer node's ledger. The *_available_bytes are what each class could reserve now, counting evictable bytes.
struct BufferReport {
  int64_t capacity_bytes = 0;
  int64_t used_bytes = 0;
  int64_t ingest_bytes = 0;
  int64_t recall_bytes = 0;
  int64_t repack_bytes = 0;
  int64_t ingest_available_bytes = 0;
  int64_t recall_available_bytes = 0;
  int64_t repack_available_bytes = 0;
  int64_t recall_limit_bytes = 0;  // The capacity less the floors of the other classes.
  int64_t repack_limit_bytes = 0;
  int64_t max_recall_file_bytes = 0;  // Every file up to this size fits now.
  int64_t max_repack_file_bytes = 0;
  int64_t max_oversize_recall_bytes = 0;  // So does one file above the limit of its class, up to this size.
  int64_t max_oversize_repack_bytes = 0;
  int64_t sole_upload_bytes = 0;  // The part of ingest_available_bytes that only the node's sole upload can reserve.
  int64_t active_stream_count = 0;
  int64_t slowness = 0;  // A buffer::Slowness. Not zero: the node is much slower than the others, which avoid it.
  bool operator==(const BufferReport&) const = default;
  FTA_FIELDS(BufferReport, capacity_bytes, ingest_available_bytes, recall_available_bytes, repack_available_bytes,
             active_stream_count, slowness, used_bytes, ingest_bytes, recall_bytes, repack_bytes, recall_limit_bytes,
             repack_limit_bytes, max_recall_file_bytes, max_repack_file_bytes, max_oversize_recall_bytes,
             max_oversize_repack_bytes, sole_upload_bytes)
};

// The placement of replicas needs only this many of the fields, in the order of FTA_FIELDS.
constexpr int kPlacementFieldCount = 6;

// A backup node's newest base backup.
struct BackupReport {
  std::optional<double> completed_at_s;  // On the node's clock. Empty before the first.
  double max_age_s = 0;                  // Beyond it, the node raises an alarm.
  bool operator==(const BackupReport&) const = default;
  FTA_FIELDS(BackupReport, completed_at_s, max_age_s)
};

struct NodeReport {
  BufferReport buffer;
  std::optional<BackupReport> backup;
  // Totals since the process started. The catalog sums them over all incarnations.
  std::map<std::string, double> counters;
  std::vector<std::string> alarms;
  // The leader only: the fraction of each buffer node that ingest and recall must leave to repack, beyond their floors.
  // It is the backpressure that keeps the reclaim deadline.
  double repack_reserve_fraction = 0;
  std::vector<DriveStatus> drives;
  int64_t repack_headroom_bytes = 0;  // The leader only: the largest file that repack may read. See SpaceLedger.
  FTA_FIELDS(NodeReport, drives, buffer, backup, counters, alarms, repack_reserve_fraction, repack_headroom_bytes)
};

struct NodeInfo {
  NodeId node_id;
  std::string name;
  Role role = Role::buffer;
  std::string url;
  std::string failure_domain;
  Incarnation incarnation;
  bool is_alive = false;     // Its lease has not been expired.
  bool is_ready = false;     // A buffer node has reconciled its inventory (R8).
  bool is_draining = false;  // Takes no new replicas, and evicts all that it can.
  bool is_drained = false;   // It is draining, and has no replica or open upload left.
  bool is_removed = false;   // Its process is fenced, and its replicas and drives are dropped. A new start ends this.
  BufferReport buffer;
  FTA_FIELDS(NodeInfo, node_id, name, role, url, failure_domain, incarnation, is_alive, is_ready, is_draining,
             is_drained, is_removed, buffer)
};

struct Registration {
  NodeId node_id;
  Incarnation incarnation;
  FTA_FIELDS(Registration, node_id, incarnation)
};

// Starts a new incarnation, which ends the mounts and aborts the uploads of the previous one.
struct RegisterNode {
  FTA_OPERATION(register_node, single, Registration)
  std::string name;
  Role role = Role::buffer;
  std::string url;
  std::string failure_domain;
  std::string process_token;  // Random; identifies a retry.
  // If this is set and is not the node's current incarnation, or 0 for a new node, nothing changes, and the result has
  // that incarnation and no node_id. A late attempt of an earlier process thus cannot fence its successor.
  std::optional<int64_t> previous_incarnation;
  std::string library;          // Of a tape server.
  int64_t disk_generation = 0;  // Fails with `fenced` unless it is zero or the DiskRecord's.
  FTA_FIELDS(RegisterNode, name, role, url, failure_domain, process_token, previous_incarnation, library,
             disk_generation)
};

struct NodeListing {
  std::vector<NodeInfo> nodes;
  Term term;
  Incarnation leader_incarnation;  // Zero before the first election.
  FTA_FIELDS(NodeListing, nodes, term, leader_incarnation)
};

// For operators. Nodes follow the changes instead; see node_list.h.
struct ListNodes {
  FTA_OPERATION(list_nodes, single, NodeListing)
  FTA_FIELDS(ListNodes)
};

struct LeaderInfo {
  Term term;
  Incarnation incarnation;
  bool is_lost = false;                // There is no leader, or its process has been replaced or is silent.
  double repack_reserve_fraction = 0;  // From its NodeReport, like the next.
  int64_t repack_headroom_bytes = 0;
  bool operator==(const LeaderInfo&) const = default;
  FTA_FIELDS(LeaderInfo, term, incarnation, is_lost, repack_reserve_fraction, repack_headroom_bytes)
};

struct Leadership {
  Term term;
  FTA_FIELDS(Leadership, term)
};

// Takes the next term. Fails with `fenced` if another incarnation has taken one since `observed_term`.
struct AcquireLeadership {
  FTA_OPERATION(acquire_leadership, single, Leadership)
  Incarnation incarnation;
  Term observed_term;
  FTA_FIELDS(AcquireLeadership, incarnation, observed_term)
};

// Makes every node stop, until an operator clears the halt (R7).
struct HaltCluster {
  FTA_OPERATION(halt_cluster, single, Empty)
  std::string reason;
  FTA_FIELDS(HaltCluster, reason)
};

}  // namespace fta::catalog
