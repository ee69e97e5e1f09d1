// What the leader reads and decides.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "catalog/tape_operations.h"

namespace fta::catalog {

// The request_file_count that queue_recalls gives to a job that only a class migration needs.
inline constexpr int64_t kMigrationFileCount = 2'000'000'000;

// kind            key   jobs
// recall          tape  one user's recalls; the user is empty for repack and repair
// archive         pool  new files that can be claimed
// repack_archive  pool  rewrites that can be claimed
// held_archive    pool  claimed or deferred jobs of both kinds
// pin             0     one user's pinned files
// unarchived      0     files that have not reached all their tape copies
BOOST_DEFINE_ENUM_CLASS(QueueKind, recall, archive, repack_archive, held_archive, pin, unarchived)

struct QueueSummary {
  QueueKind kind = QueueKind::recall;
  int64_t key = 0;
  std::string user;
  int64_t job_count = 0;  // Zero: the queue is gone.
  int64_t byte_count = 0;
  // The rest are bounds over all jobs since the queue was last empty; oldest_at_s is exact for the claimable queues.
  double oldest_at_s = 0;
  int64_t max_file_bytes = 0;
  int64_t min_position = 0;  // Recalls only, like the next two.
  int64_t max_position = 0;
  int64_t min_request_file_count = 0;
  // For recalls it is recomputed after each read mount, so that the tape is not mounted again for a file that was read.
  int64_t min_file_bytes = 0;
  FTA_FIELDS(QueueSummary, kind, key, user, job_count, byte_count, oldest_at_s, max_file_bytes, min_position,
             max_position, min_request_file_count, min_file_bytes)

