// The leader's background work. Each call does one bounded step; an item_count of zero means that nothing is due.
#pragma once

#include <optional>
#include <string>

#include "catalog/operation.h"

namespace fta::catalog {

struct MaintenanceStep {
  Term term;
  int limit = 0;
  double min_lag_s = 0;  // purge_deleted does nothing until the next delete is this old.
  // Restricts purge_deleted to deleted directories if true, and to files if false.
  std::optional<bool> walks_directories;
  FTA_FIELDS(MaintenanceStep, term, limit, min_lag_s, walks_directories)
};

// purge_deleted            drops the jobs, pins, replicas and segments of deleted files, and walks deleted directories
// sweep_repairs            reconciles the files of a node that died or returned
// sweep_repacks            turns the segments of a repacking tape, and damaged segments, into jobs; detaches lost ones
// sweep_classes            finds the files whose class differs from their directory's, and migrates them
// reclaim_tapes            makes unmounted tapes with no live segment scratch; truncates lost ones to their prefix
// expire_pins              drops pins whose lifetime has passed
// grant_pins               completes the stage requests of files on disk that waited for pin budget
// resume_deferred          queues deferred archive jobs again
// lower_future_times       keeps a backward clock step from postponing a retry, or a tape's reclaim or verification
// reassign_recalls         gives a recall that cannot be served for its owner to another who waits for the same file
// fail_unloadable_recalls  fails the stage requests of files none of whose tapes can be loaded
// purge_removed_nodes      drops the replicas and notices of removed nodes
// rewrite_moved_links      writes the second record of each moved name again, in a transaction of its own (R10)
BOOST_DEFINE_ENUM_CLASS(MaintenanceFunction, purge_deleted, sweep_repairs, sweep_repacks, sweep_classes, reclaim_tapes,
                        expire_pins, grant_pins, resume_deferred, lower_future_times, reassign_recalls,
                        fail_unloadable_recalls, purge_removed_nodes, rewrite_moved_links)

// Removes old request outcomes, finished stage requests, aborted uploads and delete log entries.
struct ExpireRecords {
  FTA_OPERATION(expire_records, bulk, ItemCount)
  Term term;
  int limit = 0;
  double idempotency_key_lifetime_s = 0;
  double stage_request_lifetime_s = 0;
  double delete_log_lifetime_s = 0;
  double reclaim_deadline_s = 0;  // The lifetime of the lists of purged files.
  FTA_FIELDS(ExpireRecords, term, limit, idempotency_key_lifetime_s, stage_request_lifetime_s, delete_log_lifetime_s,
             reclaim_deadline_s)
};

struct IndexStatement {
  std::optional<std::string> sql;
  FTA_FIELDS(IndexStatement, sql)
};

// The statement that rebuilds the most oversized index, or drops the remains of an interrupted rebuild, if any is due.
struct GetIndexStatement {
  FTA_OPERATION(get_index_statement, single, IndexStatement)
  Term term;
  FTA_FIELDS(GetIndexStatement, term)
};

}  // namespace fta::catalog
