#include "buffer/repairer.h"

#include <spdlog/spdlog.h>

#include <cmath>

#include "buffer/inventory.h"
#include "catalog/repair_operations.h"
#include "common/fault_point.h"

namespace fta::buffer {
namespace {

using catalog::ReplicaRecord;

constexpr int kCopyThreadCount = 8;
constexpr double kRetryDelayS = 0.5;
constexpr double kQuarantineLifetimeS = 7 * 86'400;
constexpr int kQuarantineCapacityDivisor = 50;

}  // namespace

Repairer::Repairer(node::NodeContext& context, LocalReplicas& local, ReplicaClient& client)
    : context_(context), local_(local), client_(client) {
  for (int index = 0; index < kCopyThreadCount; ++index) {
    threads_.emplace_back(std::bind_front(&Repairer::serve_copy_requests, this));
  }
  threads_.push_back(run_periodically(0.1, std::bind_front(&Repairer::check_suspects, this)));
  threads_.push_back(run_periodically(0.1, [this](const std::stop_token& stop) {
    local_.wait_for_fault(stop);
    local_.probe_disk();
  }));
  threads_.push_back(run_periodically(0, std::bind_front(&Repairer::scrub_replicas, this)));
  threads_.push_back(run_periodically(5, [this](const std::stop_token&) {
    trim_quarantine();
    local_.store.update_foreign_file_count();
  }));
}

void Repairer::serve_copy_requests(const std::stop_token& stop) {
  ErrorCode logged_code = ErrorCode::internal;
  while (const std::optional<ReplicaId> replica_id = local_.table.take_copy_request(stop)) {
    const Status status = copy_replica(*replica_id);
    if (status) {
      logged_code = ErrorCode::internal;
      continue;
    }
    if (std::exchange(logged_code, status.error().code) != status.error().code) {
      spdlog::warn("retrying the copy of replica {} after: {}", *replica_id, status.error().message);
    }
    sleep_for(kRetryDelayS, stop);
    local_.table.repeat_copy_request(*replica_id);
  }
}

Status Repairer::copy_replica(ReplicaId replica_id) {
  const std::optional<ReplicaInfo> info = local_.table.find(replica_id);
  if (!info) return {};
  const Result<catalog::Entry> entry = context_.get_catalog().call(catalog::LookUpEntry{.file_id = info->key.file_id});
  if (!entry) return entry.error().code == ErrorCode::not_found ? Status() : tl::unexpected(entry.error());
  // A pinned replica leaves a draining node for any other. Any other replica needs a second failure domain.
  const bool is_move = info->state == catalog::ReplicaState::recall;
  const auto excluded_domain = is_move ? std::nullopt : std::optional(context_.node.failure_domain);
  const auto has_copy = [&](const catalog::NodeInfo& node) {
    return node.failure_domain != excluded_domain && node.node_id != context_.membership.get_node_id() &&
           !(is_move && node.is_draining) &&
           std::ranges::count(entry->replicas, node.node_id, &catalog::ReplicaLocation::node_id) > 0;
  };
  // Another copy, or a node's return, can have overtaken the notice.
  const auto node_list = context_.membership.get_nodes();
  if (entry->replicas.size() < 2 || std::ranges::none_of(node_list->nodes, has_copy)) {
    const FileRecord file{entry->file_id, entry->size, entry->adler32};
    const auto reader =
        FTA_TRY(client_.open_reader(file, {{replica_id, context_.membership.get_node_id()}}, 0, file.size));
    const auto writer = FTA_TRY(client_.open_writer(file, info->space_class, excluded_domain));
    FTA_TRY(read_all(*reader, [&](std::string_view part) { return writer->write(part); }));
    FTA_TRY(writer->finish());
    ++local_.counters.copied_replica_count;
  }
  if (is_move) {
    FTA_TRY(context_.get_catalog().call(
        catalog::RequestReplicaEviction{context_.membership.get_incarnation(), entry->file_id}));
  }
  return {};
}

void Repairer::check_suspects(const std::stop_token& stop) {
  local_.wait_for_fault(stop);
  std::vector<ReplicaRecord> undecided;
  while (const std::optional<ReplicaRecord> replica = local_.take_suspect()) {
    if (const Status status = check_suspect(*replica, stop); !status) {
      if (stop.stop_requested()) return;
      if (undecided.empty())
        spdlog::error("file_id={} retrying a repair: {}", replica->file_id, status.error().message);
      undecided.push_back(*replica);
    }
  }
  for (const ReplicaRecord& replica : undecided) local_.add_suspect(replica);
  if (!undecided.empty()) sleep_for(2 * kRetryDelayS, stop);
}

// Only `corrupt` is evidence of wrong bytes. Any other error, such as EIO or EMFILE, can be transient, so it never
// costs a file its last copy.
Status Repairer::check_suspect(const ReplicaRecord& replica, const std::stop_token& stop) {
  Status verification = verify_replica(replica, INFINITY, stop);
  const auto is_resolved = [&] { return verification || verification.error().code == ErrorCode::cancelled; };
  if (is_resolved()) return {};
  std::optional<ReplicaId> verified_replica_id;
  if (verification.error().code != ErrorCode::corrupt) {
    const auto entry =
        context_.get_catalog().call(catalog::LookUpEntry{.file_id = replica.file_id, .include_details = true});
    if (!entry) return entry.error().code == ErrorCode::not_found ? Status() : tl::unexpected(entry.error());
    verified_replica_id = find_other_readable_replica(replica, entry->replicas);
    if (!verified_replica_id && std::ranges::none_of(entry->tape_copies, &catalog::TapeCopy::is_healthy)) {
      return verification;
    }
    verification = verify_replica(replica, INFINITY, stop);
    if (is_resolved()) return {};
  }
  // A disk that fails every read must refuse the replacement, which the report causes.
  local_.sync_test_write(/*reads_back=*/true);
  FTA_FAULT_POINT("repair.before_report");
  const ReplicaKey key{replica.replica_id, replica.file_id};
  const Incarnation incarnation = context_.membership.get_incarnation();
  if (verification.error().code == ErrorCode::corrupt) {
    FTA_TRY(context_.get_catalog().call(catalog::ReportLostReplicas{incarnation, {key}}));
  } else {
    const bool is_removed =
        FTA_TRY(context_.get_catalog().call(catalog::ReportUnreadableReplica{incarnation, key, verified_replica_id}));
    if (!is_removed) return verification;
  }
  spdlog::error("file_id={} quarantining replica {}: {}", replica.file_id, replica.replica_id,
                verification.error().message);
  local_.table.mark_lost(replica.replica_id);
  ++local_.counters.lost_replica_count;
  return {};
}

// Returns the first of `locations`, other than `replica`, that can be read in full.
std::optional<ReplicaId> Repairer::find_other_readable_replica(const ReplicaRecord& replica,
                                                               const std::vector<catalog::ReplicaLocation>& locations) {
  for (const catalog::ReplicaLocation& location : locations) {
    if (location.replica_id == replica.replica_id) continue;
    const auto reader = client_.open_reader(get_file_record(replica), {location}, 0, replica.size);
    if (reader && read_all(**reader, [](std::string_view) { return Status(); })) return location.replica_id;
  }
  return std::nullopt;
}

// Takes no reference, so that it neither blocks an eviction nor counts as a use. Fails with `cancelled` if the replica
// is removed meanwhile.
Status Repairer::verify_replica(const ReplicaRecord& replica, double rate_bytes_per_s, const std::stop_token& stop) {
  const auto check_removal = [&]() -> Status {
    const std::optional<ReplicaInfo> info = local_.table.find(replica.replica_id);
    if (info && info->state != ReplicaState::removed && !stop.stop_requested()) return {};
    return make_error(ErrorCode::cancelled, "replica {} has been removed", replica.replica_id);
  };
  FTA_TRY(check_removal());
  Status status = local_.open_file(replica.replica_id, get_file_record(replica)).and_then([&](auto file) {
    return file.verify_blocks([&](int64_t byte_count) {
      local_.counters.scrubbed_bytes += byte_count;
      // A short block costs a seek like a full one.
      if (std::isfinite(rate_bytes_per_s)) sleep_for(kBlockBytes / rate_bytes_per_s, stop);
      return check_removal();
    });
  });
  FTA_TRY(check_removal());
  return status;
}

void Repairer::scrub_replicas(const std::stop_token& stop) {
  const Settings& settings = context_.config.settings;
  if (!sleep_for(std::max(settings.scrub_pause_s, 0.1), stop)) return;
  const Status status = visit_recorded_replicas(context_, [&](const std::vector<ReplicaRecord>& replicas) -> Status {
    for (const ReplicaRecord& replica : replicas) {
      const Status verification = verify_replica(replica, static_cast<double>(settings.scrub_rate_bytes_per_s), stop);
      if (stop.stop_requested()) return make_error(ErrorCode::cancelled, "the node is stopping");
      if (!verification && verification.error().code != ErrorCode::cancelled) local_.add_suspect(replica);
    }
    return {};
  });
  if (!status && !stop.stop_requested()) spdlog::warn("the scrub restarts after: {}", status.error().message);
}

void Repairer::trim_quarantine() {
  const int64_t max_bytes = context_.config.settings.buffer_capacity_bytes / kQuarantineCapacityDivisor;
  if (const Status status = local_.store.trim_quarantine(max_bytes, kQuarantineLifetimeS); !status) {
    spdlog::error("retrying to trim the quarantine after: {}", status.error().message);
  }
}

}  // namespace fta::buffer
