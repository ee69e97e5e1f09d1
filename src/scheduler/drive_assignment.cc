#include "scheduler/drive_assignment.h"

#include <algorithm>
#include <unordered_set>

#include "scheduler/grace_period.h"
#include "scheduler/write_demands.h"

namespace fta::scheduler {
namespace {

constexpr double kPrefetchPriority = 0.3;
constexpr double kInterruptedWriteCycles = 5;  // Reads up to this length count as short on a partly written tape.

// No demand waits for an unload that has taken longer than any should.
bool will_be_empty(const ClusterState& state, const DriveInfo& drive) {
  return drive.is_usable && drive.mount && drive.mount->kind == MountKind::unload &&
         state.get_age_s(drive.mount->created_at_s) < state.model.cycle_s;
}

// The drive-seconds that giving an idle drive to another tape costs, now and later.
double get_unload_cost_s(const ClusterState& state, const DriveInfo& drive) {
  const TapeState* tape = state.find_tape(drive.loaded_tape_id);
  if (tape == nullptr) return 0;
  const DriveModel& model = state.model;
  const bool is_needed_again =
      tape->is_appendable() || tape->is_repacking || state.recall_queues.contains(tape->tape_id);
  const double recency = 1 / (1 + state.get_age_s(tape->used_at_s) / model.cycle_s);
  return model.timings.unmount_s + model.get_locate_s(drive.head_position, *tape) +
         model.cycle_s * (is_needed_again ? 1 + recency : recency / 4);
}

// The usable drives in which the tape's last mounts failed. At least one usable drive of its library is not among them.
std::vector<DriveId> list_avoided_drives(const ClusterState& state, const TapeState& tape) {
  std::vector<DriveId> drive_ids;
  const auto add_drive = [&](DriveId drive_id) {
    const auto drive = std::ranges::find(state.drives, drive_id, &DriveInfo::drive_id);
    if (drive == state.drives.end() || !drive->is_usable || std::ranges::count(drive_ids, drive_id) > 0) return;
    if (std::ssize(drive_ids) + 1 < state.count_usable_drives(tape.library_id)) drive_ids.push_back(drive_id);
  };
  if (tape.failed_drive_id) add_drive(tape.failed_drive_id);
  std::ranges::for_each(tape.failed_drive_ids, add_drive);
  return drive_ids;
}

// A paused tape server keeps its cartridges, and each load of one occupies a drive until its timeout. Once two have
// failed, the erase and verify mounts of all such tapes together get about a tenth of one drive's time.
bool is_locked_tape_deferred(const ClusterState& state, const Demand& demand) {
  constexpr double kMinLoadTimeoutS = 3;
  constexpr double kMaxDriveShare = 0.1;
  if (demand.kind != MountKind::erase && demand.kind != MountKind::verify) return false;
  const TapeState& tape = *demand.tape;
  if (tape.drive != nullptr || tape.failed_drive_ids.size() < 2 || !tape.retry_at_s) return false;
  const double round_s = std::ssize(state.locked_tape_ids) * (kMinLoadTimeoutS + 2 * state.model.cycle_s);
  return state.locked_tape_ids.contains(tape.tape_id) && state.get_age_s(*tape.retry_at_s) < round_s / kMaxDriveShare;
}

using RankedDemand = std::pair<double, const Demand*>;

class DriveAssigner {
 public:
  explicit DriveAssigner(const ClusterState& state) : state_(state) {
    std::vector<std::pair<double, const DriveInfo*>> idle_drives;
    for (const DriveInfo& drive : state.drives) {
      if (drive.is_usable && !drive.mount) idle_drives.emplace_back(-get_unload_cost_s(state, drive), &drive);
      unloading_counts_[drive.library_id] += will_be_empty(state, drive);
      if (drive.mount && drive.mount->kind == MountKind::write && !drive.mount->is_repack)
        writing_library_ids_.insert(drive.library_id);
    }
    std::ranges::sort(idle_drives);
    for (const auto& [rank, drive] : idle_drives) assignment_.idle_drives[drive->library_id].push_back(drive);
    const BufferState& buffer = state.buffer;
    available_bytes_ = {
        buffer.recall_available_bytes,
        std::min<int64_t>(buffer.repack_available_bytes,
                          state.tuning.repack_buffer_share * buffer.capacity_bytes - buffer.repack_bytes)};
  }

