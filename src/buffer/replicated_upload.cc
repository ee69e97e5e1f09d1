#include "buffer/replicated_upload.h"

#include <spdlog/spdlog.h>

namespace fta::buffer {

using catalog::NodeInfo;

ReplicatedUpload::ReplicatedUpload(ReplicaRouter& router, std::optional<int64_t> size, FileId file_id)
    : router_(router), file_id_(file_id), length_(size, ErrorCode::invalid_argument) {}

Status ReplicatedUpload::open_replicas(std::span<const NodeInfo> nodes, int64_t local_available_bytes,
                                       std::set<NodeId>& unavailable_ids) {
  catalog::Membership& membership = router_.get_context().membership;
  const PlacementRequest placement{.size = length_.get_declared_size().value_or(1),
                                   .replica_count = kReplicaCount,
                                   .local_node_id = membership.get_node_id(),
                                   .local_available_bytes = local_available_bytes};
  return place_replicas(nodes, placement, [&](const NodeInfo& node) {
    Status status = open_replica(node, membership.get_id_generator().generate_id<ReplicaId>());
    if (!status && status.error().code == ErrorCode::unavailable) unavailable_ids.insert(node.node_id);
    return status;
  });
}

Status ReplicatedUpload::open_placed_replicas(const std::vector<catalog::ReplicaLocation>& replicas) {
  const auto list = router_.get_context().membership.get_nodes();
  for (const catalog::ReplicaLocation& replica : replicas) {
    const NodeInfo* node = find_node(*list, replica.node_id);
    if (node == nullptr) return make_error(ErrorCode::unavailable, "node {} is not listed", replica.node_id);
    FTA_TRY(router_.check_ingest_target(*node, length_.get_declared_size().value_or(1)));
    FTA_TRY(open_replica(*node, replica.replica_id));
  }
  return {};
}

Status ReplicatedUpload::open_replica(const NodeInfo& node, ReplicaId replica_id) {
  const size_t index = locations_.size();
  sinks_.at(index) =
      FTA_TRY(router_.open_sink(node, {.key = {replica_id, file_id_}, .size = length_.get_declared_size()},
                                [this, index] { return should_abandon(index); }));
  locations_.push_back({replica_id, node.node_id});
  failure_domains_[index] = node.failure_domain;
  was_slow_[index] = router_.is_slow(node);
  if (node.node_id != router_.get_context().membership.get_node_id()) remote_index_ = index;
  may_abandon_ = locations_.size() == kReplicaCount;
  return {};
}

// The expiry of a node's lease revokes its replica, even if the node returns and its stream still works.
bool ReplicatedUpload::should_abandon(size_t index) {
  if (!may_abandon_) return false;
  const auto list = router_.get_context().membership.get_nodes();
  const NodeInfo* node = find_node(*list, locations_[index].node_id);
  if (node == nullptr) return false;
  const bool is_expired = !node->is_alive && node->node_id != router_.get_context().membership.get_node_id();
  if (!is_expired) {
    if (was_slow_[index] || !router_.is_slow(*node)) return false;
    PlacementRequest placement = router_.make_placement(SpaceClass::ingest, length_.get_declared_size().value_or(1));
    placement.excluded_domains = {failure_domains_[1 - index]};
    if (!has_fast_node(list->nodes, placement)) return false;
  }
  return may_abandon_.exchange(false);
}

template <class Operation>
Status ReplicatedUpload::apply_to_sinks(size_t first_index, const Operation& operation) {
  for (const size_t index : {first_index, 1 - first_index}) {
    Status status = sinks_[index] == nullptr ? Status() : operation(*sinks_[index]);
    if (status) continue;
    Error& error = status.error();
    if (error.code == ErrorCode::cancelled) error.code = ErrorCode::unavailable;
    if (replacement_ || !error.is_retryable() || error.code == ErrorCode::fenced) return status;
    spdlog::warn("file_id={} replacing replica {} of an upload after: {}", file_id_, locations_[index].replica_id,
                 error.message);
    may_abandon_ = false;
    sinks_[index].reset();
    replacement_.emplace(router_,
                         ReplicaReplacement::Request{file_id_, length_.get_declared_size(), locations_[1 - index],
                                                     failure_domains_[1 - index], locations_[index].node_id, error});
  }
  return {};
}

Status ReplicatedUpload::write(std::string_view data) {
  if (data.empty()) return {};
  FTA_TRY(length_.add_bytes(std::ssize(data)));
  adler32_ = compute_adler32(data, adler32_);
  return apply_to_sinks(remote_index_, [&](ReplicaSink& sink) { return sink.write(data); });
}

Result<FileRecord> ReplicatedUpload::finish() {
  FTA_TRY(length_.check_end());
  FTA_TRY(apply_to_sinks(remote_index_, std::mem_fn(&ReplicaSink::end_input)));
  std::vector<FileRecord> records;
  FTA_TRY(apply_to_sinks(1 - remote_index_, [&](ReplicaSink& sink) -> Status {
    records.push_back(FTA_TRY(sink.finish()));
    return {};
  }));
  if (replacement_) records.push_back(FTA_TRY(replacement_->finish(records.front())));
  FTA_CHECK(records.size() == kReplicaCount);
  if (records[0].size != records[1].size || records[0].adler32 != adler32_ || records[1].adler32 != adler32_) {
    return make_error(ErrorCode::corrupt, "a replica of file {} differs from the upload in size or Adler-32", file_id_);
  }
  return records.front();
}

}  // namespace fta::buffer
