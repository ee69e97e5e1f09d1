#include "buffer/inventory.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <map>
#include <set>
#include <unordered_map>

#include "buffer/state_follower.h"
#include "common/fault_point.h"
#include "node/audit_route.h"

namespace fta::buffer {
namespace {

using catalog::ReplicaRecord;

constexpr size_t kBatchSize = 5000;
constexpr size_t kMaxViolationCount = 10'000;

// Calls `visit` with the catalog's state of each replica. `operation` supplies the options.
Status resolve_replicas(node::NodeContext& context, std::span<const StoredReplica> replicas,
                        catalog::ResolveReplicas operation,
                        const std::function<void(const StoredReplica&, ReplicaState)>& visit) {
  while (!replicas.empty()) {
    const auto batch = replicas.first(std::min(kBatchSize, replicas.size()));
    operation.incarnation = context.membership.get_incarnation();
    operation.replicas.clear();
    for (const StoredReplica& replica : batch) operation.replicas.push_back(replica.key);
    const std::vector<ReplicaState> states = FTA_TRY(context.get_catalog().call(operation));
    for (size_t index = 0; index < batch.size(); ++index) visit(batch[index], states.at(index));
    replicas = replicas.subspan(batch.size());
  }
  return {};
}

// Also makes the file durable, which its writer may not have done.
Status verify_unrecorded_file(ReplicaStore& store, ReplicaKey key) {
  FTA_TRY(File::open(store.get_path(key), O_RDONLY).and_then(&File::sync));
  FTA_TRY(store.sync_name(key.replica_id));
  return FTA_TRY(store.open_file(key)).verify_blocks([](int64_t) { return Status(); });
}

// True if the footer shows that this cluster did not write the file under its name. It is then no evidence that the
// catalog is older (R7).
bool is_foreign_file(const ReplicaStore& store, ReplicaKey key) {
  const Result<ReplicaFileReader> file = store.open_file(key);
  return !file && file.error().code == ErrorCode::corrupt;
}

// Fills the table at the node's start. reconcile_disk can be repeated after a failure.
class Inventory {
 public:
  Inventory(node::NodeContext& context, LocalReplicas& local) : context_(context), local_(local) {}

  Status reconcile_disk() {
    std::vector<StoredReplica> replicas;
    for (int shard_index = 0; shard_index < ReplicaStore::kShardCount; ++shard_index) {
      std::ranges::copy(FTA_TRY(local_.store.list_shard(shard_index)), std::back_inserter(replicas));
    }
    replicas = FTA_TRY(isolate_duplicates(replicas));
    std::erase_if(replicas, [&](const auto& replica) { return local_.table.find(replica.key.replica_id).has_value(); });
    std::ranges::sort(replicas, {}, &StoredReplica::modified_at_s);  // The initial eviction order.
    std::map<ReplicaId, StoredReplica> replicas_in_doubt;
    std::vector<ReplicaKey> foreign_keys;
    FTA_TRY(resolve_replicas(context_, replicas, {.aborts_uploads = true, .is_unverified = true},
                             [&](const StoredReplica& replica, ReplicaState state) {
                               if (is_in_doubt(state)) {
                                 replicas_in_doubt[replica.key.replica_id] = replica;
                               } else if (state == ReplicaState::unknown &&
                                          is_foreign_file(local_.store, replica.key)) {
                                 foreign_keys.push_back(replica.key);
                               } else {
                                 insert_replica(replica, state);
                               }
                             }));
    for (const ReplicaKey key : foreign_keys) FTA_TRY(local_.store.isolate_foreign_file(key));
    if (!replicas_in_doubt.empty()) FTA_TRY(resolve_intact_replicas(std::move(replicas_in_doubt)));
    return visit_recorded_replicas(context_, std::bind_front(&Inventory::report_missing_replicas, this));
  }

 private:
  // Returns at most one file for each replica id, which is the table's key. Ids are never reused (R3), so the others
  // are foreign or misnamed. The file that stays is one with a valid footer, or else one that cannot be read.
  Result<std::vector<StoredReplica>> isolate_duplicates(const std::vector<StoredReplica>& replicas) {
    std::vector<StoredReplica> unique_replicas;
    std::unordered_map<ReplicaId, size_t> indexes;
    for (StoredReplica replica : replicas) {
      const auto [entry, is_new] = indexes.try_emplace(replica.key.replica_id, unique_replicas.size());
      if (is_new) {
        unique_replicas.push_back(replica);
        continue;
      }
      StoredReplica& kept = unique_replicas[entry->second];
      if (is_foreign_file(local_.store, kept.key) || local_.store.open_file(replica.key)) std::swap(kept, replica);
      FTA_TRY(local_.store.isolate_foreign_file(replica.key));
    }
    return unique_replicas;
  }

