// The state of the whole cluster, as `fta status`, the metrics and /ui show it.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "catalog/operation.h"

namespace fta::catalog {

// Sums over the live buffer nodes, counting every replica; the unarchived_* fields count each file once.
struct BufferStatus {
  int64_t capacity_bytes = 0;
  int64_t used_bytes = 0;
  int64_t unevictable_bytes = 0;       // Unarchived, pinned, being rewritten, or reserved.
  int64_t ingest_available_bytes = 0;  // Free or evictable, and open to uploads.
  int64_t unarchived_bytes = 0;
  int64_t unarchived_files = 0;
  std::optional<double> oldest_unarchived_age_s;
  int64_t pinned_bytes = 0;
  int64_t pinned_files = 0;
  FTA_FIELDS(BufferStatus, capacity_bytes, used_bytes, unevictable_bytes, ingest_available_bytes, unarchived_bytes,
             unarchived_files, oldest_unarchived_age_s, pinned_bytes, pinned_files)
};

struct PoolStatus {
  std::string name;
  int64_t tape_count = 0;
  int64_t scratch_tape_count = 0;  // Not disabled.
  int64_t free_bytes = 0;          // On tapes that take writes.
  int64_t archive_jobs = 0;
  FTA_FIELDS(PoolStatus, name, tape_count, scratch_tape_count, free_bytes, archive_jobs)
};

// Byte counts are payload, over all copies.
struct TapeStatus {
  int64_t capacity_bytes = 0;
  int64_t live_bytes = 0;
  int64_t dead_bytes = 0;
  int64_t mount_count = 0;  // Physical loads since the cluster was created, like the next two.
  int64_t read_bytes = 0;
  int64_t written_bytes = 0;
  int64_t damaged_copy_count = 0;  // Unreadable or on a lost part of a tape, and not yet rewritten.
  int64_t lost_file_count = 0;     // With no healthy copy and no replica.
  std::vector<PoolStatus> pools;
  FTA_FIELDS(TapeStatus, capacity_bytes, live_bytes, dead_bytes, mount_count, read_bytes, written_bytes,
             damaged_copy_count, lost_file_count, pools)
};

struct QueueStatus {
  int64_t archive_jobs = 0;  // One for each missing tape copy, claimed or not; includes repack.
  int64_t archive_bytes = 0;
  int64_t recall_jobs = 0;  // One for each file; includes repack and repair.
  int64_t recall_bytes = 0;
  std::optional<double> oldest_recall_age_s;  // An upper bound.
  FTA_FIELDS(QueueStatus, archive_jobs, archive_bytes, recall_jobs, recall_bytes, oldest_recall_age_s)
};

// All deleted tape space is reclaimed when oldest_delete_age_s is empty.
struct ReclaimStatus {
  int64_t pending_purges = 0;  // Deleted directories and lists of files that are not yet recorded as dead bytes.
  int64_t repacking_tape_count = 0;
  std::optional<double> oldest_delete_age_s;
  double deadline_s = 0;
  FTA_FIELDS(ReclaimStatus, pending_purges, repacking_tape_count, oldest_delete_age_s, deadline_s)
};

// The counts are exact when pending_scans is zero.
struct ClassStatus {
  int64_t mismatched_files = 0;  // Their class differs from their directory's.
  int64_t mismatched_bytes = 0;
  int64_t migrating_files = 0;
  int64_t migrating_bytes = 0;
  int64_t pending_scans = 0;
  FTA_FIELDS(ClassStatus, mismatched_files, mismatched_bytes, migrating_files, migrating_bytes, pending_scans)
};

struct DriveCounts {
  int64_t total_count = 0;
  int64_t usable_count = 0;  // Up, not faulty, and on a live server.
  int64_t busy_count = 0;    // With a mount.
  FTA_FIELDS(DriveCounts, total_count, usable_count, busy_count)
};

struct NodeCounts {
  int64_t total_count = 0;
  int64_t alive_count = 0;
  std::string leader;  // Empty before the first election.
  FTA_FIELDS(NodeCounts, total_count, alive_count, leader)
};

// As of the backup node's last BackupReport.
struct BackupStatus {
  std::string node;
  std::optional<double> age_s;  // Of its newest base backup. Empty if it has reported none.
  double max_age_s = 0;
  FTA_FIELDS(BackupStatus, node, age_s, max_age_s)
};

struct Alarm {
  std::string source;  // A node's name, or "cluster".
  std::string message;
  FTA_FIELDS(Alarm, source, message)
};

struct ClusterStatus {
  double now_s = 0;
  BufferStatus buffer;
  TapeStatus tape;
  QueueStatus queues;
  ReclaimStatus reclaim;
  ClassStatus classes;
  DriveCounts drives;
  NodeCounts nodes;
  std::vector<BackupStatus> backups;
  std::map<std::string, double> counters;  // NodeReport::counters over all incarnations, as of their last heartbeat.
  std::vector<Alarm> alarms;
  FTA_FIELDS(ClusterStatus, now_s, buffer, tape, queues, reclaim, classes, drives, nodes, backups, counters, alarms)
};

// One snapshot. Its cost depends on the number of tapes, queues and damaged copies, not on the number of files.
struct GetStatus {
  FTA_OPERATION(get_status, single, ClusterStatus)
  double reclaim_deadline_s = 0;
  FTA_FIELDS(GetStatus, reclaim_deadline_s)
};

// Payload bytes of the files that entered, and that left, the set of unarchived files.
struct TrafficSample {
  double started_at_s = 0;
  int64_t ingested_bytes = 0;
  int64_t drained_bytes = 0;
  FTA_FIELDS(TrafficSample, started_at_s, ingested_bytes, drained_bytes)
};

struct Traffic {
  double interval_s = 0;
  std::vector<TrafficSample> samples;  // The last hour in ascending order, without the intervals that had no traffic.
  FTA_FIELDS(Traffic, interval_s, samples)
};

struct GetTraffic {
  FTA_OPERATION(get_traffic, single, Traffic)
  FTA_FIELDS(GetTraffic)
};

}  // namespace fta::catalog
