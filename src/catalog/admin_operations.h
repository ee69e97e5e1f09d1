// What operators see and change. The admin API serves each operation at POST /api/admin/FUNCTION. A name that does not
// exist is not_found, and nothing changes.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "catalog/scheduler_operations.h"

namespace fta::catalog {

// `down` is the operator's setting, `faulty` the server's; an `offline` drive's server is dead.
BOOST_DEFINE_ENUM_CLASS(DriveState, up, down, faulty, offline)

struct DriveRow {
  std::string name;
  std::string library;
  std::string node;
  DriveState state = DriveState::up;
  DriveActivity activity = DriveActivity::idle;
  std::string tape;  // Of the mount, or else the loaded one.
  MountId mount_id;
  std::optional<MountKind> mount_kind;
  FTA_FIELDS(DriveRow, name, library, node, state, activity, tape, mount_id, mount_kind)
};

// By library, in the order of registration.
struct ListDrives {
  FTA_OPERATION(list_drives, single, std::vector<DriveRow>)
  FTA_FIELDS(ListDrives)
};

// A drive that goes down finishes its current file and ends its mount. item_count is the number of drives selected.
struct SetDrivesUp {
  FTA_OPERATION(set_drives_up, single, ItemCount)
  std::vector<std::string> names;
  bool selects_all = false;
  bool is_up = false;
  RequestIdentity identity;
  FTA_FIELDS(SetDrivesUp, names, selects_all, is_up, identity)
};

// The first that applies. A `lost` tape is missing or shorter than its record.
BOOST_DEFINE_ENUM_CLASS(TapeState, retired, retiring, disabled, lost, repacking, scratch, full, filling)

struct TapeRow {
  TapeId tape_id;
  std::string name;
  std::string library;
  std::string pool;
  TapeState state = TapeState::scratch;
  int64_t capacity_bytes = 0;
  int64_t live_file_count = 0;
  int64_t live_bytes = 0;
  int64_t dead_bytes = 0;
  std::optional<double> oldest_delete_at_s;
  std::string drive;
  FTA_FIELDS(TapeRow, tape_id, name, library, pool, state, capacity_bytes, live_file_count, live_bytes, dead_bytes,
             oldest_delete_at_s, drive)
};

// One page in id order. An empty filter selects all.
struct DescribeTapes {
  FTA_OPERATION(describe_tapes, bulk, std::vector<TapeRow>)
  std::vector<std::string> names;
  std::string library;
  std::string pool;
  TapeId after_tape_id;
  int limit = 10'000;
  FTA_FIELDS(DescribeTapes, names, library, pool, after_tape_id, limit)
};

// Adds blank tapes, numbered after the library's last, and returns their names. Errors:
// invalid_argument, if two pools of a storage class would then share a failure domain.
struct AddTapes {
  FTA_OPERATION(add_blank_tapes, single, std::vector<std::string>)
  RequestIdentity identity;
  std::string library;
  std::string pool;  // Empty: that of the library's first tape.
  int tape_count = 0;
  int64_t capacity_bytes = 0;  // Zero: that of the library's last tape.
  FTA_FIELDS(AddTapes, identity, library, pool, tape_count, capacity_bytes)
};

// A disabled tape is not mounted. Its mount stops, and its recalls move to other copies where there are any.
struct SetTapesDisabled {
  FTA_OPERATION(set_tapes_disabled, single, ItemCount)
  std::vector<std::string> names;
  bool is_disabled = false;
  RequestIdentity identity;
  FTA_FIELDS(SetTapesDisabled, names, is_disabled, identity)
};

struct ErasePermit {
  std::string tape;
  std::string node;
  MountId mount_id;
  bool has_ended = false;  // The drive has erased the tail, or can no longer do so.
  FTA_FIELDS(ErasePermit, tape, node, mount_id, has_ended)
};

// Not an operator call. For disabled tapes, the permits of BeginMount that were in force when they were disabled.
struct ListErasePermits {
  FTA_OPERATION(list_erase_permits, single, std::vector<ErasePermit>)
  std::vector<std::string> names;
  FTA_FIELDS(ListErasePermits, names)
};

// Queues the rewrite of the live files, after which the tapes become scratch. item_count excludes scratch tapes.
struct RepackTapes {
  FTA_OPERATION(repack_tapes, single, ItemCount)
  std::vector<std::string> names;
  RequestIdentity identity;
  FTA_FIELDS(RepackTapes, names, identity)
};

struct QueueRow {
  QueueKind kind = QueueKind::recall;
  std::string name;  // Of the tape or the pool.
  std::string user;
  int64_t job_count = 0;
  int64_t queued_bytes = 0;
  std::optional<double> oldest_age_s;  // An upper bound.
  FTA_FIELDS(QueueRow, kind, name, user, job_count, queued_bytes, oldest_age_s)
};

// The archive queues, then the recall queues from the oldest.
struct ListQueues {
  FTA_OPERATION(list_queues, single, std::vector<QueueRow>)
  int limit = 100'000;
  FTA_FIELDS(ListQueues, limit)
};

struct StageRequestRow {
  std::string request_id;
  std::string user;
  double created_at_s = 0;
  int64_t file_count = 0;
  int64_t waiting_count = 0;
  int64_t waiting_bytes = 0;
  int64_t pinned_count = 0;
  int64_t pinned_bytes = 0;
  std::optional<double> drive_time_s;  // For one drive to read the waiting files. Only kOwnRequestsTarget sets it.
  FTA_FIELDS(StageRequestRow, request_id, user, created_at_s, file_count, waiting_count, waiting_bytes, pinned_count,
             pinned_bytes, drive_time_s)
};

// The requests that have a waiting or pinned file, from the oldest.
struct ListStageRequests {
  FTA_OPERATION(list_stage_requests, bulk, std::vector<StageRequestRow>)
  std::string user;  // Empty: all.
  int limit = 100'000;
  std::string request_id;  // Empty: all.
  FTA_FIELDS(ListStageRequests, user, limit, request_id)
};

// For buffer nodes. See NodeInfo::is_draining.
struct SetNodesDraining {
  FTA_OPERATION(set_nodes_draining, single, ItemCount)
  std::vector<std::string> names;
  bool is_draining = false;
  RequestIdentity identity;
  FTA_FIELDS(SetNodesDraining, names, is_draining, identity)
};

// Refuses a node that is alive. See NodeInfo::is_removed.
struct RemoveNodes {
  FTA_OPERATION(remove_nodes, single, ItemCount)
  std::vector<std::string> names;
  RequestIdentity identity;
  FTA_FIELDS(RemoveNodes, names, identity)
};

struct StorageClassRow {
  std::string name;
  std::vector<std::string> pools;
  FTA_FIELDS(StorageClassRow, name, pools)
};

struct ListStorageClasses {
  FTA_OPERATION(list_storage_classes, single, std::vector<StorageClassRow>)
  FTA_FIELDS(ListStorageClasses)
};

// Succeeds if the class already has these pools. Errors: already_exists; invalid_argument, if a pool is repeated or two
// pools share a failure domain.
struct DefineStorageClass {
  FTA_OPERATION(define_storage_class, single, Empty)
  std::string name;
  std::vector<std::string> pools;
  RequestIdentity identity;
  FTA_FIELDS(DefineStorageClass, name, pools, identity)
};

// Applies to files that are written below `path` afterwards. Errors: not_a_directory.
struct SetDirectoryClass {
  FTA_OPERATION(set_directory_class, single, Empty)
  std::string path;
  std::string storage_class;  // Empty: inherit.
  RequestIdentity identity;
  FTA_FIELDS(SetDirectoryClass, path, storage_class, identity)
};

// Nothing in or below a protected directory is deleted, replaced or moved. Errors: not_a_directory.
struct SetDirectoryProtected {
  FTA_OPERATION(set_directory_protected, single, Empty)
  std::string path;
  bool is_protected = false;
  RequestIdentity identity;
  FTA_FIELDS(SetDirectoryProtected, path, is_protected, identity)
};

struct ListProtectedDirectories {
  FTA_OPERATION(list_protected_directories, single, std::vector<std::string>)
  FTA_FIELDS(ListProtectedDirectories)
};

struct RestrictedNames {
  std::vector<std::string> protected_paths;
  std::vector<std::string> disabled_tapes;
  FTA_FIELDS(RestrictedNames, protected_paths, disabled_tapes)
};

// SetDirectoryProtected and SetTapesDisabled change HeartbeatAnswer::revocations_version, after which each node stores
// this answer. See node/restriction_records.h.
struct ListRestrictedNames {
  FTA_OPERATION(list_restricted_names, single, RestrictedNames)
  FTA_FIELDS(ListRestrictedNames)
};

// One reason why a file is waiting.
struct WaitReason {
  std::string job;   // "archive copy N", "rewrite copy N" or "recall".
  std::string code;  // Stable; docs/operations.md lists them.
  std::string detail;
  double waiting_s = 0;
  FTA_FIELDS(WaitReason, job, code, detail, waiting_s)
};

// These serve ExplainFile and ListStageRequests to users, for their paths and their own requests.
inline constexpr const char* kExplainTarget = "/api/files/explain";
inline constexpr const char* kOwnRequestsTarget = "/api/files/requests";

// One reason for each queued job of the file. Errors: is_a_directory.
struct ExplainFile {
  FTA_OPERATION(explain_file, single, std::vector<WaitReason>)
  std::string path;
  FTA_FIELDS(ExplainFile, path)
};

struct DeleteRecord {
  int64_t delete_id = 0;  // The paths of one request share it.
  double deleted_at_s = 0;
  std::string user;
  std::string operation;  // delete, delete_directory or replace
  std::string path;
  FTA_FIELDS(DeleteRecord, delete_id, deleted_at_s, user, operation, path)
};

// The latest deletes of `path`, of anything below it, and of the directories above it, from the newest.
struct ListDeletes {
  FTA_OPERATION(list_deletes, bulk, std::vector<DeleteRecord>)
  std::string path = "/";
  std::string user;  // Empty: all.
  int limit = 100;
  FTA_FIELDS(ListDeletes, path, user, limit)
};

struct DeletePage {
  std::vector<DeleteRecord> deletes;
  int64_t next_delete_id = 0;  // The next max_delete_id, or 0 at the end of the log.
  FTA_FIELDS(DeletePage, deletes, next_delete_id)
};

// Like `filter`, but examines only about 100,000 paths, so that its duration does not grow with the log.
struct ScanDeletes {
  FTA_OPERATION(scan_deletes, bulk, DeletePage)
  ListDeletes filter;
  int64_t max_delete_id = std::numeric_limits<int64_t>::max();
  FTA_FIELDS(ScanDeletes, filter, max_delete_id)
};

struct LostFile {
  FileId file_id;
  double detected_at_s = 0;
  int64_t size = 0;
  Locality locality = Locality::lost;  // `unavailable` if a copy has had only I/O errors.
  std::string path;
  FTA_FIELDS(LostFile, file_id, detected_at_s, size, locality, path)
};

// The live files with no replica and no healthy tape copy, in id order.
struct ListLostFiles {
  FTA_OPERATION(list_lost_files, bulk, std::vector<LostFile>)
  FileId after_file_id;
  int limit = 10'000;
  FTA_FIELDS(ListLostFiles, after_file_id, limit)
};

// Not an operator call: any user who may list `path` can ask, at /api/files/usage.
struct UsagePage {
  int64_t file_count = 0;
  int64_t size = 0;
  std::vector<std::string> directory_names;
  std::string next_after_name;  // Empty on the last page.
  FTA_FIELDS(UsagePage, file_count, size, directory_names, next_after_name)
};

// Sums one page of a directory's own files, and names the subdirectories on that page. Errors: not_a_directory.
struct GetDirectoryUsage {
  FTA_OPERATION(get_directory_usage, bulk, UsagePage)
  std::string path;
  std::string after_name;
  int limit = 50'000;
  FTA_FIELDS(GetDirectoryUsage, path, after_name, limit)
};

}  // namespace fta::catalog