  Assignment assign_drives(const std::vector<Demand>& demands) && {
    assignment_.unserved_demands.reserve(demands.size());
    for (const RankedDemand& ranked : rank_new_demands(demands)) {
      const Demand& demand = *ranked.second;
      if (demand.tape != nullptr && served_tapes_.contains(demand.tape)) continue;
      if (demand.kind == MountKind::read && !can_start_read(demand)) continue;
      if (is_locked_tape_deferred(state_, demand)) continue;
      if (demand.kind == MountKind::write) {
        assign_write(demand);
      } else if (!try_mount(demand, *demand.tape)) {
        assignment_.unserved_demands.push_back(demand);
      }
    }
    // Rank and priority differ only for loaded tapes, whose demands are usually served.
    if (!std::ranges::is_sorted(assignment_.unserved_demands, std::greater{}, &Demand::priority)) {
      std::ranges::stable_sort(assignment_.unserved_demands, std::greater{}, &Demand::priority);
    }
    return std::move(assignment_);
  }

 private:
  // Work on a loaded tape saves a whole cycle, so it is preferred. If short, only guaranteed work precedes it.
  std::vector<RankedDemand> rank_new_demands(const std::vector<Demand>& demands) {
    std::map<PoolId, int> loaded_write_tape_counts;
    for (const DriveInfo& drive : state_.drives) {
      const TapeState* tape = drive.mount ? nullptr : state_.find_tape(drive.loaded_tape_id);
      if (tape != nullptr && tape->is_loaded_and_idle() && tape->is_appendable())
        ++loaded_write_tape_counts[tape->pool_id];
    }
    std::vector<RankedDemand> ranks;
    ranks.reserve(demands.size());
    for (const Demand& demand : demands) {
      if (demand.is_running) {
        record_mount(demand, *demand.tape);
        continue;
      }
      const bool is_loaded =
          demand.tape != nullptr ? demand.tape->is_loaded_and_idle() : loaded_write_tape_counts[demand.pool_id]-- > 0;
      const double factor = is_loaded ? state_.tuning.loaded_tape_factor : 1;
      const double first_cycles = demand.tape != nullptr && demand.tape->is_appendable() ? kInterruptedWriteCycles : 1;
      const bool is_first = factor > 1 && demand.remaining_s < first_cycles * state_.model.cycle_s;
      ranks.emplace_back(std::max(is_first ? kGuaranteedPriority / 2 : 0, factor * demand.priority), &demand);
    }
    std::ranges::stable_sort(ranks, std::greater{}, [](const auto& rank) { return rank.first; });
    return ranks;
  }

  bool can_start_read(const Demand& demand) const {
    const int read_count = read_counts_[demand.is_repack];
    if (demand.is_streaming) return true;
    if (read_count == 0) return true;  // list_read_demands has seen space for one file.
    if (demand.is_repack && read_count >= max_repack_read_count_ && demand.priority < kGuaranteedPriority) return false;
    return available_bytes_[demand.is_repack] > 0;
  }

  void record_mount(const Demand& demand, const TapeState& tape) {
    if (demand.kind == MountKind::write && !demand.is_repack) writing_library_ids_.insert(tape.library_id);
    if (demand.is_running && demand.kind != MountKind::read) return;  // Reads of its tape remain unserved.
    if (!served_tapes_.insert(&tape).second || demand.kind != MountKind::read) return;
    available_bytes_[demand.is_repack] -= demand.recall_bytes;
    ++read_counts_[demand.is_repack];
  }

  void assign_write(const Demand& demand) {
    const PoolState& pool = state_.pools.at(demand.pool_id);
    const auto [entry, is_new] = write_tapes_.try_emplace({demand.pool_id, demand.is_repack});
    if (is_new) entry->second = list_write_tapes(state_, pool, demand.is_repack);
    std::vector<const TapeState*>& tapes = entry->second;
    const auto is_served = [&](const TapeState* tape) { return served_tapes_.contains(tape); };
    tapes.erase(tapes.begin(), std::ranges::find_if_not(tapes, is_served));
    if (tapes.empty()) return;
    const auto has_idle_drive = [&](LibraryId library_id) { return !assignment_.idle_drives[library_id].empty(); };
    if (std::ranges::any_of(pool.library_ids, has_idle_drive)) {
      // The drives of a library share its machine's link, so each library gets one write mount before any gets two.
      if (demand.is_only_writer || pool.library_ids.size() > 1) {
        for (const TapeState* tape : tapes) {
          if (get_grace_left_s(state_, *tape) > 0) continue;
          if (!writing_library_ids_.contains(tape->library_id) && !is_served(tape) && try_mount(demand, *tape)) return;
        }
      }
      if (demand.is_only_writer) return;
      for (const TapeState* tape : tapes) {
        if (!is_served(tape) && try_mount(demand, *tape)) return;
      }
    }
    // The tape names the library in which a drive is needed.
    if (!demand.is_only_writer) assignment_.unserved_demands.emplace_back(demand).tape = tapes.front();
  }

