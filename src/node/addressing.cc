#include "node/addressing.h"

namespace fta::node {

Status check_recipient(const NodeContext& context, const http::Request& request) {
  if (request.path != "/healthz" && !request.path.starts_with("/api/internal/")) return {};
  const auto check_parameter = [&](std::string_view name, std::string_view actual) -> Status {
    const std::string_view expected = request.get_parameter(name);
    if (expected.empty() || expected == actual) return {};
    return make_error(ErrorCode::unavailable, "the request is for {} {}, but it reached node {}", name, expected,
                      context.node.name);
  };
  FTA_TRY(check_parameter("cluster_id", context.config.cluster_id));
  FTA_TRY(check_parameter("node_id", std::to_string(context.membership.get_node_id().value)));
  FTA_TRY(check_parameter("node_name", context.node.name));
  return check_parameter("role", get_name(context.node.role));
}

bool is_sender_alive(const NodeContext& context, std::string_view subject) {
  return std::ranges::any_of(context.membership.get_nodes()->nodes, [&](const catalog::NodeInfo& node) {
    return node.is_alive && format_node_subject(node.name) == subject;
  });
}

}  // namespace fta::node
