// A node's copy of the node list, and the changes that keep it current.
#pragma once

#include "catalog/liveness_operations.h"

namespace fta::catalog {

// A hint for placement, routing and scheduling, never for safety. What it holds depends on the role of its node:
//
//            nodes          NodeInfo::buffer           drives
// scheduler  all            all fields                 all
// buffer     all            kPlacementFieldCount       none
// others     buffer nodes   kPlacementFieldCount       none
//
// NodeInfo::is_drained is not set.
struct NodeList {
  std::vector<NodeInfo> nodes;  // Ordered by node_id.
  std::map<DriveId, DriveStatus> drives;
  LeaderInfo leader;
  NodeListCursor cursor;
};

// Returns null if `list` lacks the node.
const NodeInfo* find_node(const NodeList& list, NodeId node_id);

// Precondition: `changes` is the answer for list.cursor. Returns false if the result differs from the server's list, as
// after a restore that has undone a version. The caller must then start from an empty list.
[[nodiscard]] bool apply_node_changes(NodeList& list, NodeChanges changes);

// Covers the node's row. The fields that it omits change only with the incarnation.
uint64_t hash_node(const NodeInfo& node);

// Ignores the drives' idle time, which grows while nothing happens.
bool are_reports_equivalent(const NodeReport& first, const NodeReport& second);

PackedBufferReport pack_buffer_report(NodeId node_id, const BufferReport& report);

}  // namespace fta::catalog