  // False if it is empty, or if its status is outdated and another drive has the tape.
  bool can_unload(const DriveInfo& drive) const {
    const TapeState* tape = state_.find_tape(drive.loaded_tape_id);
    return tape != nullptr && tape->drive == &drive;
  }

  bool try_mount(const Demand& demand, const TapeState& tape) {
    std::vector<const DriveInfo*>& drives = assignment_.idle_drives[tape.library_id];
    const int usable_count = state_.libraries.at(tape.library_id).usable_drive_count;
    const bool is_background = demand.priority < kBackgroundPriority && tape.drive == nullptr;
    if (is_background && std::ssize(drives) <= usable_count / 4) return false;
    const std::vector<DriveId> avoided_ids = list_avoided_drives(state_, tape);
    const auto has_failed = [&](const DriveInfo* drive) {
      return std::ranges::count(avoided_ids, drive->drive_id) > 0;
    };
    const auto drive = std::find_if(drives.rbegin(), drives.rend(), [&](const DriveInfo* candidate) {
      return tape.drive != nullptr ? candidate == tape.drive : !has_failed(candidate);
    });
    // A rewind and an unload take over half a cycle, in which more urgent work can arrive. So this only
    // unloads, and the next empty drive goes to the demand that is first by then.
    const bool is_deferred = tape.drive == nullptr && !is_background && state_.tuning.should_bind_late &&
                             state_.model.has_costly_mounts() && (drive == drives.rend() || can_unload(**drive));
    if (is_deferred && unloading_counts_[tape.library_id] > 0) {
      --unloading_counts_[tape.library_id];
      ++assignment_.awaited_unload_counts[tape.library_id];
      record_mount(demand, tape);
      return true;
    }
    if (drive == drives.rend()) return false;
    const bool only_unloads = is_deferred && demand.priority < kGuaranteedPriority;
    const MountKind kind = only_unloads || has_failed(*drive) ? MountKind::unload : demand.kind;
    // list_write_tapes offers a tape in its grace period only if the pool has no other.
    const bool waives_grace_period = kind == MountKind::write && get_grace_left_s(state_, tape) > 0;
    const bool is_repack = kind == MountKind::write ? demand.is_repack : kind == MountKind::read && demand.is_streaming;
    assignment_.mounts.push_back({(*drive)->drive_id, only_unloads ? (*drive)->loaded_tape_id : tape.tape_id, kind,
                                  is_repack, tape.generation,
                                  waives_grace_period ? 0 : get_grace_period_s(state_, tape)});
    drives.erase(std::next(drive).base());
    record_mount(demand, tape);
    return true;
  }

