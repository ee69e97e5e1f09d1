// The part of an ftad process that is the same for every role.
#pragma once

#include "node/access_log.h"
#include "node/context.h"
#include "node/credentials.h"
#include "node/tls_file_watcher.h"

namespace fta::node {

class Node {
 public:
  // Joins the cluster and adds the routes /healthz and /metrics.
  static Result<std::unique_ptr<Node>> join(ClusterConfig config, const NodeConfig& node_config,
                                            const std::filesystem::path& log_directory);

  NodeContext& get_context() { return *context_; }

  // Starts to listen. Destroy the server before the roles whose handlers it calls.
  Result<std::unique_ptr<http::Server>> start_server();

  // Follows changes of the key file and of the TLS files, and reports their alarms and the access log's.
  [[noreturn]] void watch_files(const http::Server& server, const TlsFileWatcher& tls_files);

 private:
  Node() = default;

  ClusterConfig config_;
  NodeConfig node_config_;
  prometheus::Registry metrics_;
  std::unique_ptr<auth::TokenAuthority> tokens_;
  std::unique_ptr<catalog::Membership> membership_;
  http::Client client_;
  http::Router router_;
  std::optional<NodeContext> context_;
  std::optional<AccessLog> access_log_;
  std::optional<AccessLog> anonymous_log_;  // Separate, so that clients without a token cannot displace users' lines.
  std::optional<Credentials> credentials_;
  std::jthread revocation_follower_;
};

}  // namespace fta::node
