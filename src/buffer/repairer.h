// Finds and replaces bad replicas, and restores the second replica of files that are not on tape yet.
#pragma once

#include "buffer/local_replicas.h"
#include "node/context.h"

namespace fta::buffer {

// Runs until it is destroyed.
class Repairer {
 public:
  Repairer(node::NodeContext& context, LocalReplicas& local, ReplicaClient& client);

 private:
  void serve_copy_requests(const std::stop_token& stop);
  Status copy_replica(ReplicaId replica_id);
  void check_suspects(const std::stop_token& stop);
  Status check_suspect(const catalog::ReplicaRecord& replica, const std::stop_token& stop);
  std::optional<ReplicaId> find_other_readable_replica(const catalog::ReplicaRecord& replica,
                                                       const std::vector<catalog::ReplicaLocation>& locations);
  Status verify_replica(const catalog::ReplicaRecord& replica, double rate_bytes_per_s, const std::stop_token& stop);
  void scrub_replicas(const std::stop_token& stop);
  void trim_quarantine();

  node::NodeContext& context_;
  LocalReplicas& local_;
  ReplicaClient& client_;
  std::vector<std::jthread> threads_;
};

}  // namespace fta::buffer