  const ClusterState& state_;
  Assignment assignment_;
  std::unordered_set<const TapeState*> served_tapes_;
  std::unordered_set<LibraryId> writing_library_ids_;  // Those with a mount that writes new files.
  std::map<std::pair<PoolId, bool>, std::vector<const TapeState*>> write_tapes_;
  std::array<int64_t, 2> available_bytes_{};  // Indexed by is_repack, like read_counts_.
  std::array<int, 2> read_counts_{};
  std::map<LibraryId, int> unloading_counts_;  // Of the unloads that no demand waits for yet.
  const int max_repack_read_count_ = get_max_repack_read_count(state_);
};

struct RunningMount {
  const catalog::MountInfo* mount = nullptr;
  double priority = 0;  // Zero if no demand backs it: it is surplus, blocked, out of buffer space or about to end.
  double age_s = 0;
};

struct LibraryMounts {
  int ending_count = 0;                  // Drives that will be idle sooner than a preemption could pay.
  std::vector<RunningMount> candidates;  // The others, by ascending priority.
};

bool is_prefetching(const ClusterState& state, const catalog::MountInfo& mount) {
  return mount.kind == MountKind::read && !state.recall_queues.contains(mount.tape_id);
}

std::map<LibraryId, LibraryMounts> list_running_mounts(const ClusterState& state, const std::vector<Demand>& demands) {
  std::vector<const Demand*> drive_demands(state.drives.size());
  for (const Demand& demand : demands) {
    if (!demand.is_running) continue;
    const Demand*& best = drive_demands[demand.tape->drive - state.drives.data()];
    if (best == nullptr || demand.priority > best->priority) best = &demand;
  }
  std::map<LibraryId, LibraryMounts> libraries;
  for (size_t index = 0; index < state.drives.size(); ++index) {
    const DriveInfo& drive = state.drives[index];
    if (!drive.mount || !drive.is_usable) continue;
    const Demand* demand = drive_demands[index];
    const bool is_short = drive.mount->kind == MountKind::unload || drive.mount->kind == MountKind::erase;
    LibraryMounts& library = libraries[drive.library_id];
    if (drive.mount->should_stop || is_short || (demand != nullptr && demand->remaining_s < state.model.cycle_s / 2)) {
      ++library.ending_count;
    } else {
      library.candidates.push_back(
          {.mount = &*drive.mount,
           .priority = demand != nullptr ? demand->priority : kPrefetchPriority * is_prefetching(state, *drive.mount),
           .age_s = state.get_age_s(drive.mount->created_at_s)});
    }
  }
  for (auto& [library_id, library] : libraries)
    std::ranges::stable_sort(library.candidates, {}, &RunningMount::priority);
  return libraries;
}

// How long a mount runs before `demand` can preempt it. The fewer the drives, the more of their time a remount wastes.
double get_quantum_s(const ClusterState& state, const Demand& demand) {
  const Tuning& tuning = state.tuning;
  if (demand.priority < tuning.urgent_priority) return tuning.long_quantum_cycles * state.model.cycle_s;
  const int drive_count = state.libraries.at(demand.tape->library_id).usable_drive_count;
  return tuning.short_quantum_cycles * std::clamp(16.0 / drive_count, 1.0, 4.0) * state.model.cycle_s;
}

// True if `demand` should end the mount of another kind that holds its tape.
bool should_interrupt(const ClusterState& state, const Demand& demand, bool has_idle_drive) {
  const catalog::MountInfo& mount = *demand.tape->drive->mount;
  if (mount.should_stop || demand.kind != MountKind::read) return false;
  constexpr double kMinReadBackCycles = 2;  // The check of the label and the first locate can take one.
  if (mount.kind == MountKind::verify && demand.tape->has_read_backs)
    return state.get_age_s(mount.created_at_s) >= kMinReadBackCycles * state.model.cycle_s;
  if (mount.kind != MountKind::write) return mount.kind == MountKind::verify;
  return state.get_age_s(mount.created_at_s) >= state.model.cycle_s &&
         (has_idle_drive || demand.priority >= state.tuning.write_interrupt_priority);
}

}  // namespace

Assignment assign_drives(const ClusterState& state, const std::vector<Demand>& demands) {
  return DriveAssigner(state).assign_drives(demands);
}

std::vector<MountId> select_preemptions(const ClusterState& state, const std::vector<Demand>& demands,
                                        const Assignment& assignment) {
  const Tuning& tuning = state.tuning;
  std::map<LibraryId, LibraryMounts> libraries = list_running_mounts(state, demands);
  for (const auto& [library_id, count] : assignment.awaited_unload_counts) libraries[library_id].ending_count -= count;
  std::vector<MountId> mount_ids;
  std::unordered_set<const TapeState*> read_tapes;
  for (const Demand& demand : assignment.unserved_demands) {
    const TapeState& tape = *demand.tape;
    if (demand.kind == MountKind::read && !read_tapes.insert(&tape).second) continue;
    const auto idle_drives = assignment.idle_drives.find(tape.library_id);
    const bool has_idle_drive = idle_drives != assignment.idle_drives.end() && !idle_drives->second.empty();
    if (tape.has_mount()) {
      if (should_interrupt(state, demand, has_idle_drive)) mount_ids.push_back(tape.drive->mount->mount_id);
      continue;
    }
    if (demand.priority < kBackgroundPriority || (has_idle_drive && !tape.failed_drive_id)) continue;
    LibraryMounts& library = libraries[tape.library_id];
    // A surplus mount wastes its drive, so it stops even if other drives are about to be idle.
    const bool has_surplus = !library.candidates.empty() && library.candidates.front().priority == 0;
    if (!has_surplus && library.ending_count-- > 0) continue;
    const double quantum_s = get_quantum_s(state, demand);
    for (auto victim = library.candidates.begin(); victim != library.candidates.end(); ++victim) {
      if (victim->priority * tuning.preemption_factor >= demand.priority) break;
      if (victim->age_s < (victim->priority < kBackgroundPriority ? state.model.cycle_s : quantum_s)) continue;
      mount_ids.push_back(victim->mount->mount_id);
      library.candidates.erase(victim);
      break;
    }
  }
  return mount_ids;
}

}  // namespace fta::scheduler
