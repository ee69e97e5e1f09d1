// The in-memory index of one node's replicas: their states, references, eviction order and space. No I/O.
#pragma once

#include <boost/intrusive/list.hpp>
#include <condition_variable>
#include <deque>
#include <limits>
#include <mutex>
#include <optional>
#include <stop_token>
#include <unordered_map>
#include <vector>

#include "buffer/cache_segments.h"
#include "buffer/space_ledger.h"
#include "catalog/node_operations.h"
#include "catalog/replica_operations.h"

namespace fta::buffer {

using catalog::ReplicaKey;
using catalog::ReplicaState;

inline bool is_evictable(ReplicaState state) {
  return state == ReplicaState::cached || state == ReplicaState::popular || state == ReplicaState::spare ||
         state == ReplicaState::eviction_requested;
}

// True if the catalog's records are incomplete or disagree. No notice follows when that ends.
inline bool is_in_doubt(ReplicaState state) {
  return state == ReplicaState::disputed || state == ReplicaState::unexplained;
}

// True for the answers about a replica that the catalog has no valid record of.
inline bool is_unrecorded(ReplicaState state) {
  return state == ReplicaState::removed || state == ReplicaState::unexplained || state == ReplicaState::unknown;
}

struct ReplicaInfo {
  ReplicaKey key;
  int64_t size = 0;        // Reserved; final once the replica is complete.
  int64_t used_bytes = 0;  // Written.
  ReplicaState state = ReplicaState::uploading;
  SpaceClass space_class = SpaceClass::ingest;  // Charged while the replica is needed or referenced.
  int reference_count = 0;                      // Readers, or its writer.
  bool is_complete = false;
  bool is_claimed = false;  // By claim_evictions or claim_removed.
  bool needs_copy = false;
  bool was_requested = false;     // It was pinned, or came from tape.
  bool is_lost = false;           // Removed because it is corrupt: quarantine it.
  bool has_unlink_error = false;  // Removed, but its bytes stay held.
};

// Thread-safe. `removed` is a final state, and a replica leaves the table only when it has left the disk.
class ReplicaTable {
 public:
  explicit ReplicaTable(const SpaceLedger& ledger) : ledger_(ledger) {}

  // See SpaceLedger. `fraction` is of the capacity.
  void set_repack_reserve(double fraction, int64_t headroom_bytes, bool keeps_oversize_headroom);
  void expire_repack_headroom();

  // Adds a replica that was found on the disk.
  void insert(ReplicaKey key, int64_t size, ReplicaState state);
  // Corrects the size that `insert` was given.
  void set_size(ReplicaId replica_id, int64_t size);

  // Adds an incomplete replica, with a reference for its writer. Errors: those of SpaceLedger::reserve.
  Status reserve_replica(ReplicaKey key, SpaceClass space_class, int64_t size);
  // Grows the reservation of an incomplete replica to at least `size`. Fails with `fenced` if it has been removed.
  Status extend_reservation(ReplicaId replica_id, int64_t size);
  // Counts `byte_count` reserved bytes as written, once eviction has freed space for them.
  Status allocate_bytes(ReplicaId replica_id, int64_t byte_count, double timeout_s);
  void mark_complete(ReplicaId replica_id);
  // The file system is full, and has not stored up to `unwritten_bytes` of the allocated bytes. For a while, eviction
  // treats what it did store as the capacity. Admission does not, because the file system may gain space.
  void record_full_disk(int64_t unwritten_bytes);
  // Limits the space that the report offers to `free_bytes` plus what eviction can free. Empty for no limit.
  void set_file_system_free_bytes(std::optional<int64_t> free_bytes);

  // Keeps a complete replica on the disk until release_reference. Waits for the outcome of its eviction, if one is in
  // progress. Errors: not_on_disk, timeout.
  Result<ReplicaKey> acquire_reference(ReplicaId replica_id, double timeout_s);
  void release_reference(ReplicaId replica_id);

  // Applies the catalog's answer. Returns false if the replica is absent.
  bool set_state(ReplicaId replica_id, ReplicaState state, std::optional<bool> needs_copy = {});
  // Removes a replica whose record ReportLostReplicas has removed.
  void mark_lost(ReplicaId replica_id);
  // Precondition: the replica is incomplete or claimed by claim_removed, and not on the disk.
  void erase(ReplicaId replica_id);