  void insert_replica(const StoredReplica& replica, ReplicaState state) {
    halt_if_unknown(context_, replica.key.replica_id, state);
    if (replica.has_stat_error) unreadable_ids_.insert(replica.key.replica_id);
    local_.table.insert(replica.key, replica.size, state);
  }

  // The catalog may record any of these replicas, now or later, and a crash can have torn an unrecorded one.
  Status resolve_intact_replicas(std::map<ReplicaId, StoredReplica> replicas) {
    std::vector<StoredReplica> kept_replicas;
    FTA_TRY(visit_recorded_replicas(context_, [&](const std::vector<ReplicaRecord>& records) {
      for (const ReplicaRecord& record : records) {
        if (const auto recorded = replicas.extract(record.replica_id)) kept_replicas.push_back(recorded.mapped());
      }
      return Status();
    }));
    spdlog::info("verifying {} replicas that the catalog does not record", replicas.size());
    for (const auto& [replica_id, replica] : replicas) {
      const Status status = verify_unrecorded_file(local_.store, replica.key);
      if (!status && status.error().code == ErrorCode::corrupt) {
        spdlog::error("file_id={} quarantining an unrecorded replica: {}", replica.key.file_id, status.error().message);
        FTA_TRY(report_lost_replicas({replica.key}));
        insert_replica(replica, ReplicaState::removed);
        local_.table.mark_lost(replica_id);
      } else {
        if (!status) unreadable_ids_.insert(replica_id);
        kept_replicas.push_back(replica);
      }
    }
    return resolve_replicas(context_, kept_replicas, {.aborts_uploads = true},
                            std::bind_front(&Inventory::insert_replica, this));
  }

  Status report_missing_replicas(const std::vector<ReplicaRecord>& records) {
    std::vector<ReplicaKey> keys;
    for (const ReplicaRecord& record : records) {
      const std::optional<ReplicaInfo> info = local_.table.find(record.replica_id);
      if (info && unreadable_ids_.contains(record.replica_id)) {
        local_.table.set_size(record.replica_id, record.size);
        local_.add_suspect(record);
      } else if (!info || info->size != record.size) {
        keys.push_back({record.replica_id, record.file_id});
      }
    }
    if (keys.empty()) return {};
    spdlog::error("{} recorded replicas are missing or have the wrong length, the first with file_id={}", keys.size(),
                  keys.front().file_id);
    FTA_TRY(report_lost_replicas(keys));
    for (const ReplicaKey& key : keys) local_.table.mark_lost(key.replica_id);
    return {};
  }

  Status report_lost_replicas(const std::vector<ReplicaKey>& keys) {
    FTA_TRY(call_until_decided(context_, catalog::ReportLostReplicas{context_.membership.get_incarnation(), keys}));
    local_.counters.lost_replica_count += std::ssize(keys);
    return {};
  }

  node::NodeContext& context_;
  LocalReplicas& local_;
  std::set<ReplicaId> unreadable_ids_;  // An I/O error can be transient, so the repairer decides about these.
};

class Audit {
 public:
  Audit(node::NodeContext& context, LocalReplicas& local, bool is_deep, std::stop_token stop)
      : context_(context), local_(local), is_deep_(is_deep), stop_(std::move(stop)) {}

  Result<AuditReport> run_audit() {
    FTA_TRY(visit_recorded_replicas(context_, std::bind_front(&Audit::check_records, this)));
    std::vector<StoredReplica> files;
    for (int shard_index = 0; shard_index < ReplicaStore::kShardCount; ++shard_index) {
      FTA_TRY(check_not_cancelled());
      std::ranges::copy(FTA_TRY(local_.store.list_shard(shard_index)), std::back_inserter(files));
      if (files.size() >= kBatchSize) FTA_TRY(check_files(std::exchange(files, {})));
    }
    FTA_TRY(check_files(files));
    return report_;
  }

 private:
  Status check_not_cancelled() const { return node::check_audit_not_cancelled(stop_, report_); }

  Status check_replica(const ReplicaRecord& record) {
    if (!local_.table.find(record.replica_id)) return make_error(ErrorCode::not_found, "the replica is missing");
    ReplicaFileReader file = FTA_TRY(local_.open_file(record.replica_id, get_file_record(record)));
    return is_deep_ ? file.verify_blocks([&](int64_t) { return check_not_cancelled(); }) : Status();
  }

