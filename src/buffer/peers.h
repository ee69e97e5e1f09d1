// Streams to other buffer nodes.
#pragma once

#include "buffer/prober.h"

namespace fta::buffer {

// Any node at `url` other than `node_id` answers `unavailable`. Thread-safe; must outlive its streams.
class Peers {
 public:
  Peers(const http::Client& client, Prober& prober) : client_(client), prober_(prober) {}

  // Returns once the node has reserved the space.
  Result<std::unique_ptr<ReplicaSink>> open_sink(NodeId node_id, const std::string& url, const SinkRequest& request,
                                                 const AbandonCheck& should_abandon = {});
  Result<std::unique_ptr<ReplicaReader>> open_reader(NodeId node_id, const std::string& url, const ReadRequest& request,
                                                     const AbandonCheck& should_abandon = {});
  Result<ReplicaHold> hold_replica(NodeId node_id, const std::string& url, const ReadRequest& request);

 private:
  class Connection;
  class Sink;
  class Reader;

  const http::Client& client_;
  Prober& prober_;
};

}  // namespace fta::buffer
