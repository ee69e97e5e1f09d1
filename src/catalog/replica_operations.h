// What a buffer node tells the catalog about its disk, and what it is told.
#pragma once

#include <string>
#include <vector>

#include "catalog/operation.h"

namespace fta::catalog {

// uploading           registered, not committed
// ingest              needed: the file has not reached all its tape copies
// repack              needed: a damaged tape copy is being rewritten
// repack_queued       a healthy tape copy is being rewritten: keep it if the repack class has space, else `cached`
// recall              needed: pinned
// cached              evictable
// popular             evictable, and its dataset is a PopularDataset. Only a notice says so; other answers say `cached`
// spare               evictable, and another node has a replica: evict it first
// eviction_requested  evictable, and a user asked: evict it as soon as no reader uses it
// removed             an order or a tombstone says so (R7, R10): unlink it once no reader uses it
// disputed            members or records disagree about its file or tapes: keep it under an alarm, and resolve it again
// unexplained         its row or its file's is missing, with no order or tombstone: the same
// unknown             the catalog has never issued this file id: keep the data and call halt_cluster
BOOST_DEFINE_ENUM_CLASS(ReplicaState, uploading, ingest, repack, repack_queued, recall, cached, popular, spare,
                        eviction_requested, removed, disputed, unexplained, unknown)

struct ReplicaKey {
  ReplicaId replica_id;
  FileId file_id;
  FTA_FIELDS(ReplicaKey, replica_id, file_id)
};

struct ReplicaNotice {
  int64_t notice_id = 0;
  ReplicaId replica_id;
  FileId file_id;
  ReplicaState state = ReplicaState::ingest;  // At the time of the poll.
  // True if the file needs replicas in two failure domains, and has live ones only in this node's. Copy it to another,
  // and keep trying until that succeeds or a later notice says otherwise.
  bool needs_copy = false;
  FTA_FIELDS(ReplicaNotice, notice_id, replica_id, file_id, state, needs_copy)
};

// Deletes the confirmed notices and returns the oldest others. Every change of a replica's state after its upload
// commit, and every publish, leaves a notice, so polls made one after another are a complete, ordered source of states.
// Confirm a `removed` notice only when the unlink is durable, or the replica is absent.
struct PollReplicaNotices {
  FTA_OPERATION(poll_replica_notices, paced, std::vector<ReplicaNotice>)
  static constexpr Durability kDurability = Durability::deferred;
  Incarnation incarnation;
  std::vector<int64_t> confirmed_notice_ids;
  std::vector<int64_t> deferred_notice_ids;  // Received and not yet confirmable; not returned again.
  int64_t after_notice_id = 0;               // Notices commit in any order, so a caller must return to zero.
  int limit = 5000;
  FTA_FIELDS(PollReplicaNotices, incarnation, confirmed_notice_ids, deferred_notice_ids, after_notice_id, limit)
};

// Returns the state of replicas found on this node's disk, in order, and first aborts their uploads if
// `aborts_uploads`. That also orders an unrecorded replica of an existing file unlinked if the file is safe on tape,
// and otherwise records it; this incarnation must then have no PublishReplica pending for it. `removed` is final.
struct ResolveReplicas {
  FTA_OPERATION(resolve_replicas, bulk, std::vector<ReplicaState>)
  Incarnation incarnation;
  std::vector<ReplicaKey> replicas;
  bool aborts_uploads = false;
  bool is_unverified = false;  // The files can be torn, so a replica that would be recorded stays `unexplained`.
  FTA_FIELDS(ResolveReplicas, incarnation, replicas, aborts_uploads, is_unverified)
};

struct ReplicaRecord {
  ReplicaId replica_id;
  FileId file_id;
  int64_t size = 0;
  uint32_t adler32 = 0;
  FTA_FIELDS(ReplicaRecord, replica_id, file_id, size, adler32)
};

// One page of the replicas that the catalog records on a node, in id order.
struct ListReplicas {
  FTA_OPERATION(list_replicas, bulk, std::vector<ReplicaRecord>)
  NodeId node_id;
  ReplicaId after_replica_id;
  int limit = 10'000;
  FTA_FIELDS(ListReplicas, node_id, after_replica_id, limit)
};

// Removes the records of missing or corrupt replicas, and starts the repair of their files. Sends no `removed` notice:
// what is left of the data is the node's to quarantine.
struct ReportLostReplicas {
  FTA_OPERATION(report_lost_replicas, single, Empty)
  Incarnation incarnation;
  std::vector<ReplicaKey> replicas;
  FTA_FIELDS(ReportLostReplicas, incarnation, replicas)
};

// The inventory is reconciled, so this node's replicas count again (R8). Copies that are needed arrive as notices.
// With is_disk_hung they stop counting instead. An abandoned attempt can commit late, so the node repeats the call
// whenever the node list disagrees with its disk.
struct MarkNodeReady {
  FTA_OPERATION(mark_node_ready, single, Empty)
  Incarnation incarnation;
  bool is_disk_hung = false;
  FTA_FIELDS(MarkNodeReady, incarnation, is_disk_hung)
};

// Records a synced and verified replica that a recall or a copy brought to this node, finishes the recall job and
// completes the waiting stage requests. A notice follows in every case: `removed` if the file was deleted or this node
// already has a replica. Repeat the call until its outcome is known. Errors: digest_mismatch.
struct PublishReplica {
  FTA_OPERATION(publish_replica, batched, Empty)
  Incarnation incarnation;
  ReplicaId replica_id;
  FileId file_id;
  int64_t size = 0;
  uint32_t adler32 = 0;
  FTA_FIELDS(PublishReplica, incarnation, replica_id, file_id, size, adler32)
};

// Precondition: the node admits no new reader of these replicas. Removes the record of each one that P4 allows, and
// returns the states in order: `removed` if it was evicted. A notice follows for each.
struct EvictReplicas {
  FTA_OPERATION(evict_replicas, batched, std::vector<ReplicaState>)
  Incarnation incarnation;
  std::vector<ReplicaKey> replicas;
  FTA_FIELDS(EvictReplicas, incarnation, replicas)
};

// Lets the node evict its replica of a pinned file once another node has one, which then holds the pin.
struct RequestReplicaEviction {
  FTA_OPERATION(request_replica_eviction, single, Empty)
  Incarnation incarnation;
  FileId file_id;
  // The node that is to hold the pin. If it is set, nothing changes unless that node has a replica of a pinned file.
  std::optional<NodeId> successor_id;
  FTA_FIELDS(RequestReplicaEviction, incarnation, file_id, successor_id)
};

}  // namespace fta::catalog
