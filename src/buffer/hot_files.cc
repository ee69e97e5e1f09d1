#include "buffer/hot_files.h"

#include <spdlog/spdlog.h>

#include <cmath>

#include "buffer/failover_reader.h"
#include "common/random.h"

namespace fta::buffer {
namespace {

using catalog::NodeInfo;

constexpr double kDemandDecayS = 10;
constexpr double kHotReadCount = 5;
constexpr double kReadCountPerNode = 16;  // A gateway shares a higher demand with other nodes.
// Also covers the reads whose lookup preceded the publication of the copy.
constexpr double kCopyRetryDelayS = 5;
// A read that starts further ahead of an arriving copy uses the other replicas.
constexpr int64_t kMaxLeadBytes = 16 << 20;

}  // namespace

NodeId HotFiles::route_read(const catalog::Entry& entry, int64_t byte_count, bool may_redirect) {
  catalog::Membership& membership = router_.get_context().membership;
  const NodeId local_id = membership.get_node_id();
  if (entry.size >= kMinBulkBytes) {
    const std::lock_guard lock(mutex_);
    const double read_count = count_read(entry, byte_count);
    const bool is_held = std::ranges::count(entry.replicas, local_id, &catalog::ReplicaLocation::node_id) > 0;
    if (read_count >= kHotReadCount && !is_held && !copies_.contains(entry.file_id) && copies_.size() < kMaxCopyCount &&
        get_monotonic_s() >= get_demand(entry.file_id).next_copy_at_s && has_space(entry)) {
      const auto copy = copies_[entry.file_id] = std::make_shared<Copy>();
      copy->replica_id = membership.get_id_generator().generate_id<ReplicaId>();
      workers_.start_task(std::bind_front(&HotFiles::run_copy, this, entry, copy));
    }
    const NodeId node_id = may_redirect ? choose_serving_node(read_count) : local_id;
    if (node_id != local_id || copies_.contains(entry.file_id)) return node_id;
  }
  return may_redirect ? router_.rank_replicas(entry.replicas).front().node_id : local_id;
}

// Another file takes the entry only by outweighing its demand, so rare reads do not displace a hot file.
double HotFiles::count_read(const catalog::Entry& entry, int64_t byte_count) {
  Demand& demand = get_demand(entry.file_id);
  const double now_s = get_monotonic_s();
  demand.read_count *= std::exp((std::exchange(demand.updated_at_s, now_s) - now_s) / kDemandDecayS);
  const double fraction = static_cast<double>(byte_count) / static_cast<double>(entry.size);
  demand.read_count += demand.file_id == entry.file_id ? fraction : -fraction;
  if (demand.read_count < 0) demand = {entry.file_id, -demand.read_count, now_s};
  return demand.file_id == entry.file_id ? demand.read_count : 0;
}

// Draws among this node and as many of its successors as the demand calls for. Each then gets enough reads to make a
// copy, and gateways with equal demand exchange equal shares.
NodeId HotFiles::choose_serving_node(double read_count) const {
  const catalog::Membership& membership = router_.get_context().membership;
  std::vector<NodeId> node_ids = {membership.get_node_id()};
  const auto node_count = static_cast<size_t>(std::ceil(read_count / kReadCountPerNode));
  if (node_count <= 1) return node_ids.front();
  const auto list = membership.get_nodes();
  const size_t local_index = std::ranges::find(list->nodes, node_ids.front(), &NodeInfo::node_id) - list->nodes.begin();
  for (size_t step = 1; step < list->nodes.size() && node_ids.size() < node_count; ++step) {
    const NodeInfo& node = list->nodes[(local_index + step) % list->nodes.size()];
    if (accepts_replicas(node) && router_.get_distance(node.node_id) < Distance::slow) node_ids.push_back(node.node_id);
  }
  return node_ids[static_cast<size_t>(draw_fraction() * static_cast<double>(node_ids.size()))];
}

// A copy must not make the node refuse other files. One of a file that is not archived yet cannot be evicted.
bool HotFiles::has_space(const catalog::Entry& entry) const {
  const catalog::Membership& membership = router_.get_context().membership;
  const auto list = membership.get_nodes();
  const NodeInfo* node = find_node(*list, membership.get_node_id());
  const catalog::BufferReport report = local_.table.get_report();
  return node != nullptr && !node->is_draining && !router_.is_slow(*node) &&
         report.recall_available_bytes >= 2 * entry.size &&
         (entry.locality == catalog::Locality::disk_and_tape ||
          report.ingest_available_bytes - entry.size >= report.capacity_bytes / 2);
}

void HotFiles::run_copy(const catalog::Entry& entry, const std::shared_ptr<Copy>& copy) {
  const Result<FileRecord> outcome = write_copy(entry, *copy);
  if (outcome) {
    ++local_.counters.hot_replica_count;
  } else {
    spdlog::info("file_id={} is in high demand, but its copy failed: {}", entry.file_id, outcome.error().message);
  }
  copy->promise.set_value(outcome);
  const std::lock_guard lock(mutex_);
  copies_.erase(entry.file_id);
  get_demand(entry.file_id).next_copy_at_s = get_monotonic_s() + kCopyRetryDelayS;
}

Result<FileRecord> HotFiles::write_copy(const catalog::Entry& entry, Copy& copy) {
  const FileRecord file{entry.file_id, entry.size, entry.adler32};
  const auto sink =
      FTA_TRY(local_.open_sink({{copy.replica_id, file.file_id}, SpaceClass::recall, file.size, file.adler32}));
  const auto reader = FTA_TRY(client_.open_bulk_reader(file, entry.replicas));
  FTA_TRY(read_all(*reader, [&](std::string_view part) -> Status {
    if (is_stopping_) return make_error(ErrorCode::unavailable, "the node is stopping");
    copy.written_bytes += std::ssize(part);
    return sink->write(part);
  }));
  FTA_TRY(sink->finish());
  copy.reference = FTA_TRY(local_.open_reader({copy.replica_id, file}));
  return file;
}

Result<std::unique_ptr<ReplicaReader>> HotFiles::open_reader(const catalog::Entry& entry, int64_t offset,
                                                             int64_t length) {
  const FileRecord file{entry.file_id, entry.size, entry.adler32};
  std::unique_lock lock(mutex_);
  const auto found = copies_.find(entry.file_id);
  const std::shared_ptr<const Copy> copy = found == copies_.end() ? nullptr : found->second;
  lock.unlock();
  if (copy == nullptr || offset > copy->written_bytes + kMaxLeadBytes) {
    return client_.open_reader(file, entry.replicas, offset, length);
  }
  std::vector<catalog::ReplicaLocation> replicas = router_.rank_replicas(entry.replicas);
  replicas.insert(replicas.begin(), {copy->replica_id, router_.get_context().membership.get_node_id()});
  const auto open_replica = [this, copy](NodeId node_id,
                                         const ReadRequest& request) -> Result<std::unique_ptr<ReplicaReader>> {
    if (request.replica_id != copy->replica_id) return router_.open_reader(node_id, request);
    return std::make_unique<FollowingReader>(request, copy->outcome,
                                             [this](const ReadRequest& range) { return local_.open_reader(range); });
  };
  return std::make_unique<FailoverReader>(ReadRequest{.file = file, .offset = offset, .length = length},
                                          std::move(replicas), open_replica);
}

}  // namespace fta::buffer
