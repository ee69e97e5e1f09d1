// Who sends a call between nodes, and who may answer it. A port can pass from one node to another, so a URL alone does
// not identify a node: a request for /healthz or /api/internal/ can name its recipient with query parameters.
#pragma once

#include "node/context.h"

namespace fta::node {

// Returns the query that addresses one node.
inline std::string format_recipient_query(NodeId node_id) { return fmt::format("?node_id={}", node_id); }

// Returns unavailable if parameter cluster_id, node_id, node_name or role of `request` is not that of this node.
Status check_recipient(const NodeContext& context, const http::Request& request);

// Returns the subject of a node's fta.internal token.
inline std::string format_node_subject(const std::string& node_name) { return "node:" + node_name; }

// True if `subject` is that of a node that holds its lease.
bool is_sender_alive(const NodeContext& context, std::string_view subject);

}  // namespace fta::node
