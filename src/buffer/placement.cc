#include "buffer/placement.h"

#include <algorithm>

namespace fta::buffer {
namespace {

using catalog::NodeInfo;
using catalog::SpaceClass;

// Bounds the cost of a refusal in a large cluster that is full.
constexpr int kMaxExpectedRefusalCount = 8;

int64_t get_available_bytes(const NodeInfo& node, SpaceClass space_class) {
  if (space_class == SpaceClass::ingest) return node.buffer.ingest_available_bytes;
  return space_class == SpaceClass::recall ? node.buffer.recall_available_bytes : node.buffer.repack_available_bytes;
}

// The constant damps the noise of small counts.
double get_load(const NodeInfo& node) { return 4.0 + node.buffer.active_stream_count; }

bool is_excluded(const NodeInfo& node, const PlacementRequest& request) {
  return request.excluded_domains.contains(node.failure_domain) || request.excluded_node_ids.contains(node.node_id);
}

// Nodes that are down count too. One that has not reported yet has an unknown capacity.
Status check_capacity(std::span<const NodeInfo> nodes, const PlacementRequest& request) {
  std::set<std::string> domains;
  int64_t insufficient_capacity_bytes = 0;
  for (const NodeInfo& node : nodes) {
    if (node.role != Role::buffer) continue;
    if (node.buffer.capacity_bytes == 0 || node.buffer.capacity_bytes >= request.size) {
      domains.insert(node.failure_domain);
    } else {
      insufficient_capacity_bytes = std::max(insufficient_capacity_bytes, node.buffer.capacity_bytes);
    }
  }
  if (insufficient_capacity_bytes == 0 || std::ssize(domains) >= request.replica_count) return {};
  return make_error(ErrorCode::too_large, "a file of {} bytes exceeds buffer_capacity_bytes ({})", request.size,
                    insufficient_capacity_bytes);
}

}  // namespace

std::vector<const NodeInfo*> rank_nodes(std::span<const NodeInfo> nodes, const PlacementRequest& request,
                                        std::mt19937_64& random) {
  int64_t max_available_bytes = 0;
  for (const NodeInfo& node : nodes) {
    if (!accepts_replicas(node)) continue;
    max_available_bytes = std::max(max_available_bytes, get_available_bytes(node, request.space_class));
  }
  // Sorting by exponential variates samples without replacement, so that gateways with the same view do not all
  // choose the same node.
  std::vector<std::tuple<int, double, const NodeInfo*>> candidates;
  for (const NodeInfo& node : nodes) {
    const bool is_local = node.node_id == request.local_node_id;  // It serves, so it is ready.
    if (is_local ? node.is_draining : !accepts_replicas(node)) continue;
    const int64_t available_bytes =
        is_local ? request.local_available_bytes : get_available_bytes(node, request.space_class);
    const bool is_colocated = is_local || request.colocated_node_names.contains(node.name);
    const bool is_preferred = is_colocated && available_bytes >= max_available_bytes / 2;
    const int tier = available_bytes < request.size ? 3 : is_node_slow(node, is_colocated) ? 2 : is_preferred ? 0 : 1;
    const double weight = (1.0 + available_bytes) / get_load(node);
    candidates.emplace_back(tier, std::exponential_distribution(weight)(random), &node);
  }
  std::sort(candidates.begin(), candidates.end());
  std::vector<const NodeInfo*> ranking;
  ranking.reserve(candidates.size());
  for (const auto& candidate : candidates) ranking.push_back(std::get<2>(candidate));
  return ranking;
}

bool has_fast_node(std::span<const NodeInfo> nodes, const PlacementRequest& request) {
  return std::ranges::any_of(nodes, [&](const NodeInfo& node) {
    return accepts_replicas(node) && !is_excluded(node, request) &&
           !is_node_slow(node, request.colocated_node_names.contains(node.name)) &&
           get_available_bytes(node, request.space_class) >= request.size;
  });
}

NodeId select_headroom_node(std::span<const catalog::NodeInfo> nodes) {
  const auto selected = std::ranges::min_element(nodes, {}, [](const catalog::NodeInfo& node) {
    return std::tuple(!accepts_replicas(node), -node.buffer.capacity_bytes, node.node_id);
  });
  return selected != nodes.end() && accepts_replicas(*selected) ? selected->node_id : NodeId{};
}

std::set<std::string> list_avoided_domains(const ClusterConfig& config, const std::string& domain) {
  std::set<std::string> domains{domain};
  const auto local_library = std::ranges::find(config.libraries, domain, &LibraryConfig::failure_domain);
  if (config.settings.local_archive_wait_s == 0 || local_library == config.libraries.end()) return domains;
  for (const LibraryConfig& library : config.libraries) {
    if (library.pool == local_library->pool) domains.insert(library.failure_domain);
  }
  return domains;
}

std::vector<NodeId> draw_peers(std::span<const NodeInfo> nodes, const std::set<std::string>& excluded_domains,
                               size_t count, std::mt19937_64& random) {
  std::vector<NodeId> node_ids;
  for (const NodeInfo* node : rank_nodes(nodes, {.size = 1}, random)) {
    if (node_ids.size() < count && !excluded_domains.contains(node->failure_domain)) node_ids.push_back(node->node_id);
  }
  return node_ids;
}

double draw_read_cost(const NodeInfo& node, std::mt19937_64& random) {
  const double load = get_load(node);
  return std::exponential_distribution(1 / (load * load * load))(random);
}

Status place_replicas(std::span<const NodeInfo> nodes, PlacementRequest request,
                      const std::function<Status(const NodeInfo&)>& reserve) {
  FTA_TRY(check_capacity(nodes, request));
  thread_local std::mt19937_64 random(std::random_device{}());
  int placed_count = 0;
  int expected_refusal_count = 0;
  std::set<std::string> usable_domains;  // Those that accepted, or refused only for lack of space.
  std::string space_cause;
  std::string other_cause = "no other buffer node is ready";
  for (const NodeInfo* node : rank_nodes(nodes, request, random)) {
    if (is_excluded(*node, request)) continue;
    const Status status = reserve(*node);
    if (status) {
      if (++placed_count == request.replica_count) return {};
      request.excluded_domains.insert(node->failure_domain);
    } else if (status.error().code == ErrorCode::buffer_full || status.error().code == ErrorCode::too_large) {
      space_cause = fmt::format("{}: {}", node->name, status.error().message);
      if (get_available_bytes(*node, request.space_class) < request.size) ++expected_refusal_count;
    } else {
      other_cause = fmt::format("{}: {}", node->name, status.error().message);
      continue;
    }
    usable_domains.insert(node->failure_domain);
    if (expected_refusal_count >= kMaxExpectedRefusalCount && std::ssize(usable_domains) >= request.replica_count)
      break;
  }
  if (std::ssize(usable_domains) >= request.replica_count) return make_error(ErrorCode::buffer_full, "{}", space_cause);
  return make_error(ErrorCode::too_few_nodes, "replicas need {} failure domains, and {} are usable ({})",
                    request.replica_count, usable_domains.size(), other_cause);
}

}  // namespace fta::buffer
