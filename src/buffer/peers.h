// Streams to other buffer nodes, and the detection of nodes that have stopped answering.
#pragma once

#include <condition_variable>
#include <functional>
#include <future>
#include <map>
#include <mutex>
#include <set>
#include <thread>
#include <vector>

#include "buffer/replica_sink.h"
#include "http/client.h"

namespace fta::buffer {

// A healthy node can block a stream for a catalog failover, so I/O timeouts are long. Instead, a node that blocks a
// stream is probed. If it does not answer, its streams are cancelled and it is unreachable until it answers again.
// Thread-safe; must outlive its streams.
class Peers {
 public:
  using UrlPredicate = std::function<bool(const std::string&)>;

  // `probe_options` are those of `client`, without a token. An unreachable URL is forgotten once `is_member` rejects
  // it.
  Peers(const http::Client& client, http::ClientOptions probe_options, double probe_timeout_s, UrlPredicate is_member);

  // Any node at `url` other than `node_id` answers `unavailable`. Returns once the node has reserved the space.
  Result<std::unique_ptr<ReplicaSink>> open_sink(NodeId node_id, const std::string& url, const SinkRequest& request);
  Result<std::unique_ptr<ReplicaReader>> open_reader(NodeId node_id, const std::string& url,
                                                     const ReadRequest& request);

  bool is_reachable(const std::string& url) const;
  // Returns once all `urls` are reachable, or after `timeout_s`.
  void wait_until_reachable(const std::vector<std::string>& urls, double timeout_s) const;

 private:
  class Connection;
  class Sink;
  class Reader;

  void probe_nodes();
  void mark_unreachable(const std::string& url, const Error& error);

  const http::Client& client_;
  const http::Client probe_client_;
  const UrlPredicate is_member_;
  mutable std::mutex mutex_;
  std::set<Connection*> connections_;
  std::set<std::string> unreachable_urls_;
  mutable std::condition_variable probed_;
  std::map<std::string, std::future<Result<http::Response>>> probes_;  // Of the prober thread.
  std::jthread prober_;
};

}  // namespace fta::buffer