  // True if only class migrations need these recalls, so that they have no deadline.
  bool is_migration() const { return min_request_file_count == kMigrationFileCount; }
};

struct MountInfo {
  MountId mount_id;
  MountKind kind = MountKind::read;
  TapeId tape_id;
  bool is_repack = false;
  bool should_stop = false;
  double created_at_s = 0;
  FTA_FIELDS(MountInfo, mount_id, kind, tape_id, is_repack, should_stop, created_at_s)
};

struct DriveInfo {
  DriveId drive_id;
  LibraryId library_id;
  bool is_usable = false;  // It is up and not faulty, and its server is alive.
  TapeId loaded_tape_id;   // Zero if its server is dead.
  int64_t head_position = 0;
  DriveActivity activity = DriveActivity::idle;
  std::optional<MountInfo> mount;
  int64_t sequence_number = 0;  // Of the DriveStatus that head_position and activity are from.
  TapeId locked_tape_id;  // What it had loaded, if its server is dead. A server that is only paused keeps the lock.
  FTA_FIELDS(DriveInfo, drive_id, library_id, is_usable, loaded_tape_id, head_position, activity, mount,
             sequence_number, locked_tape_id)
};

struct PoolName {
  PoolId pool_id;
  std::string name;
  int64_t migration_bytes = 0;  // The space that class migrations will take, which ingest must leave.
  bool is_stalled = false;      // See ApplyDecisions.
  FTA_FIELDS(PoolName, pool_id, name, migration_bytes, is_stalled)
};

struct SchedulerView {
  int64_t tick = 0;
  bool is_snapshot = false;  // If false, `tapes` and `queues` hold only those that changed since last_tick.
  double now_s = 0;
  std::vector<DriveInfo> drives;  // In id order.
  std::vector<TapeInfo> tapes;
  std::vector<QueueSummary> queues;
  double purge_lag_s = 0;       // The age of the delete that the purge is working on, or zero.
  std::vector<PoolName> pools;  // Always complete.
  std::vector<std::string>
      over_budget_users;                // Sorted. Their recalls wait, like those of ApplyDecisions::blocked_users.
  bool omits_unchanged_drives = false;  // If true, the set of drives is that of last_tick.
  double uptime_s = 0;                  // The service time: get_service_time in SQL.
  FTA_FIELDS(SchedulerView, omits_unchanged_drives, tick, is_snapshot, now_s, drives, tapes, queues, purge_lag_s, pools,
             over_budget_users, uptime_s)
};

// Folds the writers' deltas into the summaries. Returns a snapshot unless `last_tick` is the latest tick. Call it
// at least once a second, from one thread: status counts and pin budgets depend on it too.
struct GetSchedulerView {
  FTA_OPERATION(get_scheduler_view, tick, SchedulerView)
  static constexpr Durability kDurability = Durability::unreplicated;
  Term term;
  int64_t last_tick = 0;
  int64_t pin_limit_bytes = 0;  // The recall share of the live buffer nodes. Zero until one has reported.
  FTA_FIELDS(GetSchedulerView, term, last_tick, pin_limit_bytes)
};

struct MountDecision {
  DriveId drive_id;
  TapeId tape_id;
  MountKind kind = MountKind::read;
  // A write mount claims only from repack_archive if set, and otherwise only from archive. A read mount streams if set;
  // see OfferSegment.
  bool is_repack = false;
  // The preconditions of a write or erase mount: the tape still has this generation, and if deleted files follow its
  // end of data, its last purge is at least grace_period_s of service time ago.
  int64_t generation = 0;
  double grace_period_s = 0;
  FTA_FIELDS(MountDecision, drive_id, tape_id, kind, is_repack, generation, grace_period_s)
};

constexpr int kUnreadableCost = 1000;  // The read_cost of a library with no usable drive: get_unreadable_cost in SQL.

// Steers new recall jobs: a job goes to the healthy copy with the lowest cost, which is this value, less 40 if the tape
// is loaded, less 20 if it has a queue, plus 70 if it is being written.
struct LibraryCost {
  LibraryId library_id;
  int read_cost = 0;
  bool has_spare_drives = false;  // Lets its write mounts wait for their own datasets; see ClaimArchiveJobs.
  double prefetch_horizon_s = 0;  // A prefetch must repay its drive time within this time.
  bool writes_batches = false;    // Its mounts for new files claim batches.
  FTA_FIELDS(LibraryCost, library_id, read_cost, has_spare_drives, prefetch_horizon_s, writes_batches)
};

// The largest stage request that always counts as small.
constexpr int64_t kSmallRequestFileCount = 10;

// A decision that no longer applies is skipped; the next view shows what took effect.
struct ApplyDecisions {
  FTA_OPERATION(apply_decisions, tick, Empty)
  static constexpr Durability kDurability = Durability::unreplicated;
  Term term;
  std::vector<MountDecision> mounts;
  std::vector<MountId> stopped_mount_ids;
  std::vector<TapeId> repack_tape_ids;
  // Those of repack_tape_ids that keep the files before their first dead byte.
  std::vector<TapeId> suffix_repack_tape_ids;
  std::vector<TapeId> rerouted_tape_ids;  // Not sent: each takes a RerouteRecalls.
  std::vector<LibraryCost> library_costs;
  std::optional<std::vector<std::string>> blocked_users;  // If set, replaces the users whose recalls must wait.
  // Set while some queued file exceeds the free recall space. A rewrite takes over the users' jobs for larger files
  // that it needs too, so that they are read into the repack space.
  std::optional<int64_t> max_recall_file_bytes;
  // Replaces the tapes whose read mounts serve only the jobs of small requests, for as long as they have any.
  std::vector<TapeId> expedited_tape_ids;
  // Replaces the tapes whose jobs are all read into the buffer's repack space, also those of blocked users. A file has
  // one job, so its repack would otherwise wait for pins to expire.
  std::vector<TapeId> unblocked_tape_ids;
  // Replaces the tapes whose repack reads into the buffer's recall space. In a full pool, repairs that wait for a
  // repack can hold all of the repack space.
  std::vector<TapeId> borrowing_tape_ids;
  // Replace the one recall queue whose jobs are read into the buffer's repack space, because the pins of other users
  // leave no recall space for its user's first pin. An empty overflow_user: none.
  TapeId overflow_tape_id;
  std::string overflow_user;
  int64_t small_request_file_count = kSmallRequestFileCount;
  double popularity_window_s = 0;          // See PopularDataset. Zero: no dataset is popular.
  std::vector<TapeId> suspended_tape_ids;  // Their repacks lose their jobs, until they are started again.
  std::vector<PoolId> stalled_pool_ids;    // Sorted. Replaces the pools whose rewrites get no read and no buffer space.
  FTA_FIELDS(ApplyDecisions, term, mounts, stopped_mount_ids, repack_tape_ids, suffix_repack_tape_ids, library_costs,
             blocked_users, max_recall_file_bytes, expedited_tape_ids, unblocked_tape_ids, borrowing_tape_ids,
             small_request_file_count, popularity_window_s, suspended_tape_ids, stalled_pool_ids, overflow_tape_id,
             overflow_user)
};

// Moves up to 2,000 of the tape's recalls to other usable copies. A repeat can move the next 2,000.
struct RerouteRecalls {
  FTA_OPERATION(reroute_recalls, single, Empty)
  Term term;
  TapeId tape_id;
  FTA_FIELDS(RerouteRecalls, term, tape_id)
};

}  // namespace fta::catalog
