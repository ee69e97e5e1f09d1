#include "buffer/replica_client.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "buffer/failover_reader.h"
#include "buffer/parallel_reader.h"
#include "buffer/replicated_upload.h"
#include "common/clock.h"
#include "common/random.h"
#include "node/context.h"

namespace fta::buffer {
namespace {

using catalog::NodeInfo;
using catalog::ReplicaLocation;

constexpr int64_t kMinParallelReadBytes = 8 * ParallelReader::kRangeBytes;
constexpr int kMaxExtraStreamCount = 28;  // Per process: enough for four drives. Each takes 4 to 12 MiB.
// In a larger cluster that is full, a list of nodes for each refusal would overload the catalog.
constexpr size_t kMaxRefreshedNodeCount = 32;
constexpr size_t kPreferredPeerCount = 8;
constexpr int kMinSampledBufferNodeCount = 32;  // With fewer, all are candidates for each upload.
constexpr double kMeanRedrawIntervalS = 30;

// See ParallelReader::Options. A replica on this machine serves all streams unless it is slow, and one in this failure
// domain serves twice as many as one elsewhere.
double get_source_weight(const ReplicaRouter& router, NodeId node_id) {
  constexpr double kNetworkWeight = 2 * ParallelReader::kMaxStreamCount;
  const Distance distance = router.get_distance(node_id);
  if (distance >= Distance::slow) return INFINITY;
  return distance <= Distance::machine ? 1 : distance == Distance::failure_domain ? kNetworkWeight : 2 * kNetworkWeight;
}

class PublishingWriter final : public ReplicaWriter {
 public:
  PublishingWriter(int64_t size, std::unique_ptr<ReplicaSink> sink)
      : length_(size, ErrorCode::digest_mismatch), sink_(std::move(sink)) {}

  Status write(std::string_view data) override {
    FTA_TRY(length_.add_bytes(std::ssize(data)));
    return data.empty() ? Status() : sink_->write(data);
  }

  Status finish() override {
    FTA_TRY(length_.check_end());
    FTA_TRY(sink_->finish());
    return {};
  }

