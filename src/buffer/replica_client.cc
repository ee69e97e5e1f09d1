#include "buffer/replica_client.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "buffer/failover_reader.h"
#include "buffer/local_replicas.h"
#include "buffer/peers.h"
#include "buffer/placement.h"
#include "buffer/upload.h"
#include "common/clock.h"
#include "common/random.h"
#include "node/context.h"

namespace fta::buffer {
namespace {

using catalog::NodeInfo;
using catalog::ReplicaLocation;

constexpr int kUploadReplicaCount = 2;
// In a larger cluster that is full, a list of nodes for each refusal would overload the catalog.
constexpr size_t kMaxRefreshedNodeCount = 32;
constexpr size_t kPreferredPeerCount = 8;
constexpr int kMinSampledBufferNodeCount = 32;  // With fewer, all are candidates for each upload.
constexpr double kMeanRedrawIntervalS = 30;

bool is_member(const catalog::Membership& membership, const std::string& url) {
  return std::ranges::any_of(membership.get_nodes()->nodes,
                             [&](const NodeInfo& node) { return node.url == url && !node.is_removed; });
}

// Copies one stream to its sinks, and checks its length first, so that a wrong one is not taken for a node's failure.
class SinkGroup {
 public:
  SinkGroup(std::optional<int64_t> size, ErrorCode size_error) : declared_size_(size), size_error_(size_error) {}

  // The local sink goes last: the others then work while it does.
  void add_sink(std::unique_ptr<ReplicaSink> sink, bool is_local) {
    sinks_.insert(is_local ? sinks_.end() : sinks_.begin(), std::move(sink));
  }

  Status write(std::string_view data) {
    if (data.empty()) return {};
    size_ += std::ssize(data);
    if (size_ > declared_size_.value_or(size_)) return reject_size();
    for (const auto& sink : sinks_) FTA_TRY(sink->write(data));
    return {};
  }

  Result<FileRecord> finish() {
    if (size_ == 0 || size_ != declared_size_.value_or(size_)) return reject_size();
    for (const auto& sink : sinks_) FTA_TRY(sink->end_input());
    const FileRecord record = FTA_TRY(sinks_.back()->finish());
    for (size_t index = 0; index + 1 < sinks_.size(); ++index) {
      const FileRecord other = FTA_TRY(sinks_[index]->finish());
      if (other.size != record.size || other.adler32 != record.adler32) {
        return make_error(ErrorCode::corrupt, "the replicas of file {} differ in size or Adler-32", record.file_id);
      }
    }
    return record;
  }

 private:
  tl::unexpected<Error> reject_size() const {
    return make_error(size_error_, "received {} bytes, expected {}", size_, declared_size_.value_or(1));
  }

  const std::optional<int64_t> declared_size_;
  const ErrorCode size_error_;
  int64_t size_ = 0;
  std::vector<std::unique_ptr<ReplicaSink>> sinks_;
};

struct ReplicatedUpload final : Upload {
  ReplicatedUpload(FileId file_id, std::optional<int64_t> size)
      : id(file_id), sinks(size, ErrorCode::invalid_argument) {}

  FileId get_file_id() const override { return id; }
  const std::vector<ReplicaLocation>& get_replicas() const override { return locations; }
  Status write(std::string_view data) override { return sinks.write(data); }
  Result<FileRecord> finish() override { return sinks.finish(); }

  const FileId id;
  std::vector<ReplicaLocation> locations;
  SinkGroup sinks;
};

struct PublishingWriter final : ReplicaWriter {
  explicit PublishingWriter(int64_t size) : sinks(size, ErrorCode::digest_mismatch) {}

  Status write(std::string_view data) override { return sinks.write(data); }
  Status finish() override {
    FTA_TRY(sinks.finish());
    return {};
  }

