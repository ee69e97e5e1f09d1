#include "buffer/replica_table.h"

#include "common/clock.h"

namespace fta::buffer {
namespace {

// How long a write waits for readers to finish when nothing else can be evicted.
constexpr double kReaderWaitS = 1;
constexpr double kUnlinkRetryDelayS = 1;
constexpr double kDiskLimitLifetimeS = 600;

bool is_held(const ReplicaInfo& info) {
  return info.reference_count > 0 || info.has_unlink_error ||
         !(is_evictable(info.state) || info.state == ReplicaState::removed);
}

CacheSegment get_segment(const ReplicaInfo& info) {
  return get_cache_segment(info.was_requested, info.state == ReplicaState::popular);
}

void apply_state(ReplicaInfo& info, ReplicaState state, const SpaceLedger& ledger) {
  if (state == ReplicaState::repack_queued) {
    const bool has_space = (is_held(info) && info.space_class == SpaceClass::repack) ||
                           info.size <= ledger.get_available_bytes(SpaceClass::repack);
    state = has_space ? ReplicaState::repack : ReplicaState::cached;
  }
  info.state = state;
  info.was_requested |= state == ReplicaState::recall;
  if (state == ReplicaState::ingest) info.space_class = SpaceClass::ingest;
  if (state == ReplicaState::repack) info.space_class = SpaceClass::repack;
  if (state == ReplicaState::recall || is_evictable(state)) info.space_class = SpaceClass::recall;
}

}  // namespace

ReplicaTable::Queue* ReplicaTable::get_queue(const ReplicaInfo& info) {
  if (info.reference_count > 0 || info.is_claimed) return nullptr;
  switch (info.state) {
    case ReplicaState::uploading:
      return &uploading_;
    case ReplicaState::eviction_requested:
      return &eviction_requested_;
    case ReplicaState::recall:
      return &pinned_;
    case ReplicaState::spare:
      return &spare_;
    case ReplicaState::cached:
    case ReplicaState::popular:
      return &cached_[get_segment(info)];
    case ReplicaState::removed:
      return info.has_unlink_error ? &unlink_failed_ : &removed_;
    default:
      return is_in_doubt(info.state) ? &in_doubt_ : nullptr;
  }
}

void ReplicaTable::count_replica(const ReplicaInfo& info, int sign) {
  used_bytes_ += sign * info.used_bytes;
  reference_count_ += sign * info.reference_count;
  if (get_queue(info) == &cached_[get_segment(info)]) cached_bytes_[get_segment(info)] += sign * info.size;
  if (is_in_doubt(info.state)) in_doubt_count_ += sign;
  if (info.state == ReplicaState::recall) pinned_bytes_ += sign * info.size;
  if (info.has_unlink_error) unlink_error_count_ += sign;
  if (!is_held(info)) (info.state == ReplicaState::removed ? removed_bytes_ : evictable_bytes_) += sign * info.size;
}

// Keeps the ledger, the totals and the queues consistent with a change of anything but the size.
template <class Mutation>
void ReplicaTable::update_entry(Entry& entry, Mutation mutate) {
  const ReplicaInfo before = entry;
  mutate();
  count_replica(before, -1);
  count_replica(entry, +1);
  // The file has been archived. Uploads could take its space before the leader announces its size.
  if (before.space_class == SpaceClass::ingest && entry.space_class != SpaceClass::ingest)
    ledger_.raise_repack_headroom(entry.size);
  if (is_held(before) != is_held(entry) || before.space_class != entry.space_class) {
    if (is_held(before)) ledger_.release_bytes(before.space_class, entry.size);
    if (is_held(entry)) ledger_.charge_bytes(entry.space_class, entry.size);
  }
  Queue* const old_queue = get_queue(before);
  Queue* const new_queue = get_queue(entry);
  if (old_queue == new_queue) return;
  if (old_queue != nullptr) old_queue->erase(Queue::s_iterator_to(entry));
  if (new_queue != nullptr) new_queue->push_back(entry);
  entry.queued_at_s = get_monotonic_s();
  if (new_queue == &removed_) replica_removed_.notify_one();
}

// Precondition: `info` has a reference, and the ledger holds its size.
ReplicaTable::Entry& ReplicaTable::add_entry(const ReplicaInfo& info) {
  Entry& entry = entries_[info.key.replica_id];
  static_cast<ReplicaInfo&>(entry) = info;
  count_replica(entry, +1);
  return entry;
}

void ReplicaTable::insert(ReplicaKey key, int64_t size, ReplicaState state) {
  const std::lock_guard lock(mutex_);
  FTA_CHECK(!entries_.contains(key.replica_id));
  Entry& entry = add_entry({.key = key, .size = size, .used_bytes = size, .reference_count = 1, .is_complete = true});
  ledger_.charge_bytes(entry.space_class, size);
  update_entry(entry, [&] {
    entry.reference_count = 0;
    apply_state(entry, state, ledger_);
  });
}

void ReplicaTable::set_size(ReplicaId replica_id, int64_t size) {
  const std::lock_guard lock(mutex_);
  Entry& entry = entries_.at(replica_id);
  if (is_held(entry)) {
    ledger_.release_bytes(entry.space_class, entry.size);
    ledger_.charge_bytes(entry.space_class, size);
  }
  count_replica(entry, -1);
  entry.size = entry.used_bytes = size;
  count_replica(entry, +1);
}

Status ReplicaTable::reserve_replica(ReplicaKey key, SpaceClass space_class, int64_t size) {
  const std::lock_guard lock(mutex_);
  if (entries_.contains(key.replica_id)) {
    return make_error(ErrorCode::already_exists, "replica {} already exists", key.replica_id);
  }
  FTA_TRY(ledger_.reserve_bytes(space_class, 0, size, get_monotonic_s()));
  add_entry({.key = key,
             .size = size,
             .space_class = space_class,
             .reference_count = 1,
             .was_requested = space_class != SpaceClass::ingest});
  return {};
}

Status ReplicaTable::extend_reservation(ReplicaId replica_id, int64_t size) {
  const std::lock_guard lock(mutex_);
  Entry& entry = entries_.at(replica_id);
  if (entry.state == ReplicaState::removed) {
    return make_error(ErrorCode::fenced, "the upload of file {} was aborted", entry.key.file_id);
  }
  if (size <= entry.size) return {};
  FTA_TRY(ledger_.reserve_bytes(entry.space_class, entry.size, size, get_monotonic_s()));
  entry.size = size;
  return {};
}

Status ReplicaTable::allocate_bytes(ReplicaId replica_id, int64_t byte_count, double timeout_s) {
  std::unique_lock lock(mutex_);
  const double started_at_s = get_monotonic_s();
  // A write does not wait for a limit that no eviction can reach.
  const auto get_limit_bytes = [this] {
    const int64_t usable_bytes = get_usable_bytes();
    return ledger_.get_total_held_bytes() <= usable_bytes ? usable_bytes : ledger_.get_capacity_bytes();
  };
  while (used_bytes_ + byte_count > get_limit_bytes()) {
    const double waited_s = get_monotonic_s() - started_at_s;
    if (waited_s > kReaderWaitS && evictable_bytes_ + removed_bytes_ == 0) {
      return make_error(ErrorCode::buffer_full, "the buffer is full: its evictable replicas were pinned or opened");
    }
    if (waited_s > timeout_s) return make_error(ErrorCode::timeout, "eviction freed no space in {} s", timeout_s);
    space_changed_.wait_for(lock, Seconds(0.1));
  }
  Entry& entry = entries_.at(replica_id);
  update_entry(entry, [&] { entry.used_bytes += byte_count; });
  FTA_CHECK(entry.used_bytes <= entry.size);
  return {};
}

void ReplicaTable::mark_complete(ReplicaId replica_id) {
  const std::lock_guard lock(mutex_);
  Entry& entry = entries_.at(replica_id);
  FTA_CHECK(entry.used_bytes == entry.size);
  entry.is_complete = true;
  ledger_.record_stored_file(entry.space_class, entry.size);
  disk_limit_bytes_ = std::max(disk_limit_bytes_, used_bytes_);
}

void ReplicaTable::record_full_disk(int64_t unwritten_bytes) {
  const std::lock_guard lock(mutex_);
  disk_limit_bytes_ = std::max<int64_t>(used_bytes_ - unwritten_bytes, 0);
  disk_limit_expires_at_s_ = get_monotonic_s() + kDiskLimitLifetimeS;
}

void ReplicaTable::set_file_system_free_bytes(std::optional<int64_t> free_bytes) {
  const std::lock_guard lock(mutex_);
  const int64_t capacity_bytes = ledger_.get_capacity_bytes();
  file_system_limit_bytes_ = used_bytes_ + std::min(free_bytes.value_or(capacity_bytes), capacity_bytes);
}

int64_t ReplicaTable::get_usable_bytes() const {
  const int64_t capacity_bytes = ledger_.get_capacity_bytes();
  return get_monotonic_s() < disk_limit_expires_at_s_ ? std::min(disk_limit_bytes_, capacity_bytes) : capacity_bytes;
}

Result<ReplicaKey> ReplicaTable::acquire_reference(ReplicaId replica_id, double timeout_s) {
  std::unique_lock lock(mutex_);
  Entry* entry = nullptr;
  const bool is_decided = claim_ended_.wait_for(lock, Seconds(timeout_s), [&] {
    const auto found = entries_.find(replica_id);
    entry = found == entries_.end() || found->second.state == ReplicaState::removed ? nullptr : &found->second;
    return entry == nullptr || !entry->is_claimed;
  });
  if (!is_decided) return make_error(ErrorCode::timeout, "the eviction of replica {} is undecided", replica_id);
  if (entry == nullptr || !entry->is_complete) {
    return make_error(ErrorCode::not_on_disk, "replica {} is no longer on disk", replica_id);
  }
  update_entry(*entry, [&] { ++entry->reference_count; });
  return entry->key;
}

void ReplicaTable::release_reference(ReplicaId replica_id) {
  const std::lock_guard lock(mutex_);
  Entry& entry = entries_.at(replica_id);
  FTA_CHECK(entry.is_complete && entry.reference_count > 0);
  update_entry(entry, [&] { --entry.reference_count; });
}

bool ReplicaTable::set_state(ReplicaId replica_id, ReplicaState state, std::optional<bool> needs_copy) {
  const std::lock_guard lock(mutex_);
  const auto found = entries_.find(replica_id);
  if (found == entries_.end()) return false;
  Entry& entry = found->second;
  if (entry.state == ReplicaState::removed) return true;
  update_entry(entry, [&] { apply_state(entry, state, ledger_); });
  entry.needs_copy = needs_copy.value_or(entry.needs_copy);
  if (entry.needs_copy) request_copy(entry);
  return true;
}

void ReplicaTable::mark_lost(ReplicaId replica_id) {
  const std::lock_guard lock(mutex_);
  const auto found = entries_.find(replica_id);
  if (found == entries_.end()) return;
  Entry& entry = found->second;
  entry.is_lost = true;
  update_entry(entry, [&] { entry.state = ReplicaState::removed; });
}

void ReplicaTable::erase(ReplicaId replica_id) {
  const std::lock_guard lock(mutex_);
  const Entry& entry = entries_.at(replica_id);
  FTA_CHECK(!entry.is_linked());
  count_replica(entry, -1);
  if (is_held(entry)) ledger_.release_bytes(entry.space_class, entry.size);
  entries_.erase(replica_id);
  space_changed_.notify_all();
}

int64_t ReplicaTable::get_unclaimed_free_bytes() const {
  return get_usable_bytes() - ledger_.get_total_held_bytes() - evictable_bytes_;
}

bool ReplicaTable::needs_eviction() const {
  const std::lock_guard lock(mutex_);
  return evictable_bytes_ > 0 && get_unclaimed_free_bytes() < get_headroom_bytes();
}

std::vector<ReplicaKey> ReplicaTable::claim_evictions(int64_t extra_bytes, size_t limit) {
  const std::lock_guard lock(mutex_);
  // Evicting to twice the headroom makes batches of 1% of the capacity.
  const int64_t free_bytes = get_unclaimed_free_bytes();
  int64_t missing_bytes = extra_bytes + (free_bytes < get_headroom_bytes() ? 2 * get_headroom_bytes() - free_bytes : 0);
  std::vector<ReplicaKey> keys;
  while (keys.size() < limit) {
    Queue* queue = &eviction_requested_;
    if (queue->empty() && missing_bytes > 0)
      queue = spare_.empty() ? &cached_[select_victim_segment(cached_bytes_)] : &spare_;
    if (queue->empty()) break;
    Entry& entry = queue->front();
    update_entry(entry, [&] { entry.is_claimed = true; });
    missing_bytes -= entry.size;
    keys.push_back(entry.key);
  }
  return keys;
}

std::vector<ReplicaInfo> ReplicaTable::claim_removed(size_t limit, const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  replica_removed_.wait_for(lock, stop, Seconds(kUnlinkRetryDelayS), [&] { return !removed_.empty(); });
  const double retry_cutoff_s = get_monotonic_s() - kUnlinkRetryDelayS;
  std::vector<ReplicaInfo> replicas;
  // Unlinking a large file is slow, and writers wait for the whole batch.
  for (int64_t byte_count = 0; replicas.size() < limit && byte_count <= get_headroom_bytes();) {
    if (removed_.empty() && (unlink_failed_.empty() || unlink_failed_.front().queued_at_s > retry_cutoff_s)) break;
    Entry& entry = removed_.empty() ? unlink_failed_.front() : removed_.front();
    update_entry(entry, [&] { entry.is_claimed = true; });
    byte_count += entry.size;
    replicas.push_back(entry);
  }
  return replicas;
}

void ReplicaTable::cancel_claim(ReplicaId replica_id) {
  const std::lock_guard lock(mutex_);
  Entry& entry = entries_.at(replica_id);
  update_entry(entry, [&] { entry.is_claimed = false; });
  claim_ended_.notify_all();
}

void ReplicaTable::record_unlink_error(ReplicaId replica_id) {
  const std::lock_guard lock(mutex_);
  Entry& entry = entries_.at(replica_id);
  update_entry(entry, [&] {
    entry.is_claimed = false;
    entry.has_unlink_error = true;
  });
}

std::vector<ReplicaKey> ReplicaTable::list_stale_uploads(double timeout_s, size_t limit) const {
  const std::lock_guard lock(mutex_);
  const double cutoff_s = get_monotonic_s() - timeout_s;
  std::vector<ReplicaKey> keys;
  for (const Entry& entry : uploading_) {
    if (entry.queued_at_s > cutoff_s || keys.size() == limit) break;
    keys.push_back(entry.key);
  }
  return keys;
}

std::vector<ReplicaKey> ReplicaTable::take_replicas_in_doubt(double interval_s, size_t limit) {
  const std::lock_guard lock(mutex_);
  const double now_s = get_monotonic_s();
  std::vector<ReplicaKey> keys;
  while (!in_doubt_.empty() && keys.size() < limit && in_doubt_.front().queued_at_s < now_s - interval_s) {
    in_doubt_.front().queued_at_s = now_s;
    keys.push_back(in_doubt_.front().key);
    in_doubt_.splice(in_doubt_.end(), in_doubt_, in_doubt_.begin());
  }
  return keys;
}

int64_t ReplicaTable::get_excess_pinned_bytes() const {
  const std::lock_guard lock(mutex_);
  return pinned_bytes_ - ledger_.get_limit_bytes(SpaceClass::recall);
}

std::vector<ReplicaInfo> ReplicaTable::take_pinned_replicas(size_t limit) {
  const std::lock_guard lock(mutex_);
  std::vector<ReplicaInfo> replicas;
  auto first = pinned_.end();
  while (first != pinned_.begin() && replicas.size() < limit) replicas.push_back(*--first);
  if (first != pinned_.begin()) pinned_.splice(pinned_.begin(), pinned_, first, pinned_.end());
  return replicas;
}

void ReplicaTable::request_copy(Entry& entry) {
  if (std::exchange(entry.has_copy_request, true)) return;
  copy_requests_.push_back(entry.key.replica_id);
  copy_requested_.notify_one();
}

std::optional<ReplicaId> ReplicaTable::take_copy_request(const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  while (copy_requested_.wait(lock, stop, [&] { return !copy_requests_.empty(); }) && !stop.stop_requested()) {
    const auto found = entries_.find(copy_requests_.front());
    copy_requests_.pop_front();
    if (found == entries_.end()) continue;
    Entry& entry = found->second;
    entry.has_copy_request = false;
    if (entry.needs_copy && entry.state != ReplicaState::removed) return found->first;
  }
  return std::nullopt;
}

void ReplicaTable::repeat_copy_request(ReplicaId replica_id) {
  const std::lock_guard lock(mutex_);
  if (const auto found = entries_.find(replica_id); found != entries_.end()) request_copy(found->second);
}

std::optional<ReplicaInfo> ReplicaTable::find(ReplicaId replica_id) const {
  const std::lock_guard lock(mutex_);
  const auto found = entries_.find(replica_id);
  return found == entries_.end() ? std::nullopt : std::optional<ReplicaInfo>(found->second);
}

void ReplicaTable::set_repack_reserve(double fraction, int64_t headroom_bytes, bool keeps_oversize_headroom) {
  const std::lock_guard lock(mutex_);
  ledger_.set_repack_reserve(fraction * ledger_.get_capacity_bytes());
  ledger_.raise_repack_headroom(headroom_bytes);
  ledger_.set_keeps_oversize_headroom(keeps_oversize_headroom);
}

void ReplicaTable::expire_repack_headroom() {
  const std::lock_guard lock(mutex_);
  ledger_.expire_repack_headroom();
}

catalog::BufferReport ReplicaTable::get_report() const {
  const std::lock_guard lock(mutex_);
  const int64_t storable_bytes = std::max<int64_t>(file_system_limit_bytes_ - ledger_.get_total_held_bytes(), 0);
  const auto clamp_bytes = [&](int64_t byte_count) { return std::min(byte_count, storable_bytes); };
  const int64_t ingest_available_bytes = clamp_bytes(ledger_.get_available_bytes(SpaceClass::ingest));
  return {.capacity_bytes = ledger_.get_capacity_bytes(),
          .used_bytes = used_bytes_,
          .ingest_bytes = ledger_.get_held_bytes(SpaceClass::ingest),
          .recall_bytes = ledger_.get_held_bytes(SpaceClass::recall),
          .repack_bytes = ledger_.get_held_bytes(SpaceClass::repack),
          .ingest_available_bytes = ingest_available_bytes,
          .recall_available_bytes = clamp_bytes(ledger_.get_available_bytes(SpaceClass::recall)),
          .repack_available_bytes = clamp_bytes(ledger_.get_available_bytes(SpaceClass::repack)),
          .recall_limit_bytes = ledger_.get_limit_bytes(SpaceClass::recall),
          .repack_limit_bytes = ledger_.get_limit_bytes(SpaceClass::repack),
          .max_recall_file_bytes = clamp_bytes(ledger_.get_max_file_bytes(SpaceClass::recall)),
          .max_repack_file_bytes = clamp_bytes(ledger_.get_max_file_bytes(SpaceClass::repack)),
          .max_oversize_recall_bytes = clamp_bytes(ledger_.get_max_oversize_bytes(SpaceClass::recall)),
          .max_oversize_repack_bytes = clamp_bytes(ledger_.get_max_oversize_bytes(SpaceClass::repack)),
          .sole_upload_bytes = ingest_available_bytes - clamp_bytes(ledger_.get_multi_file_bytes(SpaceClass::ingest)),
          .active_stream_count = reference_count_};
}

int64_t ReplicaTable::get_replica_count() const {
  const std::lock_guard lock(mutex_);
  return std::ssize(entries_);
}

int64_t ReplicaTable::count_unlink_errors() const {
  const std::lock_guard lock(mutex_);
  return unlink_error_count_;
}

int64_t ReplicaTable::count_replicas_in_doubt() const {
  const std::lock_guard lock(mutex_);
  return in_doubt_count_;
}

}  // namespace fta::buffer