  // A replica that is recorded both before and after a failed check was not evicted meanwhile: ids are never reused.
  Status check_records(const std::vector<ReplicaRecord>& records) {
    std::vector<StoredReplica> suspects;
    std::map<ReplicaId, std::pair<ReplicaRecord, Error>> failures;
    for (const ReplicaRecord& record : records) {
      ++report_.checked_count;
      const Status status = check_replica(record);
      FTA_TRY(check_not_cancelled());  // A cancelled read is not a violation.
      if (!status) {
        suspects.push_back({{record.replica_id, record.file_id}});
        failures[record.replica_id] = {record, status.error()};
      }
    }
    return resolve_replicas(context_, suspects, {}, [&](const StoredReplica& suspect, ReplicaState state) {
      if (is_unrecorded(state)) return;
      const auto& [record, error] = failures.at(suspect.key.replica_id);
      std::error_code ignored;
      const bool exists = std::filesystem::exists(local_.store.get_path(suspect.key), ignored);
      add_violation(exists ? "corrupt_replica" : "missing_replica", suspect.key, error.message);
      local_.add_suspect(record);
    });
  }

  // A removal reaches the table as a notice, so a file is an orphan only if the table still disagrees after those.
  Status check_files(const std::vector<StoredReplica>& files) {
    std::vector<ReplicaKey> suspects;
    FTA_TRY(resolve_replicas(context_, files, {}, [&](const StoredReplica& file, ReplicaState state) {
      const std::optional<ReplicaInfo> info = local_.table.find(file.key.replica_id);
      if (info && info->state == ReplicaState::uploading) return;  // Its publish can be pending.
      if (is_unrecorded(state)) suspects.push_back(file.key);
    }));
    if (suspects.empty()) return {};
    if (!local_.poll_trigger.wait_for_notices(context_.config.settings.catalog_wait_s)) {
      return make_error(ErrorCode::unavailable, "node {} is behind its replica notices", context_.node.name);
    }
    std::erase_if(suspects, [&](const ReplicaKey& key) { return !is_orphan(key); });
    if (suspects.empty()) return {};
    // A replica that was published after the first answer is recorded now; one reported lost is about to be removed.
    std::vector<StoredReplica> orphans;
    orphans.reserve(suspects.size());
    for (const ReplicaKey& key : suspects) orphans.push_back({key});
    return resolve_replicas(context_, orphans, {}, [&](const StoredReplica& file, ReplicaState state) {
      if (is_unrecorded(state) && is_orphan(file.key)) {
        add_violation("orphan_replica", file.key,
                      "the catalog does not record it, and its unlink has failed or is not pending");
      }
    });
  }

  bool is_orphan(const ReplicaKey& key) const {
    const std::optional<ReplicaInfo> info = local_.table.find(key.replica_id);
    if (info) return info->has_unlink_error || (info->state != ReplicaState::removed && !info->is_claimed);
    std::error_code ignored;
    return std::filesystem::exists(local_.store.get_path(key), ignored);
  }

  void add_violation(const char* kind, const ReplicaKey& key, const std::string& detail) {
    if (report_.violations.size() == kMaxViolationCount) return;
    report_.violations.push_back(
        {kind, fmt::format("replica {} of file {} on {}", key.replica_id, key.file_id, context_.node.name), detail});
  }

  node::NodeContext& context_;
  LocalReplicas& local_;
  const bool is_deep_;
  const std::stop_token stop_;
  AuditReport report_;
};

}  // namespace

Status visit_recorded_replicas(node::NodeContext& context,
                               const std::function<Status(const std::vector<ReplicaRecord>&)>& visit) {
  catalog::ListReplicas page{.node_id = context.membership.get_node_id()};
  while (true) {
    const std::vector<ReplicaRecord> records = FTA_TRY(context.get_catalog().call(page));
    FTA_TRY(visit(records));
    if (std::ssize(records) < page.limit) return {};
    page.after_replica_id = records.back().replica_id;
  }
}

Status reconcile_inventory(node::NodeContext& context, LocalReplicas& local) {
  FTA_TRY(local.store.initialize_directory());
  Inventory inventory(context, local);
  FTA_TRY(catalog::retry_while_unavailable([&] { return inventory.reconcile_disk(); }));
  FTA_FAULT_POINT("inventory.before_ready");
  FTA_TRY(call_until_decided(context, catalog::MarkNodeReady{context.membership.get_incarnation()}));
  spdlog::info("the inventory of {} replicas is reconciled", local.table.get_replica_count());
  return {};
}

Result<AuditReport> audit_replicas(node::NodeContext& context, LocalReplicas& local, bool is_deep,
                                   const std::stop_token& stop) {
  return Audit(context, local, is_deep, stop).run_audit();
}

}  // namespace fta::buffer
