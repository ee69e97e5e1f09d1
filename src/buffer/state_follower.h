// Makes the node's table and disk follow the catalog: notices, eviction, cleanup of uploads, and unlinks.
#pragma once

#include <unordered_map>

#include "buffer/local_replicas.h"
#include "node/context.h"

namespace fta::buffer {

// Runs until it is destroyed. Every call that returns replica states is made on one thread, so that an old answer
// never overwrites a newer one.
class StateFollower {
 public:
  StateFollower(node::NodeContext& context, LocalReplicas& local);

 private:
  void follow_catalog(const std::stop_token& stop);
  Status poll_notices();
  Status report_absent_replicas(const std::vector<catalog::ReplicaNotice>& notices);
  Status evict_replicas();
  Status abort_stale_uploads();
  Status resolve_replicas_in_doubt();
  Status resolve_replicas(const std::vector<ReplicaKey>& keys);
  // Returns false if the replica is absent.
  bool apply_state(ReplicaId replica_id, ReplicaState state, std::optional<bool> needs_copy = {});
  void unlink_removed_replicas(const std::stop_token& stop);
  void unlink_replicas(const std::vector<ReplicaInfo>& replicas);

  node::NodeContext& context_;
  LocalReplicas& local_;
  std::vector<int64_t> confirmed_notice_ids_;
  std::unordered_map<int64_t, ReplicaId> deferred_notices_;  // By notice id: `removed`, and still on the disk.
  // The order for a replica with an unlink error is neither confirmed nor deferred. Each pass reads it again, and this
  // cursor then skips it.
  int64_t after_notice_id_ = 0;
  std::jthread unlinker_;
  std::jthread follower_;
};

// Halts the cluster if `state` is `unknown` (R7).
void halt_if_unknown(node::NodeContext& context, ReplicaId replica_id, ReplicaState state);

}  // namespace fta::buffer
