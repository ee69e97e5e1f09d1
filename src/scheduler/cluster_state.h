// The leader's cache of the catalog: the policy's only input.
#pragma once

#include <array>
#include <cmath>
#include <map>
#include <set>
#include <unordered_map>

#include "catalog/node_operations.h"
#include "catalog/scheduler_operations.h"
#include "scheduler/tuning.h"

namespace fta::scheduler {

using catalog::DriveInfo;
using catalog::MountKind;
using catalog::QueueSummary;

// Estimates of how long a drive takes.
struct DriveModel {
  explicit DriveModel(const TapeSettings& tape_settings);
  double get_transfer_s(double byte_count, double file_count = 0) const;
  double get_locate_s(int64_t distance, const catalog::TapeInfo& tape) const;
  // False if a mount takes about as long as the catalog calls that could save it.
  bool has_costly_mounts() const { return timings.get_cycle_s() >= 2; }

  TapeSettings timings;
  double cycle_s;  // The overhead of an average mount: load, locate, rewind and unload.
};

struct TapeState : catalog::TapeInfo {
  const DriveInfo* drive = nullptr;  // The drive that holds it or has its mount.
  bool is_repack_target = false;     // Its last write mount was a repack.
  MountKind last_mount_kind = MountKind::unload;
  double used_at_s = 0;               // When it last had a mount.
  double unrecorded_write_s = 0;      // The time that its write mount has spent on data that is not recorded yet.
  double progressed_at_s = 0;         // When its reclaim last became due or advanced, or this leader first saw it.
  std::optional<double> failed_at_s;  // When this leader last saw one of its mounts fail.

  int64_t get_free_bytes() const { return capacity_bytes - end_position; }
  bool has_mount() const { return drive != nullptr && drive->mount && drive->mount->tape_id == tape_id; }
  bool is_loaded_and_idle() const { return drive != nullptr && drive->is_usable && !drive->mount; }
  // A repack or a truncation is about to replace its content, so it needs no write, erase or verification.
  bool is_being_reclaimed() const { return is_repacking || intact_length; }
  // True if its repack has only lost files left to move.
  bool is_blocked_by_lost_files() const {
    return is_repacking && lost_bytes > 0 && live_bytes - repack_position <= lost_bytes;
  }
  // True if it has been truncated after lost files, its only live ones. A repack would just keep its tail from the
  // erase.
  bool should_erase_before_repack() const {
    return !is_repacking && repack_position > 0 && lost_bytes > 0 && live_bytes <= lost_bytes && is_modifiable();
  }
  // False if the catalog refuses to write or erase it.
  bool is_modifiable() const { return !is_disabled && !is_disputed && !is_foreign; }
  bool is_appendable() const { return !is_full && is_modifiable() && !is_being_reclaimed(); }
};

// Exponentially decaying sums over the recorded batches of a pool's write mounts.
struct WriteTimes {
  double observed_s = 0;  // Writing and waiting for data.
  double nominal_s = 0;   // For the same bytes at drive_rate_bytes_per_s.
};

struct PoolState {
  std::string name;
  QueueSummary ingest_queue;
  QueueSummary repack_queue;
  int64_t held_bytes = 0;
  int64_t migration_bytes = 0;    // See catalog::PoolName.
  bool is_stalled = false;        // See catalog::PoolName.
  double ingest_bytes_per_s = 0;  // Can be negative just after queued files were deleted.
  double written_at_s = 0;        // When this leader last saw one of its tapes grow.
  WriteTimes write_times;
  std::vector<const TapeState*> tapes;
  std::set<LibraryId> library_ids;
};

struct LibraryState {
  int drive_count = 0;
  int usable_drive_count = 0;
  int idle_drive_count = 0;  // Usable, with no mount.
};

// The sum of the ledgers of the buffer nodes that take replicas. The max_*_file_bytes are maxima.
struct BufferState : catalog::BufferReport {
  // True if some node could reserve a file of `size` bytes now.
  bool can_store_file(int64_t size, bool is_repack) const;

  // The sizes above its limit that a class accepts: the largest for each distinct limit. Indexed by is_repack.
  std::array<std::map<int64_t, int64_t>, 2> max_oversize_bytes;
  int node_count = 0;
  int64_t max_recall_limit_bytes = 0;
  int64_t max_unheld_recall_bytes = 0;  // The most by which a node's held recall bytes are below its limit.
  int64_t max_unheld_repack_bytes = 0;  // The most that a node could offer repack after the pending rewrites.
};

BufferState sum_buffer_reports(const std::vector<catalog::NodeInfo>& nodes);

class ClusterState {
 public:
  explicit ClusterState(const Settings& cluster_settings, const Tuning& policy_tuning = {});
  ClusterState(const ClusterState&) = delete;  // It holds pointers to its own members.
  ClusterState& operator=(const ClusterState&) = delete;

  // Precondition: `view` is a snapshot, or follows the last one applied.
  void apply_view(catalog::SchedulerView view);

  const TapeState* find_tape(TapeId tape_id) const;
  // False while the tape is disabled or foreign, waits for a retry, or has no usable drive in its library.
  bool is_mountable(const TapeState& tape) const;
  bool has_spare_drives(LibraryId library_id) const;
  int count_usable_drives(LibraryId library_id) const;
  int count_usable_drives(const PoolState& pool) const;
  // The nominal rate divided by the rate that the pool's write mounts reach; at least 1.
  double get_write_slowdown(const PoolState& pool) const;
  // After a backward clock step, a job of the future counts as old. Otherwise it would wait for the size of the step.
  double get_age_s(double time_s) const { return std::abs(now_s - time_s); }

  const Settings settings;
  const Tuning tuning;
  const DriveModel model;
  double now_s = 0;
  double uptime_s = 0;  // See catalog::SchedulerView.
  double purge_lag_s = 0;
  int64_t repack_request_count = 0;  // Grows whenever a tape's is_repack_requested is set.
  BufferState buffer;
  int usable_drive_count = 0;
  double user_drive_count = 0;  // The average number of drives that ingest and users' recalls hold.
  std::vector<DriveInfo> drives;
  std::unordered_map<TapeId, TapeState> tapes;
  // Indexes of `tapes`, so that a tick need not visit every recall queue to find these few.
  std::set<TapeId> repacking_tape_ids;
  std::set<TapeId> restricted_tape_ids;  // Disabled, foreign, or with a retry time.
  std::set<TapeId> locked_tape_ids;      // See DriveInfo::locked_tape_id.
  std::map<PoolId, PoolState> pools;
  std::map<LibraryId, LibraryState> libraries;
  // The usable drives, plus those that failed recently: an outage counts as permanent only as it lasts.
  std::map<LibraryId, double> expected_drive_counts;
  // When each library last had a usable drive, or was first seen by this leader.
  std::map<LibraryId, double> last_usable_uptimes_s;
  std::map<TapeId, std::vector<QueueSummary>> recall_queues;  // One summary per user.
  std::map<std::string, int64_t> pinned_bytes;                // By user.
  std::vector<std::string> over_budget_users;                 // Sorted.

 private:
  void advance_write_times(double elapsed_s);
  void advance_expected_drives(double elapsed_s);
  void apply_tape(const catalog::TapeInfo& info, double rate_weight);
  void apply_queue(const QueueSummary& queue, double rate_weight);
  int count_user_drives() const;
  void apply_drives(std::vector<DriveInfo> new_drives);

  std::vector<TapeState*> held_tapes_;
};

}  // namespace fta::scheduler