 private:
  LengthCheck length_;
  const std::unique_ptr<ReplicaSink> sink_;
};

}  // namespace

ReplicaClient::ReplicaClient(node::NodeContext& context, LocalReplicas* local)
    : context_(context),
      local_(local),
      router_(std::make_unique<ReplicaRouter>(context, local)),
      stream_budget_(kMaxExtraStreamCount) {}

ReplicaClient::~ReplicaClient() = default;

Result<std::unique_ptr<ReplicaReader>> ReplicaClient::open_reader(const FileRecord& file,
                                                                  const std::vector<ReplicaLocation>& replicas,
                                                                  int64_t offset, int64_t length) {
  FTA_CHECK(offset >= 0 && length >= 0 && length <= file.size - offset);
  // Only once, or a reader whose other replicas fail would return to the slow one and leave it forever.
  const auto should_leave = [this, replicas, has_left = std::make_shared<std::atomic<bool>>()](NodeId node_id) {
    const auto is_slow = [this](NodeId id) { return router_->is_slow(id); };
    return is_slow(node_id) && !std::ranges::all_of(replicas, is_slow, &ReplicaLocation::node_id) &&
           !has_left->exchange(true);
  };
  auto reader = std::make_unique<FailoverReader>(
      ReadRequest{.file = file, .offset = offset, .length = length}, router_->rank_replicas(replicas),
      [this, should_leave](NodeId node_id, const ReadRequest& request) {
        return router_->open_reader(node_id, request, std::bind_front(should_leave, node_id));
      });
  FTA_TRY(reader->open());
  return reader;
}

Result<std::unique_ptr<ReplicaReader>> ReplicaClient::open_bulk_reader(const FileRecord& file,
                                                                       const std::vector<ReplicaLocation>& replicas) {
  if (file.size < kMinParallelReadBytes || replicas.empty()) return open_reader(file, replicas, 0, file.size);
  ParallelReader::Options options{.file = file,
                                  .replicas = router_->rank_replicas(replicas),
                                  .get_weight = std::bind_front(get_source_weight, std::cref(*router_)),
                                  .open_range = std::bind_front(&ReplicaRouter::open_reader, router_.get())};
  options.hold = hold_file(file, replicas);
  return std::make_unique<ParallelReader>(std::move(options), stream_budget_);
}

ReplicaHold ReplicaClient::hold_file(const FileRecord& file, const std::vector<ReplicaLocation>& replicas) {
  for (const ReplicaLocation& replica : router_->rank_replicas(replicas)) {
    if (auto hold = router_->hold_replica(replica, file)) return *hold;
  }
  return nullptr;
}

Result<std::unique_ptr<ReplicaWriter>> ReplicaClient::open_writer(const FileRecord& file,
                                                                  catalog::SpaceClass space_class,
                                                                  const std::optional<std::string>& excluded_domain) {
  PlacementRequest placement = router_->make_placement(space_class, file.size);
  if (excluded_domain) placement.excluded_domains.insert(*excluded_domain);
  const SinkRequest request{{.file_id = file.file_id}, space_class, file.size, file.adler32};
  return std::make_unique<PublishingWriter>(file.size, FTA_TRY(router_->place_sink(placement, request)).sink);
}

Result<std::unique_ptr<Upload>> ReplicaClient::open_upload(std::optional<int64_t> size) {
  if (size.value_or(1) <= 0) return make_error(ErrorCode::invalid_argument, "size {} is not positive", *size);
  const auto cached_list = context_.membership.get_nodes();
  std::set<NodeId> unavailable_ids;
  const Settings& settings = context_.config.settings;
  if (has_preferred_nodes()) {
    if (auto upload = place_upload(select_preferred_nodes(*cached_list), size, unavailable_ids)) return upload;
  }
  auto upload = place_upload(cached_list->nodes, size, unavailable_ids);
  if (upload || upload.error().code == ErrorCode::too_large) return upload;
  if (upload.error().code == ErrorCode::buffer_full && cached_list->nodes.size() > kMaxRefreshedNodeCount)
    return upload;

  // The list of nodes and the probes both lag behind a node's start, so a refusal needs current ones.
  FTA_TRY(context_.membership.refresh_nodes(settings.catalog_wait_s));
  const auto current_list = context_.membership.get_nodes();
  std::vector<std::string> candidate_urls;
  for (const NodeInfo& node : current_list->nodes) {
    const NodeInfo* cached = find_node(*cached_list, node.node_id);
    const bool was_usable = cached != nullptr && accepts_replicas(*cached) && !unavailable_ids.contains(node.node_id);
    if (accepts_replicas(node) && !was_usable) candidate_urls.push_back(node.url);
  }
  if (candidate_urls.empty()) return upload;
  spdlog::debug("placing an upload again, for {} more nodes: {}", candidate_urls.size(), upload.error().message);
  router_->get_prober().wait_until_reachable(candidate_urls, settings.peer_timeout_s);
  return place_upload(current_list->nodes, size, unavailable_ids);
}

Result<catalog::PlacedUpload> ReplicaClient::place_future_upload(int64_t size) {
  catalog::Membership& membership = context_.membership;
  const auto list = membership.get_nodes();
  const std::vector<NodeInfo> preferred_nodes =
      has_preferred_nodes() ? select_preferred_nodes(*list) : std::vector<NodeInfo>();
  const PlacementRequest placement{.size = size,
                                   .replica_count = ReplicatedUpload::kReplicaCount,
                                   .local_node_id = membership.get_node_id(),
                                   .local_available_bytes = local_->table.get_report().ingest_available_bytes};
  catalog::PlacedUpload upload{membership.get_id_generator().generate_id<FileId>()};
  FTA_TRY(place_replicas(
      has_preferred_nodes() ? preferred_nodes : list->nodes, placement, [&](const NodeInfo& node) -> Status {
        FTA_TRY(router_->check_ingest_target(node, size));
        upload.replicas.push_back({membership.get_id_generator().generate_id<ReplicaId>(), node.node_id});
        return {};
      }));
  return upload;
}

bool ReplicaClient::has_preferred_nodes() const {
  const Settings& settings = context_.config.settings;
  return settings.buffer_nodes >= kMinSampledBufferNodeCount || settings.local_archive_wait_s > 0;
}

std::vector<NodeInfo> ReplicaClient::select_preferred_nodes(const catalog::NodeList& list) {
  const std::lock_guard lock(preferred_mutex_);
  if (get_monotonic_s() >= redraw_at_s_) {
    std::mt19937_64 random(std::random_device{}());
    preferred_ids_ = draw_peers(list.nodes, list_avoided_domains(context_.config, context_.node.failure_domain),
                                kPreferredPeerCount, random);
    // While few nodes are ready, as during a start, every gateway would prefer the same ones.
    if (std::ranges::count_if(list.nodes, accepts_replicas) > context_.config.settings.buffer_nodes / 2) {
      redraw_at_s_ = get_monotonic_s() + kMeanRedrawIntervalS * (0.5 + draw_fraction());
    }
    preferred_ids_.push_back(context_.membership.get_node_id());
  }
  std::vector<NodeInfo> nodes;
  for (const NodeId node_id : preferred_ids_) {
    if (const NodeInfo* node = find_node(list, node_id)) nodes.push_back(*node);
  }
  return nodes;
}

Result<std::unique_ptr<Upload>> ReplicaClient::place_upload(std::span<const NodeInfo> nodes,
                                                            std::optional<int64_t> size,
                                                            std::set<NodeId>& unavailable_ids) {
  auto upload =
      std::make_unique<ReplicatedUpload>(*router_, size, context_.membership.get_id_generator().generate_id<FileId>());
  FTA_TRY(upload->open_replicas(nodes, local_->table.get_report().ingest_available_bytes, unavailable_ids));
  return upload;
}

}  // namespace fta::buffer