  SinkGroup sinks;
};

}  // namespace

ReplicaClient::ReplicaClient(node::NodeContext& context, LocalReplicas* local)
    : context_(context),
      local_(local),
      peers_(std::make_unique<Peers>(context.client, node::make_client_options(context.config),
                                     context.config.settings.peer_timeout_s,
                                     std::bind_front(is_member, std::cref(context.membership)))) {}

ReplicaClient::~ReplicaClient() = default;

Result<std::unique_ptr<ReplicaReader>> ReplicaClient::open_reader(const FileRecord& file,
                                                                  const std::vector<ReplicaLocation>& replicas,
                                                                  int64_t offset, int64_t length) {
  FTA_CHECK(offset >= 0 && length >= 0 && length <= file.size - offset);
  const auto nodes = context_.membership.get_nodes();
  // The local replica, then one in this failure domain. Among equals, a busy node is less likely to be first.
  thread_local std::mt19937_64 random(std::random_device{}());
  std::vector<std::tuple<int, double, const ReplicaLocation*>> costs;
  for (const ReplicaLocation& replica : replicas) {
    const NodeInfo* node = find_node(*nodes, replica.node_id);
    const int tier = replica.node_id == context_.membership.get_node_id()   ? 0
                     : node == nullptr || !is_reachable(*node)              ? 3
                     : node->failure_domain == context_.node.failure_domain ? 1
                                                                            : 2;
    costs.emplace_back(tier, node == nullptr ? 0 : draw_read_cost(*node, random), &replica);
  }
  std::sort(costs.begin(), costs.end());
  std::vector<ReplicaLocation> ranking;
  ranking.reserve(costs.size());
  for (const auto& cost : costs) ranking.push_back(*std::get<2>(cost));

  auto reader =
      std::make_unique<FailoverReader>(ReadRequest{.file = file, .offset = offset, .length = length},
                                       std::move(ranking), std::bind_front(&ReplicaClient::open_replica, this));
  FTA_TRY(reader->open());
  return reader;
}

Result<std::unique_ptr<ReplicaWriter>> ReplicaClient::open_writer(const FileRecord& file,
                                                                  catalog::SpaceClass space_class,
                                                                  const std::optional<std::string>& excluded_domain) {
  PlacementRequest placement{.space_class = space_class, .size = file.size};
  if (excluded_domain) placement.excluded_domains.insert(*excluded_domain);
  for (const NodeConfig& node : context_.config.nodes) {
    // The nodes of a local cluster share a host, but stand for separate machines.
    if (node.host == context_.node.host && node.failure_domain == context_.node.failure_domain) {
      placement.colocated_node_names.insert(node.name);
    }
  }
  auto writer = std::make_unique<PublishingWriter>(file.size);
  FTA_TRY(place_replicas(context_.membership.get_nodes()->nodes, placement, [&](const NodeInfo& node) -> Status {
    const ReplicaKey key{context_.membership.get_id_generator().generate_id<ReplicaId>(), file.file_id};
    writer->sinks.add_sink(FTA_TRY(open_sink(node, {key, space_class, file.size, file.adler32})), false);
    return {};
  }));
  return writer;
}

Result<std::unique_ptr<Upload>> ReplicaClient::open_upload(std::optional<int64_t> size) {
  if (size.value_or(1) <= 0) return make_error(ErrorCode::invalid_argument, "size {} is not positive", *size);
  const auto cached_list = context_.membership.get_nodes();
  std::set<NodeId> unavailable_ids;
  if (context_.config.settings.buffer_nodes >= kMinSampledBufferNodeCount) {
    if (auto upload = place_upload(select_preferred_nodes(*cached_list), size, unavailable_ids)) return upload;
  }
  auto upload = place_upload(cached_list->nodes, size, unavailable_ids);
  if (upload || upload.error().code == ErrorCode::too_large) return upload;
  if (upload.error().code == ErrorCode::buffer_full && cached_list->nodes.size() > kMaxRefreshedNodeCount)
    return upload;

  // The list of nodes and the probes both lag behind a node's start, so a refusal needs current ones.
  const Settings& settings = context_.config.settings;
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
  peers_->wait_until_reachable(candidate_urls, settings.peer_timeout_s);
  return place_upload(current_list->nodes, size, unavailable_ids);
}

std::vector<NodeInfo> ReplicaClient::select_preferred_nodes(const catalog::NodeList& list) {
  const std::lock_guard lock(preferred_mutex_);
  if (get_monotonic_s() >= redraw_at_s_) {
    std::mt19937_64 random(std::random_device{}());
    preferred_ids_ = draw_peers(list.nodes, context_.node.failure_domain, kPreferredPeerCount, random);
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
  catalog::Membership& membership = context_.membership;
  const PlacementRequest placement{.size = size.value_or(1),
                                   .replica_count = kUploadReplicaCount,
                                   .local_node_id = membership.get_node_id(),
                                   .local_available_bytes = local_->table.get_report().ingest_available_bytes};
  auto upload = std::make_unique<ReplicatedUpload>(membership.get_id_generator().generate_id<FileId>(), size);
  FTA_TRY(place_replicas(nodes, placement, [&](const NodeInfo& node) -> Status {
    const ReplicaKey key{membership.get_id_generator().generate_id<ReplicaId>(), upload->id};
    auto sink = open_sink(node, {.key = key, .size = size});
    if (!sink && sink.error().code == ErrorCode::unavailable) unavailable_ids.insert(node.node_id);
    upload->sinks.add_sink(FTA_TRY(std::move(sink)), node.node_id == membership.get_node_id());
    upload->locations.push_back({key.replica_id, node.node_id});
    return {};
  }));
  return upload;
}

Result<std::unique_ptr<ReplicaReader>> ReplicaClient::open_replica(NodeId node_id, const ReadRequest& request) {
  if (local_ != nullptr && node_id == context_.membership.get_node_id()) return local_->open_reader(request);
  return peers_->open_reader(node_id, FTA_TRY(context_.membership.look_up_url(node_id)), request);
}

Result<std::unique_ptr<ReplicaSink>> ReplicaClient::open_sink(const NodeInfo& node, const SinkRequest& request) {
  if (local_ != nullptr && node.node_id == context_.membership.get_node_id()) return local_->open_sink(request);
  if (!is_reachable(node)) return make_error(ErrorCode::unavailable, "it does not answer");
  return peers_->open_sink(node.node_id, node.url, request);
}

bool ReplicaClient::is_reachable(const NodeInfo& node) const { return peers_->is_reachable(node.url); }

}  // namespace fta::buffer
