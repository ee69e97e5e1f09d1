#include "scheduler/reclaim_guarantee.h"

#include <algorithm>
#include <unordered_set>

namespace fta::scheduler {
namespace {

constexpr int kDrivesPerRead = 2;           // One reads, and one writes what it has read.
constexpr double kMaxWriteShare = 2.0 / 3;  // Of a tier's drives: the copies of a file can share one read.
// A running read lowers its tape's urgency, and would lose its drive at once with the same threshold as a waiting one.
constexpr double kCriticalMountedUrgency = 0.85;
// Rewrites go before the reads that feed them. Between loaded_tape_factor and preemption_factor, so neither stops the
// other.
constexpr double kRewriteFactor = 1.45;
constexpr double kPaceFactor = 1.15;         // Makes up for the times at which users outrank the paced drives.
constexpr double kMinBufferFraction = 0.01;  // Any reserve makes one node keep space for the largest file on tape.

int count_paced_drives(const ClusterState& state, const ReclaimTask& task) {
  if (state.settings.scheduling_policy != SchedulingPolicy::adaptive) return 0;
  return std::min<double>(std::round(kPaceFactor * task.needed_drive_count), state.usable_drive_count);
}

int count_guaranteed_drives(const ClusterState& state, const ReclaimTask& task) {
  const Tuning& tuning = state.tuning;
  const double share = (task.library_urgency - tuning.guarantee_start_urgency) /
                       (tuning.guarantee_full_urgency - tuning.guarantee_start_urgency);
  return std::clamp(share, 0.0, 1.0) * state.count_usable_drives(task.tape->library_id);
}

// True if the buffer may soon drain only after a repack, or after the outage of one pool while others must reclaim.
bool may_ingest_stall(const ClusterState& state) {
  return std::ranges::any_of(state.pools, [&](const auto& entry) {
    const PoolState& pool = entry.second;
    if (pool.ingest_queue.job_count > 0 && state.usable_drive_count > 0 && state.count_usable_drives(pool) == 0)
      return true;
    const PoolSpace space = measure_pool_space(pool);
    return is_low_on_scratch(space) && (space.tape_count > 0 || pool.ingest_queue.job_count > 0);
  });
}

}  // namespace

void ReclaimGuarantee::Tier::raise_drive_count(LibraryId library_id, int drive_count) {
  if (drive_count > 0) drive_counts[library_id] = std::max(drive_counts[library_id], drive_count);
}

int ReclaimGuarantee::Tier::get_drive_limit(const TapeState& tape) const {
  if (const auto limit = drive_limits.find(tape.tape_id); limit != drive_limits.end()) return limit->second;
  const auto count = drive_counts.find(tape.library_id);
  return count == drive_counts.end() ? 0 : count->second;
}

ReclaimGuarantee::ReclaimGuarantee(const ClusterState& state, const std::vector<ReclaimTask>& tasks)
    : paced_{state.tuning.reclaim_pace_priority} {
  std::map<LibraryId, int> critical_counts;
  for (const ReclaimTask& task : tasks) {
    const TapeState& tape = *task.tape;
    if (!task.obstacle.empty() || (!tape.is_repacking && !needs_erase(tape))) continue;
    const bool is_critical = task.own_urgency >= (tape.has_mount() ? kCriticalMountedUrgency : 1);
    deadlines_[tape.tape_id] = {task.deadline_at_s, is_critical};
    if (is_critical) critical_counts[tape.library_id] += tape.is_repacking ? kDrivesPerRead : 1;
    if (is_critical && tape.is_repacking) critical_pool_ids_.insert(tape.pool_id);
    for (const auto& [tier, drive_count] : {std::pair(&paced_, count_paced_drives(state, task)),
                                            std::pair(&guaranteed_, count_guaranteed_drives(state, task))}) {
      tier->raise_drive_count(tape.library_id, drive_count);
      if (!is_critical) tier->drive_limits[tape.tape_id] = drive_count;
    }
  }
  // The damaged files of a critical tape are read from another copy, in any library.
  const int min_count = critical_pool_ids_.empty() ? 0 : 1;
  for (const auto& [library_id, library] : state.libraries) {
    guaranteed_.raise_drive_count(
        library_id, std::min(library.usable_drive_count, std::max(critical_counts[library_id], min_count)));
  }
  if (!guaranteed_.drive_counts.empty()) buffer_fraction_ = size_buffer_fraction(state, tasks);
  if (may_ingest_stall(state)) buffer_fraction_ = std::max(buffer_fraction_, kMinBufferFraction);
}

// The running reads count besides the guaranteed ones, because all of them take from the same space.
double ReclaimGuarantee::size_buffer_fraction(const ClusterState& state, const std::vector<ReclaimTask>& tasks) const {
  double read_count = 0;
  for (const auto& [library_id, drive_count] : guaranteed_.drive_counts)
    read_count += std::ceil(1.0 * drive_count / kDrivesPerRead);
  double live_bytes = 0;
  int64_t max_file_bytes = 0;
  for (const ReclaimTask& task : tasks) {
    if (!task.tape->is_repacking) continue;
    read_count += task.tape->has_mount();
    live_bytes += task.tape->live_bytes;
    max_file_bytes = std::max(max_file_bytes, task.tape->max_file_bytes);
  }
  const double byte_count = std::min(live_bytes, read_count * get_repack_read_bytes(state));
  // A file is stored on one node, so each node also needs space for the largest.
  const double fraction =
      (byte_count + 1.0 * max_file_bytes * state.buffer.node_count) / std::max<int64_t>(1, state.buffer.capacity_bytes);
  return std::min(state.tuning.repack_buffer_share, fraction);
}

void ReclaimGuarantee::promote_demands(const ClusterState& state, std::vector<Demand>& demands) const {
  for (const Tier* tier : {&paced_, &guaranteed_}) {
    if (tier->drive_counts.empty()) continue;
    promote_reads_and_erases(state, *tier, demands);
    promote_rewrites(state, *tier, demands);
  }
}

void ReclaimGuarantee::promote_rewrites(const ClusterState& state, const Tier& tier,
                                        std::vector<Demand>& demands) const {
  std::map<PoolId, int> remaining_counts;
  for (const auto& [pool_id, pool] : state.pools) remaining_counts[pool_id] = count_write_drives(state, tier, pool_id);
  for (Demand& demand : demands) {
    if (demand.kind != MountKind::write || !demand.is_repack || demand.priority == 0) continue;
    if (remaining_counts[demand.pool_id]-- > 0)
      demand.priority = std::max(demand.priority, kRewriteFactor * tier.priority);
  }
}

// The rewrites of a critical tape wait for the pool's whole queue, so that gets the drives to be written in a cycle.
int ReclaimGuarantee::count_write_drives(const ClusterState& state, const Tier& tier, PoolId pool_id) const {
  const PoolState& pool = state.pools.at(pool_id);
  double write_count =
      critical_pool_ids_.contains(pool_id) ? get_queued_rewrite_s(state, pool) / state.model.cycle_s : 0;
  for (const auto& [library_id, drive_count] : tier.drive_counts) {
    if (pool.library_ids.contains(library_id)) write_count += kMaxWriteShare * drive_count;
  }
  return std::ceil(std::min(write_count, kMaxWriteShare * state.count_usable_drives(pool)));
}

void ReclaimGuarantee::promote_reads_and_erases(const ClusterState& state, const Tier& tier,
                                                std::vector<Demand>& demands) const {
  std::vector<std::pair<std::tuple<bool, double, bool, double>, Demand*>> candidates;
  for (Demand& demand : demands) {
    // A user's read counts too: the rewrite of a file that a user has requested waits for that user's job.
    const bool is_reclaim_read =
        demand.kind == MountKind::read &&
        (demand.tape->is_repacking || (demand.is_repack && (demand.queue == nullptr || !demand.queue->is_migration())));
    if (!is_reclaim_read && demand.kind != MountKind::erase) continue;
    // A read from another copy serves an unknown deadline, which counts as the earliest.
    const auto entry = deadlines_.find(demand.tape->tape_id);
    const Deadline deadline = entry == deadlines_.end() ? Deadline{} : entry->second;
    candidates.push_back({{!deadline.is_critical, deadline.at_s, !demand.is_running, -demand.remaining_s}, &demand});
  }
  std::ranges::sort(candidates);
  std::map<LibraryId, int> used_counts;
  int remaining_read_count = get_max_repack_read_count(state);
  std::unordered_set<const TapeState*> promoted_tapes;
  for (const auto& [order, demand] : candidates) {
    const bool is_read = demand->kind == MountKind::read;
    int& used_count = used_counts[demand->tape->library_id];
    if (used_count >= tier.get_drive_limit(*demand->tape) || (is_read && remaining_read_count <= 0)) continue;
    if (!promoted_tapes.insert(demand->tape).second) continue;
    remaining_read_count -= is_read;
    used_count += is_read ? kDrivesPerRead : 1;
    const double order_factor = 1 + 1e-9 * (candidates.size() - promoted_tapes.size());
    demand->priority = std::max(demand->priority, order_factor * tier.priority);
  }
}

}  // namespace fta::scheduler
