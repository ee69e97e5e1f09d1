// The transactions through which the catalog server follows and changes the cluster's membership.
#pragma once

#include "catalog/node_operations.h"

namespace fta::catalog_server {

using Counters = std::map<std::string, double>;

// The checkpoint of a node's report. It outlives a failover during which the node is down, and SQL functions read it.
struct StoredReport {
  Incarnation incarnation;
  Counters past_counters;  // The sums over the node's previous incarnations.
  catalog::NodeReport report;
  FTA_FIELDS(StoredReport, incarnation, past_counters, report)
};

struct NodeRow {
  int64_t list_version = 0;  // Of its last change.
  catalog::NodeInfo node;
  StoredReport stored;  // Without `incarnation`.
  FTA_FIELDS(NodeRow, list_version, node, stored)
};

struct MembershipChanges {
  int64_t list_version = 0;
  std::vector<NodeRow> rows;
  catalog::Term term;
  Incarnation leader_incarnation;
  std::optional<std::string> halt_reason;
  std::vector<NodeId> node_ids_with_orders;  // See HeartbeatAnswer::has_orders.
  int64_t revocations_version = 0;
  FTA_FIELDS(MembershipChanges, revocations_version, list_version, rows, term, leader_incarnation, halt_reason,
             node_ids_with_orders)
};

// Gives the next version to the nodes that have changed, and returns the rows with a version above `after_version`.
struct LoadMembership {
  FTA_OPERATION(load_membership, control, MembershipChanges)
  int64_t after_version = 0;
  FTA_FIELDS(LoadMembership, after_version)
};

// Ends the node's mounts, aborts its uploads and starts the repair of its replicas, unless it has restarted.
struct ExpireNode {
  FTA_OPERATION(expire_node, single, catalog::Empty)
  Incarnation incarnation;
  FTA_FIELDS(ExpireNode, incarnation)
};

// Marks an expired node alive, unless it has restarted or been removed.
struct ReviveNode {
  FTA_OPERATION(revive_node, single, catalog::Empty)
  Incarnation incarnation;
  FTA_FIELDS(ReviveNode, incarnation)
};

struct StoreReports {
  FTA_OPERATION(store_reports, single, catalog::Empty)
  std::vector<StoredReport> reports;
  FTA_FIELDS(StoreReports, reports)
};

}  // namespace fta::catalog_server