  // True if the headroom is used up.
  bool needs_eviction() const;
  // Claims up to `limit` unreferenced replicas: those that a user asked to evict, then spare and cached
  // ones until the headroom is restored and `extra_bytes` more are free. They admit no reader until cancel_claim.
  std::vector<ReplicaKey> claim_evictions(int64_t extra_bytes, size_t limit);
  // Waits for unreferenced removed replicas, and claims up to `limit`. Can return none.
  std::vector<ReplicaInfo> claim_removed(size_t limit, const std::stop_token& stop);
  void cancel_claim(ReplicaId replica_id);
  // Ends a claim of claim_removed, which returns the replica again after a delay and after all others.
  void record_unlink_error(ReplicaId replica_id);

  // Up to `limit` replicas that have been complete, idle and `uploading` for `timeout_s`.
  std::vector<ReplicaKey> list_stale_uploads(double timeout_s, size_t limit) const;
  // Up to `limit` idle replicas that are in doubt, each at most once in `interval_s`.
  std::vector<ReplicaKey> take_replicas_in_doubt(double interval_s, size_t limit);
  // By how much the pinned replicas exceed the limit of the recall class. Negative if they are within it.
  int64_t get_excess_pinned_bytes() const;
  // Up to `limit` idle pinned replicas, the most recently pinned first. The next call continues after them.
  std::vector<ReplicaInfo> take_pinned_replicas(size_t limit);
  // Waits for a replica whose needs_copy has been set. Returns nothing if `stop` is requested.
  std::optional<ReplicaId> take_copy_request(const std::stop_token& stop);
  void repeat_copy_request(ReplicaId replica_id);

  std::optional<ReplicaInfo> find(ReplicaId replica_id) const;
  catalog::BufferReport get_report() const;
  int64_t get_replica_count() const;
  int64_t count_replicas_in_doubt() const;
  int64_t count_unlink_errors() const;

 private:
  struct Entry : ReplicaInfo, boost::intrusive::list_base_hook<> {
    double queued_at_s = 0;
    bool has_copy_request = false;  // It is in copy_requests_.
  };
  using Queue = boost::intrusive::list<Entry, boost::intrusive::constant_time_size<false>>;

  // The functions below require mutex_.
  Entry& add_entry(const ReplicaInfo& info);
  template <class Mutation>
  void update_entry(Entry& entry, Mutation mutate);
  Queue* get_queue(const ReplicaInfo& info);
  void count_replica(const ReplicaInfo& info, int sign);
  void request_copy(Entry& entry);
  int64_t get_usable_bytes() const;
  int64_t get_headroom_bytes() const { return get_usable_bytes() / 100; }
  int64_t get_unclaimed_free_bytes() const;

  mutable std::mutex mutex_;
  std::condition_variable space_changed_;
  std::condition_variable claim_ended_;
  std::condition_variable_any replica_removed_;
  std::condition_variable_any copy_requested_;
  SpaceLedger ledger_;
  std::unordered_map<ReplicaId, Entry> entries_;
  // The unreferenced, unclaimed replicas in each state, oldest first.
  Queue uploading_, pinned_, eviction_requested_, spare_, removed_, unlink_failed_, in_doubt_;
  std::array<Queue, kCacheSegmentCount> cached_;
  SegmentBytes cached_bytes_{};
  std::deque<ReplicaId> copy_requests_;
  int64_t used_bytes_ = 0;
  int64_t pinned_bytes_ = 0;
  int64_t evictable_bytes_ = 0;  // Not held, and not removed.
  int64_t removed_bytes_ = 0;    // Not held, and removed.
  int64_t reference_count_ = 0;
  int64_t in_doubt_count_ = 0;
  int64_t unlink_error_count_ = 0;
  int64_t disk_limit_bytes_ = 0;  // See record_full_disk.
  double disk_limit_expires_at_s_ = 0;
  int64_t file_system_limit_bytes_ = std::numeric_limits<int64_t>::max();  // The payload that it can hold.
};

}  // namespace fta::buffer
