#include "buffer/replica_replacement.h"

#include <spdlog/spdlog.h>

#include "common/progress.h"

namespace fta::buffer {
namespace {

constexpr int kEarlyAttemptCount = 3;
constexpr double kRetryDelayS = 2;

}  // namespace

ReplicaReplacement::ReplicaReplacement(ReplicaRouter& router, Request request)
    : router_(router),
      request_(std::move(request)),
      copy_(std::async(std::launch::async, &ReplicaReplacement::copy_with_retries, this)) {}

ReplicaReplacement::~ReplicaReplacement() {
  if (!copy_.valid()) return;
  is_cancelled_ = true;
  survivor_promise_.set_value(make_error(ErrorCode::cancelled, "the upload has ended"));
  const ExpectedWait wait;
  copy_.wait();
}

Result<FileRecord> ReplicaReplacement::finish(const FileRecord& survivor_record) {
  survivor_promise_.set_value(survivor_record);
  const ExpectedWait wait;
  return copy_.get().map_error([&](const Error& error) {
    return Error{request_.failure.code,
                 fmt::format("{}; and no other node took the replica: {}", request_.failure.message, error.message)};
  });
}

// The last attempt waits for the whole file. A node may have returned by then, and a client that is too slow to keep
// the new stream from its idle timeout no longer matters.
Result<FileRecord> ReplicaReplacement::copy_with_retries() {
  record_failure(request_.failed_node_id, request_.failure);
  for (int attempt = 0; attempt < kEarlyAttemptCount; ++attempt) {
    Result<FileRecord> record = copy_survivor();
    if (record || is_cancelled_) return record;
    spdlog::info("file_id={} retrying to replace a replica after: {}", request_.file_id, record.error().message);
    if (survivor_outcome_.wait_for(Seconds(kRetryDelayS)) == std::future_status::ready) break;
  }
  FTA_TRY(survivor_outcome_.get());
  FTA_TRY(refresh_candidates());
  return copy_survivor();
}

// The list of nodes and the probes both lag behind the restart of the failed node, so a refusal needs current ones.
Status ReplicaReplacement::refresh_candidates() {
  const node::NodeContext& context = router_.get_context();
  FTA_TRY(context.membership.refresh_nodes(context.config.settings.catalog_wait_s));
  const auto list = context.membership.get_nodes();
  if (const catalog::NodeInfo* node = find_node(*list, request_.failed_node_id);
      node != nullptr && accepts_replicas(*node)) {
    router_.get_prober().wait_until_reachable({node->url}, context.config.settings.peer_timeout_s);
  }
  return {};
}

// A node that was only unavailable gets another chance, because it may have restarted.
void ReplicaReplacement::record_failure(NodeId node_id, const Error& error) {
  if (error.code != ErrorCode::unavailable) excluded_node_ids_.insert(node_id);
}

Result<FileRecord> ReplicaReplacement::copy_survivor() {
  catalog::Membership& membership = router_.get_context().membership;
  PlacementRequest placement = router_.make_placement(SpaceClass::ingest, request_.size.value_or(1));
  placement.excluded_domains = {request_.survivor_domain};
  placement.excluded_node_ids = excluded_node_ids_;
  const PlacedSink placed =
      FTA_TRY(router_.place_sink(placement, {.key = {.file_id = request_.file_id}, .size = request_.size},
                                 [this] { return is_cancelled_.load(); }));
  FTA_TRY(membership.get_catalog().call(
      catalog::ReplaceUploadReplica{request_.file_id, request_.survivor.replica_id, placed.location}));

  FollowingReader reader(
      {request_.survivor.replica_id, {request_.file_id}, 0, std::numeric_limits<int64_t>::max()}, survivor_outcome_,
      [&](const ReadRequest& range) { return router_.open_reader(request_.survivor.node_id, range); });
  return read_all(reader, [&](std::string_view part) { return placed.sink->write(part); })
      .and_then([&] { return placed.sink->finish(); })
      .or_else([&](const Error& error) {
        // The stream is idle for as long as the client is slow, so a timeout says nothing about its node.
        if (error.code != ErrorCode::timeout) record_failure(placed.location.node_id, error);
      });
}

}  // namespace fta::buffer
