// Opens streams to the replicas of any one node, this one included, and knows which nodes to prefer.
#pragma once

#include "buffer/local_replicas.h"
#include "buffer/peers.h"
#include "buffer/placement.h"
#include "node/context.h"

namespace fta::buffer {

// From this process to a node, nearest first.
enum class Distance { process, machine, failure_domain, cluster, slow, unreachable };

struct PlacedSink {
  catalog::ReplicaLocation location;
  std::unique_ptr<ReplicaSink> sink;
};

// Thread-safe; must outlive its streams.
class ReplicaRouter {
 public:
  // `local` is null in a process that is not a buffer node.
  ReplicaRouter(node::NodeContext& context, LocalReplicas* local);

  Result<std::unique_ptr<ReplicaSink>> open_sink(const catalog::NodeInfo& node, const SinkRequest& request,
                                                 const AbandonCheck& should_abandon = {});
  Result<std::unique_ptr<ReplicaReader>> open_reader(NodeId node_id, const ReadRequest& request,
                                                     const AbandonCheck& should_abandon = {});
  Result<ReplicaHold> hold_replica(const catalog::ReplicaLocation& replica, const FileRecord& file);

  // The request for one replica, preferably on this machine.
  PlacementRequest make_placement(SpaceClass space_class, int64_t size) const;

  // Chooses a node for one replica, with the errors of place_replicas. It generates the replica's id, and sends a
  // large file as parallel ranges. The sink is also abandoned if its node turns slow while a better one exists.
  Result<PlacedSink> place_sink(const PlacementRequest& placement, SinkRequest request,
                                const AbandonCheck& should_abandon = {});

  // Fails unless `node` is reachable, is not slow, and reports space for an upload of `size` bytes. It sends nothing.
  Status check_ingest_target(const catalog::NodeInfo& node, int64_t size) const;

  bool is_colocated(const catalog::NodeInfo& node) const { return colocated_node_names_.contains(node.name); }
  bool is_slow(const catalog::NodeInfo& node) const { return is_node_slow(node, is_colocated(node)); }
  bool is_slow(NodeId node_id) const;
  Distance get_distance(NodeId node_id) const;
  // Nearest first. Among equals, a busy node is less likely to be first.
  std::vector<catalog::ReplicaLocation> rank_replicas(const std::vector<catalog::ReplicaLocation>& replicas) const;

  node::NodeContext& get_context() const { return context_; }
  Prober& get_prober() { return prober_; }

 private:
  bool is_local(NodeId node_id) const { return local_ != nullptr && node_id == context_.membership.get_node_id(); }

  node::NodeContext& context_;
  LocalReplicas* const local_;
  std::set<std::string> colocated_node_names_;
  Prober prober_;
  Peers peers_;
};

}  // namespace fta::buffer
