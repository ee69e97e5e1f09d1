// Chooses the nodes for new replicas and for reads. No I/O of its own.
#pragma once

#include <functional>
#include <random>
#include <set>
#include <span>
#include <vector>

#include "buffer/slowness.h"
#include "catalog/node_operations.h"

namespace fta::buffer {

struct PlacementRequest {
  catalog::SpaceClass space_class = catalog::SpaceClass::ingest;
  int64_t size = 0;
  int replica_count = 1;
  NodeId local_node_id;
  int64_t local_available_bytes = 0;  // Current, unlike its report.
  std::set<std::string> excluded_domains;
  std::set<NodeId> excluded_node_ids;
  std::set<std::string> colocated_node_names;  // On the caller's machine; preferred like the local node.
};

inline bool accepts_replicas(const catalog::NodeInfo& node) {
  return node.role == Role::buffer && node.is_alive && node.is_ready && !node.is_draining;
}

// A slow network does not concern the processes on the node's own machine.
inline bool is_node_slow(const catalog::NodeInfo& node, bool is_colocated) {
  return static_cast<Slowness>(node.buffer.slowness) > (is_colocated ? Slowness::network : Slowness::none);
}

// Orders the nodes that accept replicas: the local one unless it is much fuller than the others, then those that report
// space at random, weighted by available bytes per active stream, then the slow ones, then the rest, whose reports may
// be out of date.
std::vector<const catalog::NodeInfo*> rank_nodes(std::span<const catalog::NodeInfo> nodes,
                                                 const PlacementRequest& request, std::mt19937_64& random);

// True if a node that is not slow reports space for `request`.
bool has_fast_node(std::span<const catalog::NodeInfo> nodes, const PlacementRequest& request);

// The largest node that accepts replicas, and among equals the one with the lowest id. Zero if there is none. See
// SpaceLedger::set_keeps_oversize_headroom.
NodeId select_headroom_node(std::span<const catalog::NodeInfo> nodes);

// The failure domains that a gateway in `domain` avoids for second replicas: its own and, with local_archive_wait_s,
// those with a library of the same pool, so that each of two tape copies has a replica next to a drive.
std::set<std::string> list_avoided_domains(const ClusterConfig& config, const std::string& domain);

// Draws up to `count` of the nodes that accept replicas outside `excluded_domains`, weighted like rank_nodes.
std::vector<NodeId> draw_peers(std::span<const catalog::NodeInfo> nodes, const std::set<std::string>& excluded_domains,
                               size_t count, std::mt19937_64& random);

// A reader takes the replica whose node draws the lowest cost. Streams accumulate on a slow node, which then wins
// rarely.
double draw_read_cost(const catalog::NodeInfo& node, std::mt19937_64& random);

// Calls `reserve` on nodes in distinct failure domains until it has succeeded replica_count times. Errors: too_large if
// too few nodes could ever hold the file, else buffer_full if space is what is missing, else too_few_nodes.
Status place_replicas(std::span<const catalog::NodeInfo> nodes, PlacementRequest request,
                      const std::function<Status(const catalog::NodeInfo&)>& reserve);

}  // namespace fta::buffer
