#include "buffer/replica_router.h"

#include <algorithm>

namespace fta::buffer {
namespace {

using catalog::NodeInfo;
using catalog::ReplicaLocation;

constexpr size_t kObservedNodeCount = 3;
constexpr int64_t kMinParallelWriteBytes = 64 << 20;  // A drive has several smaller files in flight.

bool is_member(const catalog::Membership& membership, const std::string& url) {
  return std::ranges::any_of(membership.get_nodes()->nodes,
                             [&](const NodeInfo& node) { return node.url == url && !node.is_removed; });
}

// This node's successors in a ring of the live buffer nodes, so that each has as many observers. The ring's order is a
// hash, because nodes with consecutive ids often share a rack, and so a fault.
std::vector<ObservedNode> list_observed_nodes(const catalog::Membership& membership) {
  constexpr uint64_t kFibonacciHashFactor = 0x9e37'79b9'7f4a'7c15;
  const auto list = membership.get_nodes();
  std::map<uint64_t, const NodeInfo*> successors;
  for (const NodeInfo& node : list->nodes) {
    const auto id_difference = static_cast<uint64_t>(node.node_id.value - membership.get_node_id().value);
    if (id_difference == 0 || node.role != Role::buffer || !node.is_alive || !node.is_ready) continue;
    successors[id_difference * kFibonacciHashFactor] = &node;
    if (successors.size() > kObservedNodeCount) successors.erase(std::prev(successors.end()));
  }
  std::vector<ObservedNode> nodes;
  nodes.reserve(successors.size());
  for (const auto& [distance, node] : successors) nodes.push_back({node->url, is_node_slow(*node, false)});
  return nodes;
}

ProberOptions make_prober_options(const node::NodeContext& context, bool is_observer) {
  ProberOptions options{.timeout_s = context.config.settings.peer_timeout_s,
                        .is_member = std::bind_front(is_member, std::cref(context.membership)),
                        .sender_id = context.membership.get_node_id()};
  if (is_observer) options.list_observed_nodes = std::bind_front(list_observed_nodes, std::cref(context.membership));
  return options;
}

}  // namespace

ReplicaRouter::ReplicaRouter(node::NodeContext& context, LocalReplicas* local)
    : context_(context),
      local_(local),
      prober_(context.client, make_prober_options(context, local != nullptr)),
      peers_(context.client, prober_) {
  for (const NodeConfig& node : context.config.nodes) {
    // The nodes of a local cluster share a host, but stand for separate machines.
    if (node.host == context.node.host && node.failure_domain == context.node.failure_domain) {
      colocated_node_names_.insert(node.name);
    }
  }
}

Result<std::unique_ptr<ReplicaSink>> ReplicaRouter::open_sink(const NodeInfo& node, const SinkRequest& request,
                                                              const AbandonCheck& should_abandon) {
  if (is_local(node.node_id)) return local_->open_sink(request, should_abandon);
  if (!prober_.is_reachable(node.url)) return make_error(ErrorCode::unavailable, "it does not answer");
  return peers_.open_sink(node.node_id, node.url, request, should_abandon);
}

Result<std::unique_ptr<ReplicaReader>> ReplicaRouter::open_reader(NodeId node_id, const ReadRequest& request,
                                                                  const AbandonCheck& should_abandon) {
  if (is_local(node_id)) return local_->open_reader(request, should_abandon);
  return peers_.open_reader(node_id, FTA_TRY(context_.membership.look_up_url(node_id)), request, should_abandon);
}

Result<ReplicaHold> ReplicaRouter::hold_replica(const ReplicaLocation& replica, const FileRecord& file) {
  const std::string url = FTA_TRY(context_.membership.look_up_url(replica.node_id));
  return peers_.hold_replica(replica.node_id, url, {.replica_id = replica.replica_id, .file = file});
}

PlacementRequest ReplicaRouter::make_placement(SpaceClass space_class, int64_t size) const {
  return {.space_class = space_class, .size = size, .colocated_node_names = colocated_node_names_};
}

Result<PlacedSink> ReplicaRouter::place_sink(const PlacementRequest& placement, SinkRequest request,
                                             const AbandonCheck& should_abandon) {
  PlacedSink placed;
  FTA_TRY(place_replicas(context_.membership.get_nodes()->nodes, placement, [&](const NodeInfo& node) -> Status {
    request.key.replica_id = context_.membership.get_id_generator().generate_id<ReplicaId>();
    request.has_ranges = request.size >= kMinParallelWriteBytes && !is_colocated(node);
    const auto should_leave = [this, placement, should_abandon, node_id = node.node_id, was_slow = is_slow(node)] {
      return (should_abandon && should_abandon()) ||
             (!was_slow && is_slow(node_id) && has_fast_node(context_.membership.get_nodes()->nodes, placement));
    };
    placed = {{request.key.replica_id, node.node_id}, FTA_TRY(open_sink(node, request, should_leave))};
    return {};
  }));
  return placed;
}

Status ReplicaRouter::check_ingest_target(const NodeInfo& node, int64_t size) const {
  if (node.buffer.ingest_available_bytes < size) return make_error(ErrorCode::buffer_full, "{} is full", node.name);
  if (accepts_replicas(node) && !is_slow(node) && (is_local(node.node_id) || prober_.is_reachable(node.url))) return {};
  return make_error(ErrorCode::unavailable, "{} is not ready, draining, slow or unreachable", node.name);
}

bool ReplicaRouter::is_slow(NodeId node_id) const {
  const auto list = context_.membership.get_nodes();
  const NodeInfo* node = find_node(*list, node_id);
  return node != nullptr && is_slow(*node);
}

Distance ReplicaRouter::get_distance(NodeId node_id) const {
  const auto list = context_.membership.get_nodes();
  const NodeInfo* node = find_node(*list, node_id);
  if (node == nullptr) return Distance::cluster;  // It has just joined.
  if (!prober_.is_reachable(node->url)) return Distance::unreachable;
  if (is_slow(*node)) return Distance::slow;
  if (is_local(node_id)) return Distance::process;
  if (is_colocated(*node)) return Distance::machine;
  return node->failure_domain == context_.node.failure_domain ? Distance::failure_domain : Distance::cluster;
}

std::vector<ReplicaLocation> ReplicaRouter::rank_replicas(const std::vector<ReplicaLocation>& replicas) const {
  const auto list = context_.membership.get_nodes();
  thread_local std::mt19937_64 random(std::random_device{}());
  std::vector<std::tuple<Distance, double, const ReplicaLocation*>> costs;
  for (const ReplicaLocation& replica : replicas) {
    const NodeInfo* node = find_node(*list, replica.node_id);
    costs.emplace_back(get_distance(replica.node_id), node == nullptr ? 0 : draw_read_cost(*node, random), &replica);
  }
  std::sort(costs.begin(), costs.end());
  std::vector<ReplicaLocation> ranking;
  ranking.reserve(costs.size());
  for (const auto& cost : costs) ranking.push_back(*std::get<2>(cost));
  return ranking;
}

}  // namespace fta::buffer
