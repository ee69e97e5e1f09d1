#include "buffer/pin_balancer.h"

#include <algorithm>
#include <future>

namespace fta::buffer {
namespace {

constexpr size_t kBatchSize = 2000;
constexpr size_t kThreadCount = 16;

// One pass over a batch of pinned replicas. Thread-safe.
class PinTransfers {
 public:
  PinTransfers(LocalReplicas& local, ReplicaRouter& router)
      : local_(local),
        router_(router),
        membership_(router.get_context().membership),
        replicas_(local.table.take_pinned_replicas(kBatchSize)),
        excess_bytes_(local.table.get_excess_pinned_bytes()),
        available_bytes_{{membership_.get_node_id(), 0}} {
    const auto list = membership_.get_nodes();
    for (const catalog::NodeInfo& node : list->nodes) {
      available_bytes_.emplace(node.node_id, accepts_replicas(node) ? node.buffer.recall_available_bytes : 0);
    }
  }

  Status transfer_pins(const std::stop_token& stop) {
    Status status;
    for (const ReplicaInfo* replica = take_replica(); replica != nullptr && !stop.stop_requested();
         replica = take_replica()) {
      if (const Status transfer = transfer_pin(replica->key); !transfer) status = transfer;
    }
    return status;
  }

 private:
  // Returns null once the excess is covered, or no other replica fits on any node.
  const ReplicaInfo* take_replica() {
    const std::lock_guard lock(mutex_);
    while (next_index_ < replicas_.size() && excess_bytes_ > 0 && local_.table.get_excess_pinned_bytes() > 0) {
      const ReplicaInfo& replica = replicas_[next_index_++];
      if (std::ranges::all_of(available_bytes_, [&](const auto& node) { return node.second < replica.size; })) continue;
      excess_bytes_ -= replica.size;
      return &replica;
    }
    return nullptr;
  }

  Status transfer_pin(ReplicaKey key) {
    const auto entry = membership_.get_catalog().call(catalog::LookUpEntry{.file_id = key.file_id});
    if (!entry) return entry.error().code == ErrorCode::not_found ? Status() : tl::unexpected(entry.error());
    const FileRecord file{key.file_id, entry->size, entry->adler32};
    NodeId successor_id = membership_.get_node_id();
    std::unique_lock lock(mutex_);
    for (const catalog::ReplicaLocation& replica : entry->replicas) {
      if (available_bytes_[replica.node_id] > available_bytes_[successor_id]) successor_id = replica.node_id;
    }
    if (available_bytes_[successor_id] < file.size) {
      PlacementRequest placement = router_.make_placement(SpaceClass::recall, file.size);
      for (const auto& [node_id, byte_count] : available_bytes_) {
        if (byte_count < file.size) placement.excluded_node_ids.insert(node_id);
      }
      lock.unlock();
      successor_id = FTA_TRY(copy_replica(key.replica_id, file, placement));
      lock.lock();
    }
    available_bytes_[successor_id] -= file.size;
    lock.unlock();
    FTA_TRY(membership_.get_catalog().call(
        catalog::RequestReplicaEviction{membership_.get_incarnation(), key.file_id, successor_id}));
    return {};
  }

  Result<NodeId> copy_replica(ReplicaId replica_id, const FileRecord& file, const PlacementRequest& placement) {
    const auto reader = FTA_TRY(local_.open_reader({replica_id, file, 0, file.size}));
    const PlacedSink placed = FTA_TRY(
        router_.place_sink(placement, {{.file_id = file.file_id}, SpaceClass::recall, file.size, file.adler32}));
    FTA_TRY(read_all(*reader, [&](std::string_view part) { return placed.sink->write(part); }));
    FTA_TRY(placed.sink->finish());
    ++local_.counters.copied_replica_count;
    return placed.location.node_id;
  }

  LocalReplicas& local_;
  ReplicaRouter& router_;
  catalog::Membership& membership_;
  const std::vector<ReplicaInfo> replicas_;
  std::mutex mutex_;
  size_t next_index_ = 0;
  int64_t excess_bytes_;
  std::map<NodeId, int64_t> available_bytes_;  // The reported recall space, less the pins of this pass.
};

}  // namespace

Status transfer_excess_pins(LocalReplicas& local, ReplicaRouter& router, const std::stop_token& stop) {
  if (local.table.get_excess_pinned_bytes() <= 0) return {};
  PinTransfers transfers(local, router);
  std::array<std::future<Status>, kThreadCount> results;
  for (auto& result : results) result = std::async(std::launch::async, &PinTransfers::transfer_pins, &transfers, stop);
  for (auto& result : results) FTA_TRY(result.get());
  return {};
}

}  // namespace fta::buffer
