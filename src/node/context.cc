#include "node/context.h"

#include "node/addressing.h"
#include "node/credentials.h"

namespace fta::node {

void record_principal(http::Exchange& exchange, const auth::Principal& principal) {
  exchange.get_record().user = principal.subject;
  exchange.get_record().token_id = principal.token_id;
}

Status NodeContext::refresh_revocations() const {
  return credentials.refresh_revocations(membership, 2 * config.settings.heartbeat_interval_s);
}

Result<std::shared_ptr<const auth::Principal>> NodeContext::authenticate_request(http::Exchange& exchange) const {
  const std::string_view authorization = exchange.get_request().headers.get("Authorization");
  auto principal = FTA_TRY(tokens.authenticate_bearer(authorization));
  record_principal(exchange, *principal);
  const std::string& path = exchange.get_request().path;
  // Calls between nodes and a node's own metrics must work without the catalog.
  const bool needs_catalog = !path.starts_with("/api/internal/") && path != "/metrics";
  exchange.set_credential_check([*this, authorization, needs_catalog]() -> Status {
    if (needs_catalog) FTA_TRY(refresh_revocations());
    FTA_TRY(tokens.authenticate_bearer(authorization));
    return {};
  });
  FTA_TRY(exchange.check_credential());
  return principal;
}

void NodeContext::add_route(std::string method, std::string path, auth::Permission permission,
                            std::function<Status(http::Exchange&, const auth::Principal&)> handler) const {
  router.add_route(
      std::move(method), std::move(path),
      [*this, permission, handler = std::move(handler)](http::Exchange& exchange) -> Status {
        const auto principal = FTA_TRY(authenticate_request(exchange));
        FTA_TRY(principal->require_permission(permission));
        if (permission == auth::Permission::internal) {
          // A gateway with a slow client reads in rare bursts, and a timeout would release its replica
          // (P4).
          exchange.set_reader_liveness_check(std::bind_front(is_sender_alive, *this, principal->subject));
        }
        const catalog::UserScope user_scope(permission == auth::Permission::internal ? "" : principal->subject);
        return handler(exchange, *principal);
      });
}

Status check_health(const http::Client& client, const ClusterConfig& config, const NodeConfig& node) {
  const std::string query = http::format_query({{"cluster_id", config.cluster_id}, {"node_name", node.name}});
  const auto response = client.send({.url = get_node_url(config, node) + "/healthz" + query, .io_timeout_s = 2});
  if (response && response->is_success()) return {};
  return make_error(ErrorCode::unavailable, "{}: {}", node.name, response ? response->body : response.error().message);
}

http::ClientOptions make_client_options(const ClusterConfig& config, std::string bearer_token) {
  return {.io_timeout_s = config.settings.idle_timeout_s,
          .bearer_token = std::move(bearer_token),
          .tls_ca_file = config.settings.tls_ca_file};
}

}  // namespace fta::node
