#include "buffer/state_follower.h"

#include <spdlog/spdlog.h>

#include "common/fault_point.h"

namespace fta::buffer {
namespace {

constexpr size_t kBatchSize = 2000;
constexpr size_t kMaxDeferredCount = 20'000;
constexpr double kRetryDelayS = 0.5;
constexpr double kSlowPollIntervalS =
    2;  // While the catalog holds notices: it confirms them, and covers lost wake-ups.
constexpr double kResolveIntervalS = 2;

bool is_draining(const catalog::Membership& membership) {
  const auto nodes = membership.get_nodes();
  const catalog::NodeInfo* node = catalog::find_node(*nodes, membership.get_node_id());
  return node != nullptr && node->is_draining;
}

bool has_unlink_error(const ReplicaTable& table, ReplicaId replica_id) {
  const std::optional<ReplicaInfo> info = table.find(replica_id);
  return info && info->has_unlink_error;
}

}  // namespace

void halt_if_unknown(node::NodeContext& context, ReplicaId replica_id, ReplicaState state) {
  if (state != ReplicaState::unknown) return;
  context.membership.halt_cluster(fmt::format("node {} holds replica {} of a file that the catalog has never issued",
                                              context.node.name, replica_id));
}

StateFollower::StateFollower(node::NodeContext& context, LocalReplicas& local)
    : context_(context),
      local_(local),
      unlinker_(std::bind_front(&StateFollower::unlink_removed_replicas, this)),
      follower_(std::bind_front(&StateFollower::follow_catalog, this)) {}

void StateFollower::follow_catalog(const std::stop_token& stop) {
  catalog::WakeUps::Listener listener(context_.membership.get_wake_ups(), catalog::WakeUp::notices);
  double polled_at_s = 0;
  for (Status status; !stop.stop_requested();) {
    const bool is_requested = local_.poll_trigger.begin_poll(context_.config.settings.notice_poll_interval_s, stop);
    if (stop.stop_requested()) return;
    const bool is_poll_due =
        listener.wait_for_wake_up(0) || is_requested || !status ||
        (context_.membership.has_orders() && get_monotonic_s() >= polled_at_s + kSlowPollIntervalS);
    if (is_poll_due) polled_at_s = get_monotonic_s();
    status = (is_poll_due ? poll_notices() : Status{})
                 .and_then([&] { return evict_replicas(); })
                 .and_then([&] { return abort_stale_uploads(); })
                 .and_then([&] { return resolve_replicas_in_doubt(); });
    if (!status && sleep_for(kRetryDelayS, stop)) {
      spdlog::warn("retrying to follow the catalog after: {}", status.error().message);
    }
  }
}

bool StateFollower::apply_state(ReplicaId replica_id, ReplicaState state, std::optional<bool> needs_copy) {
  halt_if_unknown(context_, replica_id, state);
  return local_.table.set_state(replica_id, state, needs_copy);
}

Status StateFollower::poll_notices() {
  catalog::PollReplicaNotices poll{.incarnation = context_.membership.get_incarnation(),
                                   .after_notice_id = after_notice_id_};
  std::erase_if(deferred_notices_, [&](const auto& notice) {
    if (has_unlink_error(local_.table, notice.second)) return true;
    const bool is_unlinked = !local_.table.find(notice.second);
    (is_unlinked ? confirmed_notice_ids_ : poll.deferred_notice_ids).push_back(notice.first);
    return is_unlinked;
  });
  poll.confirmed_notice_ids = confirmed_notice_ids_;
  poll.limit = static_cast<int>(std::min<size_t>(poll.limit, kMaxDeferredCount - deferred_notices_.size()));
  const std::vector<catalog::ReplicaNotice> notices = FTA_TRY(context_.get_catalog().call(poll));
  confirmed_notice_ids_.clear();
  FTA_TRY(report_absent_replicas(notices));
  for (const catalog::ReplicaNotice& notice : notices) {
    if (notice.state == ReplicaState::removed && has_unlink_error(local_.table, notice.replica_id)) {
      after_notice_id_ = notice.notice_id;
    } else if (apply_state(notice.replica_id, notice.state, notice.needs_copy) &&
               notice.state == ReplicaState::removed) {
      deferred_notices_.emplace(notice.notice_id, notice.replica_id);
    } else {
      confirmed_notice_ids_.push_back(notice.notice_id);
    }
  }
  if (std::ssize(notices) < poll.limit) {
    after_notice_id_ = 0;
    local_.poll_trigger.mark_drained();
  } else if (poll.limit > 0) {
    local_.poll_trigger.request_poll();
  }
  return {};
}

// An abandoned attempt of PublishReplica can commit after its replica has been removed, and record it again.
Status StateFollower::report_absent_replicas(const std::vector<catalog::ReplicaNotice>& notices) {
  catalog::ReportLostReplicas report{context_.membership.get_incarnation()};
  for (const catalog::ReplicaNotice& notice : notices) {
    if (is_unrecorded(notice.state)) continue;
    const std::optional<ReplicaInfo> info = local_.table.find(notice.replica_id);
    if (!info || info->state == ReplicaState::removed) report.replicas.push_back({notice.replica_id, notice.file_id});
  }
  if (!report.replicas.empty()) FTA_TRY(context_.get_catalog().call(report));
  return {};
}

Status StateFollower::evict_replicas() {
  const int64_t capacity_bytes = context_.config.settings.buffer_capacity_bytes;
  const Status disk_status = local_.get_disk_status();
  int64_t extra_bytes = 0;
  if (!disk_status && disk_status.error().code == ErrorCode::buffer_full) extra_bytes = capacity_bytes / 100 + 1;
  if (is_draining(context_.membership)) extra_bytes = capacity_bytes;
  const std::vector<ReplicaKey> keys = local_.table.claim_evictions(extra_bytes, kBatchSize);
  if (keys.empty()) return {};

  FTA_FAULT_POINT("evict.before_commit");
  const auto states = context_.get_catalog().call(catalog::EvictReplicas{context_.membership.get_incarnation(), keys});
  FTA_FAULT_POINT("evict.after_commit");
  // After an unknown outcome, readers are admitted again: a late `removed` notice still waits for their references.
  for (size_t index = 0; index < keys.size(); ++index) {
    if (states) apply_state(keys[index].replica_id, states->at(index));
    local_.table.cancel_claim(keys[index].replica_id);
  }
  if (!states) return tl::unexpected(states.error());
  local_.counters.evicted_replica_count += std::ranges::count(*states, ReplicaState::removed);
  if (keys.size() == kBatchSize || local_.table.needs_eviction()) local_.poll_trigger.request_poll();
  return {};
}

// A commit leaves no notice, so most of these replicas turn out to be `ingest`.
Status StateFollower::abort_stale_uploads() {
  const std::vector<ReplicaKey> keys =
      local_.table.list_stale_uploads(context_.config.settings.upload_commit_timeout_s, kBatchSize);
  if (keys.empty()) return {};
  FTA_FAULT_POINT("write.before_cleanup");
  FTA_TRY(resolve_replicas(keys));
  FTA_FAULT_POINT("write.after_cleanup");
  return {};
}

Status StateFollower::resolve_replicas_in_doubt() {
  const std::vector<ReplicaKey> keys = local_.table.take_replicas_in_doubt(kResolveIntervalS, kBatchSize);
  return keys.empty() ? Status() : resolve_replicas(keys);
}

Status StateFollower::resolve_replicas(const std::vector<ReplicaKey>& keys) {
  const auto states =
      FTA_TRY(context_.get_catalog().call(catalog::ResolveReplicas{context_.membership.get_incarnation(), keys, true}));
  for (size_t index = 0; index < keys.size(); ++index) apply_state(keys[index].replica_id, states.at(index));
  return {};
}

void StateFollower::unlink_removed_replicas(const std::stop_token& stop) {
  while (!stop.stop_requested()) unlink_replicas(local_.table.claim_removed(kBatchSize, stop));
}

void StateFollower::unlink_replicas(const std::vector<ReplicaInfo>& replicas) {
  if (replicas.empty()) return;
  const auto record_error = [&](ReplicaKey key, const Error& error) {
    if (const auto info = local_.table.find(key.replica_id); info && !info->has_unlink_error) {
      spdlog::error("file_id={} retrying to unlink a replica after: {}", key.file_id, error.message);
    }
    local_.table.record_unlink_error(key.replica_id);
  };
  FTA_FAULT_POINT("evict.before_unlink");
  std::vector<ReplicaKey> keys;
  for (const ReplicaInfo& replica : replicas) {
    if (const Status status = local_.remove_replica_file(replica)) {
      keys.push_back(replica.key);
    } else {
      record_error(replica.key, status.error());
    }
  }
  const std::vector<Status> statuses = local_.store.sync_names(keys);
  FTA_FAULT_POINT("evict.after_unlink");
  for (size_t index = 0; index < keys.size(); ++index) {
    if (statuses[index]) {
      local_.table.erase(keys[index].replica_id);
    } else {
      record_error(keys[index], statuses[index].error());
    }
  }
}

}  // namespace fta::buffer
