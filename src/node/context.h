// What an ftad process provides to its roles.
#pragma once

#include <prometheus/registry.h>

#include <filesystem>
#include <functional>

#include "auth/token_authority.h"
#include "catalog/membership.h"
#include "common/config.h"
#include "http/client.h"
#include "http/server.h"

namespace fta::node {

class Credentials;

// Everything here is thread-safe and outlives the roles. The node listens only after every start function has returned.
struct NodeContext {
  const ClusterConfig& config;
  const NodeConfig& node;
  catalog::Membership& membership;
  http::Router& router;
  const http::Client& client;  // Sends the node's fta.internal token: only for the cluster's own nodes.
  const auth::TokenAuthority& tokens;
  prometheus::Registry& metrics;
  Credentials& credentials;
  std::filesystem::path cluster_directory;

  catalog::Catalog& get_catalog() const { return membership.get_catalog(); }

  // Verifies the request's bearer token, now and in Exchange::check_credential, and records its user for the access
  // log.
  Result<std::shared_ptr<const auth::Principal>> authenticate_request(http::Exchange& exchange) const;

  // Call before accepting a user's credential. After a partition or a pause, it waits for the current revocations.
  Status refresh_revocations() const;

  // Adds a route (see Router::add_route) that requires `permission` on "/".
  void add_route(std::string method, std::string path, auth::Permission permission,
                 std::function<Status(http::Exchange&, const auth::Principal&)> handler) const;

  // Adds a POST route with JSON bodies. `handler` takes (const Input&) or (const Input&, const auth::Principal&), and
  // returns a Result of a type that to_json accepts, or a Status, which is sent as {}.
  template <class Input, class Function>
  void add_json_route(const std::string& path, auth::Permission permission, Function handler) const {
    add_route("POST", path, permission,
              [handler](http::Exchange& exchange, const auth::Principal& principal) -> Status {
                const Input input = FTA_TRY(exchange.read_json<Input>());
                if constexpr (std::is_invocable_v<Function, const Input&>) {
                  return respond_with_result(exchange, handler(input));
                } else {
                  return respond_with_result(exchange, handler(input, principal));
                }
              });
  }

  // Calls a JSON route of another node. `url` is the node's URL followed by the path.
  template <class Output = json::value, class Input>
  Result<Output> call_node(const std::string& url, const Input& input, std::optional<double> timeout_s = {},
                           const std::stop_token& stop = {}) const {
    return client.send_json<Output>({.method = "POST", .url = url, .io_timeout_s = timeout_s, .stop = stop}, input);
  }

 private:
  template <class T>
  static Status respond_with_result(http::Exchange& exchange, const Result<T>& result) {
    if (!result) return tl::unexpected(result.error());
    if constexpr (std::is_void_v<T>) {
      return exchange.respond_json(json::value(json::object()));
    } else {
      return exchange.respond_json(*result);
    }
  }
};

// Names `principal` in the access log's line for `exchange`.
void record_principal(http::Exchange& exchange, const auth::Principal& principal);

// Succeeds if `node` of this cluster answers /healthz at its URL. Otherwise the error is `unavailable`.
Status check_health(const http::Client& client, const ClusterConfig& config, const NodeConfig& node);

// Returns the options with which a client trusts this cluster's certificates.
http::ClientOptions make_client_options(const ClusterConfig& config, std::string bearer_token = {});

}  // namespace fta::node
