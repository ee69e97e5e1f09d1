// What a tape server does in the catalog. Positions and lengths are bytes on tape, framing included; sizes are payload.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "catalog/namespace_operations.h"

namespace fta::catalog {

// read    serves the tape's recall queue
// write   appends from the archive queue of the tape's pool
// erase   discards everything after the recorded end: relabels a reclaimed tape, or removes an unrecorded tail
// verify  reads the requested read-backs, or else every live segment, and discards the data
// unload  only unloads the tape, which is in the drive
BOOST_DEFINE_ENUM_CLASS(MountKind, read, write, erase, verify, unload)

BOOST_DEFINE_ENUM_CLASS(DriveActivity, idle, mount, unmount, rewind, locate, read, write, flush, wait_for_data,
                        wait_for_catalog)

struct TapeInfo {
  TapeId tape_id;
  std::string name;
  LibraryId library_id;
  PoolId pool_id;
  int64_t capacity_bytes = 0;
  int64_t generation = 0;  // Grows when the tape is reclaimed or truncated.
  // The end of data after each truncation since the last reclaim, oldest first. A truncation keeps the label.
  std::vector<int64_t> truncated_lengths;
  // The last end of data of each generation that has ended since the last record of a batch, oldest first.
  std::vector<int64_t> past_end_positions;
  int64_t end_position = 0;  // The recorded end of data. Zero: this generation has no label yet.
  int64_t live_file_count = 0;
  int64_t live_bytes = 0;
  int64_t dead_bytes = 0;      // Payload of deleted and rewritten files, until their erasure is recorded.
  int64_t detached_bytes = 0;  // Payload of lost copies that no longer occupy it, and await a rewrite in its pool.
  int64_t max_file_bytes = 0;  // The largest file since it was last scratch.
  bool is_scratch = false;     // This generation has no segment.
  bool is_full = false;
  bool is_repacking = false;
  bool is_disabled = false;
  bool is_disputed = false;                  // It can only be read and verified; see set_disputes.
  std::optional<int64_t> intact_length;      // If set, the segments that end after it are lost.
  std::optional<double> oldest_delete_at_s;  // Of the dead bytes.
  std::optional<double> tail_since_s;        // A write mount has ended since then with data after end_position.
  std::optional<double> retry_at_s;          // A mount failed; do not mount it before this time.
  DriveId failed_drive_id;                   // The drive of that mount.
  double verified_at_s = 0;                  // Or when it was labelled.
  int64_t verify_position = 0;               // Where an interrupted verification resumes.
  // No dead byte precedes it. Unset while this generation of the label has none.
  std::optional<int64_t> first_dead_position;
  // A repack moves the files from here on. If positive, the tape is then truncated, and it stays set, like dead_bytes,
  // until the tail is erased.
  int64_t repack_position = 0;
  std::optional<double> prefix_delete_at_s;  // The oldest delete before repack_position, which needs another repack.
  std::optional<double> last_purge_at_s;     // When a deleted file's copy last became dead bytes.
  bool is_retired = false;                   // It stays full, even as scratch.
  // The service times (get_service_time in SQL) of last_purge_at_s, oldest_delete_at_s and tail_since_s. The grace
  // period uses these, so that no clock step shortens it. The first is unset once the deleted files are erased.
  std::optional<double> last_purge_uptime_s;
  std::optional<double> oldest_delete_uptime_s;
  std::optional<double> tail_since_uptime_s;
  bool has_read_backs = false;  // Some of its segments must be read before other copies of their files are dropped.
  bool is_repack_requested = false;       // It is to be emptied, once the leader admits the repack.
  int64_t lost_bytes = 0;                 // Payload of the lost files from repack_position on, as of its last sweep.
  std::vector<DriveId> failed_drive_ids;  // Of its last consecutive failed mounts, newest first.
  int write_failure_count = 0;            // Write and erase sessions that failed since a segment was last recorded.
  bool is_foreign = false;                // See ReportForeignCartridge.
  std::optional<std::string> scan_error;  // See ReportScanError.
  bool has_salvageable_data = false;      // See ReportTapeLoss.
  FTA_FIELDS(TapeInfo, tape_id, name, library_id, pool_id, capacity_bytes, generation, truncated_lengths,
             past_end_positions, end_position, live_file_count, live_bytes, dead_bytes, detached_bytes, max_file_bytes,
             is_scratch, is_full, is_repacking, is_disabled, is_disputed, intact_length, oldest_delete_at_s,
             tail_since_s, retry_at_s, failed_drive_id, verified_at_s, verify_position, first_dead_position,
             repack_position, prefix_delete_at_s, last_purge_at_s, is_retired, last_purge_uptime_s,
             oldest_delete_uptime_s, tail_since_uptime_s, has_read_backs, is_repack_requested, lost_bytes,
             failed_drive_ids, write_failure_count, is_foreign, scan_error, has_salvageable_data)

  int64_t get_label_generation() const { return generation - std::ssize(truncated_lengths); }
};

struct DriveRegistration {
  LibraryId library_id;
  std::vector<DriveId> drive_ids;  // In the order of drive_names.
  FTA_FIELDS(DriveRegistration, library_id, drive_ids)
};

// The first registration of a library also creates its pool and its blank tapes, named LIBRARY-000001 and upward.
struct RegisterDrives {
  FTA_OPERATION(register_drives, single, DriveRegistration)
  Incarnation incarnation;
  std::string library;
  std::string failure_domain;
  std::string pool;
  int tape_count = 0;
  int64_t tape_capacity_bytes = 0;
  std::vector<std::string> drive_names;
  // The drives are out of service from the node's registration until a call without this flag.
  bool is_starting = false;
  FTA_FIELDS(RegisterDrives, incarnation, library, failure_domain, pool, tape_count, tape_capacity_bytes, drive_names,
             is_starting)
};

struct DriveStatus {
  DriveId drive_id;
  int64_t sequence_number = 0;  // Grows with each status of this incarnation; the catalog ignores an older one.
  TapeId loaded_tape_id;
  int64_t head_position = 0;
  DriveActivity activity = DriveActivity::idle;
  bool is_faulty = false;  // Its server is starting, or has taken it out of service after repeated errors.
  FTA_FIELDS(DriveStatus, drive_id, sequence_number, loaded_tape_id, head_position, activity, is_faulty)
};

struct MountOrder {
  MountId mount_id;
  DriveId drive_id;
  MountKind kind = MountKind::read;
  TapeId tape_id;
  std::string tape_name;
  int64_t capacity_bytes = 0;
  bool should_stop = false;               // Finish the current file, record what is written, and end the mount.
  std::vector<DriveId> failed_drive_ids;  // See TapeInfo.
  bool is_streaming = false;              // A read mount that sends its segments to write mounts; see OfferSegment.
  FTA_FIELDS(MountOrder, mount_id, drive_id, kind, tape_id, tape_name, capacity_bytes, should_stop, failed_drive_ids,
             is_streaming)
};

// Stores the changed statuses and returns the mounts of this server's drives. A running mount that is absent from the
// answer has been revoked. The answer can still list a mount that ended concurrently; mount ids only grow.
struct SyncDrives {
  FTA_OPERATION(sync_drives, single, std::vector<MountOrder>)
  static constexpr Durability kDurability = Durability::deferred;
  Incarnation incarnation;
  std::vector<DriveStatus> statuses;
  FTA_FIELDS(SyncDrives, incarnation, statuses)
};

struct MountedTape {
  TapeInfo tape;
  FileId last_file_id;             // The file whose trailer ends at end_position, or zero.
  bool is_last_file_lost = false;  // That segment is damaged, and its file has no other source.
  FTA_FIELDS(MountedTape, tape, last_file_id, is_last_file_lost)
};

// Precondition: the caller holds the cartridge's lock (R6). Validates the mount and reads the end of data. A drive
// repeats it just before it erases a tail. Errors: fenced, also if the tape is disabled.
struct BeginMount {
  FTA_OPERATION(begin_mount, batched, MountedTape)
  static constexpr Durability kDurability = Durability::deferred;
  MountId mount_id;
  bool will_erase = false;  // Requests the permit to erase the tail, which a disputed tape does not get.
  FTA_FIELDS(BeginMount, mount_id, will_erase)
};

// Ends the mount's permit to erase, as EndMount does. Succeeds if it has none.
struct FinishErase {
  FTA_OPERATION(finish_erase, single, Empty)
  static constexpr Durability kDurability = Durability::deferred;
  MountId mount_id;
  FTA_FIELDS(FinishErase, mount_id)
};

// Returns the mount's claims to the queue. The tape may stay loaded. Succeeds if the mount has already ended.
struct EndMount {
  FTA_OPERATION(end_mount, batched, Empty)
  static constexpr Durability kDurability = Durability::deferred;
  MountId mount_id;
  DriveStatus status;
  bool is_tape_full = false;
  bool is_tail_erased = false;  // Write and erase mounts: nothing follows the recorded end of data.
  bool is_verified = false;     // Verify mounts: every segment was read.
  int64_t verify_position = 0;  // Verify mounts: the segments before it were read.
  std::string error;            // If set, the tape is not mounted again for retry_delay_s.
  double retry_delay_s = 0;
  std::vector<int64_t> read_back_positions;  // Verify mounts: the requested read-backs that found the segment intact.
  double backoff_s = 0;            // The delay after the fourth consecutive failure. It then doubles four times.
  bool is_check_failure = false;   // The error came before the session, so it counts as a failed load.
  bool is_buffer_failure = false;  // The error does not count against the tape.
  FTA_FIELDS(EndMount, mount_id, status, is_tape_full, is_tail_erased, is_verified, verify_position, error,
             retry_delay_s, read_back_positions, backoff_s, is_check_failure, is_buffer_failure)
};

// Records whether the cartridge with the tape's name is another cluster's. While it is, the tape is not mounted. Its
// copies count as lost but salvageable. Does nothing if `generation` is outdated.
struct ReportForeignCartridge {
  FTA_OPERATION(report_foreign_cartridge, single, Empty)
  TapeId tape_id;
  int64_t generation = 0;
  bool is_foreign = false;
  std::optional<Incarnation> incarnation;  // Of a tape server. Fails with `fenced` if it is revoked.
  FTA_FIELDS(ReportForeignCartridge, tape_id, generation, is_foreign, incarnation)
};

// Records why a scan could not read the cartridge, which raises an alarm. Without `error`, ends that alarm.
struct ReportScanError {
  FTA_OPERATION(report_scan_error, single, Empty)
  TapeId tape_id;
  std::optional<std::string> error;
  std::optional<Incarnation> incarnation;  // Of a tape server. Fails with `fenced` if it is revoked.
  FTA_FIELDS(ReportScanError, tape_id, error, incarnation)
};

// A streaming mount and its tape server.
struct StreamSource {
  MountId mount_id;
  NodeId node_id;
  std::string url;
  FTA_FIELDS(StreamSource, mount_id, node_id, url)
};

struct ArchiveJob {
  FileId file_id;
  int copy_number = 0;
  std::string path;
  int64_t size = 0;
  uint32_t adler32 = 0;
  int attempt_count = 0;
  std::vector<ReplicaLocation> replicas;  // On live, reconciled nodes; can be empty.
  bool is_repack = false;
  double age_s = 0;                           // At the claim.
  std::optional<StreamSource> stream_source;  // Only if `replicas` is empty.
  FTA_FIELDS(ArchiveJob, file_id, copy_number, path, size, adler32, attempt_count, replicas, is_repack, age_s,
             stream_source)
};

struct ArchiveClaim {
  std::vector<ArchiveJob> jobs;
  bool is_tape_full = false;  // The next job does not fit in tape_free_bytes.
  bool is_waiting = false;    // The queue has jobs that are left to other tapes for now, or local_wait_s is set.
  bool is_batch = false;      // The mount writes new files in a library with writes_batches.
  FTA_FIELDS(ArchiveClaim, jobs, is_tape_full, is_waiting, is_batch)
};

// Claims jobs of one dataset, oldest first, and continues with further datasets while the claim is under min_bytes.
// The first job is claimed even if it exceeds max_bytes. A job that exceeds the whole tape is deferred, and
// so is the rewrite of a damaged copy whose space the running repacks need.
//
// A repack mount stays with its tape's last dataset while that has a job within 3 max_bypass_s of the queue's oldest.
// Otherwise:
//
// The dataset is that of the queue's oldest job once this has waited max_bypass_s, or twice that in a library with
// spare drives. Until then it is the one with the oldest job among the tape's last 8. If those have no job, the tape
// is given the oldest job's dataset. With spare drives it first lets that job wait max_bypass_s / 2 if one mounted tape
// has the dataset, and max_bypass_s if more do.
//
// With local_wait_s, datasets are taken oldest first instead, and a job that is younger than that is claimed only if a
// replica is on one of local_node_ids.
struct ClaimArchiveJobs {
  FTA_OPERATION(claim_archive_jobs, paced, ArchiveClaim)
  static constexpr Durability kDurability = Durability::deferred;
  MountId mount_id;
  ClaimId claim_id;  // From the IdGenerator; identifies a retry.
  double max_bypass_s = 0;
  double local_wait_s = 0;  // Ignored for a repack mount.
  std::vector<NodeId> local_node_ids;
  int max_file_count = 0;
  int64_t min_bytes = 0;
  int64_t max_bytes = 0;
  // For a batch, max_bytes grows to this, less batch_bytes_per_s for each second that the claim's first job has waited.
  int64_t max_batch_bytes = 0;
  int64_t batch_bytes_per_s = 0;
  int64_t tape_free_bytes = 0;  // Less the jobs that are claimed and not yet written.
  int64_t framing_bytes = 0;    // Upper bound per file, excluding path and data framing.
  double framing_ratio = 0;     // Upper bound of framing bytes per payload byte. The path is charged twice.
  FTA_FIELDS(ClaimArchiveJobs, mount_id, claim_id, max_bypass_s, local_wait_s, local_node_ids, max_file_count,
             min_bytes, max_bytes, max_batch_bytes, batch_bytes_per_s, tape_free_bytes, framing_bytes, framing_ratio)
};

// Returns a claimed job whose source could not be read; it is queued again after retry_delay_s, which must not
// exceed 60.
struct DeferArchiveJob {
  FTA_OPERATION(defer_archive_job, batched, Empty)
  MountId mount_id;
  FileId file_id;
  int copy_number = 0;
  double retry_delay_s = 0;
  FTA_FIELDS(DeferArchiveJob, mount_id, file_id, copy_number, retry_delay_s)
};

struct Segment {
  FileId file_id;
  int copy_number = 0;
  int64_t position = 0;  // Of the header.
  int64_t length = 0;    // From the header to the end of the trailer.
  int64_t size = 0;
  uint32_t adler32 = 0;
  bool is_damaged = false;  // ListSegments only.
  FTA_FIELDS(Segment, file_id, copy_number, position, length, size, adler32, is_damaged)
};

// Precondition: the range is flushed. start_position must be the recorded end of data (R6); zero records the label,
// with or without segments. A segment whose file was deleted becomes dead bytes. Errors: fenced.
struct RecordSegments {
  FTA_OPERATION(record_segments, paced, Empty)
  static constexpr Durability kDurability = Durability::deferred;
  MountId mount_id;
  int64_t generation = 0;
  int64_t start_position = 0;
  int64_t end_position = 0;
  std::vector<Segment> segments;  // In position order.
  FTA_FIELDS(RecordSegments, mount_id, generation, start_position, end_position, segments)
};

struct RecallJob {
  Segment segment;
  SpaceClass space_class = SpaceClass::recall;
  double age_s = 0;
  FTA_FIELDS(RecallJob, segment, space_class, age_s)
};

// The mount's queue from `start_position` on, in position order, less the jobs of blocked users, and of
// large requests while the tape is expedited. A job stays queued
// until a buffer node publishes its file, so the caller skips the jobs that it has in progress.
struct GetRecallJobs {
  FTA_OPERATION(get_recall_jobs, batched, std::vector<RecallJob>)
  static constexpr Durability kDurability = Durability::deferred;
  MountId mount_id;
  int64_t start_position = 0;
  int limit = 0;
  FTA_FIELDS(GetRecallJobs, mount_id, start_position, limit)
};

// Queues the rewrite of the file's copy on the tape of a streaming mount, or ends the delay of its job. A claim of that
// job then names the mount as its source. Returns false if the file has no recall job, or if that copy needs no
// rewrite or cannot supply it.
struct OfferSegment {
  FTA_OPERATION(offer_segment, single, bool)
  static constexpr Durability kDurability = Durability::deferred;
  MountId mount_id;
  FileId file_id;
  FTA_FIELDS(OfferSegment, mount_id, file_id)
};

// A dataset with at least two stage requests within ApplyDecisions::popularity_window_s.
struct PopularDataset {
  int request_count = 0;  // In the last observed_s; at most 16.
  double observed_s = 0;
  int file_count = 0;  // In the directory of one of the segments.
  std::vector<Segment> segments;
  FTA_FIELDS(PopularDataset, request_count, observed_s, file_count, segments)
};

struct PrefetchOffer {
  double horizon_s = 0;  // Of the library's LibraryCost, like has_spare_drives.
  bool has_spare_drives = false;
  std::vector<PopularDataset> datasets;
  FTA_FIELDS(PrefetchOffer, horizon_s, has_spare_drives, datasets)
};

// The files of popular datasets that have neither a replica nor a recall job, among the 100 segments on each side of
// `position` on the mount's tape. The mount may publish them like recalls.
struct GetPrefetchOffer {
  FTA_OPERATION(get_prefetch_offer, batched, PrefetchOffer)
  static constexpr Durability kDurability = Durability::deferred;
  MountId mount_id;
  int64_t position = 0;
  FTA_FIELDS(GetPrefetchOffer, mount_id, position)
};

// A segment could not be read, in a read or verify mount; end a read mount after a drive error, so that the next
// attempt uses another drive. Wrong data, or a second failure, marks the copy damaged: it is rewritten, and the job
// moves to another copy. After six attempts the stage requests fail with a retryable error.
struct ReportReadFailure {
  FTA_OPERATION(report_read_failure, single, Empty)
  MountId mount_id;
  FileId file_id;
  int64_t position = 0;
  bool is_data_wrong = false;
  std::string message;
  FTA_FIELDS(ReportReadFailure, mount_id, file_id, position, is_data_wrong, message)
};

// The cartridge is missing, has a wrong label (intact_length 0) or is shorter than its record (R8). Its lost copies are
// rewritten. It takes no more writes until it has been reclaimed, or truncated to its intact prefix. Ignored unless
// `generation` is current.
struct ReportTapeLoss {
  FTA_OPERATION(report_tape_loss, single, Empty)
  TapeId tape_id;
  int64_t generation = 0;
  int64_t intact_length = 0;
  bool has_salvageable_data = false;       // Only the label or a trailer is unreadable; the segments may be intact.
  std::optional<Incarnation> incarnation;  // Of a tape server. Fails with `fenced` if it is revoked.
  // The cartridge of a lost tape is complete again. Its copies stay unhealthy, but are no longer absent or wrong.
  bool has_returned = false;
  FTA_FIELDS(ReportTapeLoss, tape_id, generation, intact_length, has_salvageable_data, incarnation, has_returned)
};

// The cartridge has data beyond its record, as when an old disk brings back an erased tail. Orders its erasure, unless
// a write mount or a change of the record explains it.
struct ReportTapeTail {
  FTA_OPERATION(report_tape_tail, single, Empty)
  TapeId tape_id;
  int64_t generation = 0;
  int64_t end_of_data = 0;
  std::optional<Incarnation> incarnation;  // Of a tape server. Fails with `fenced` if it is revoked.
  FTA_FIELDS(ReportTapeTail, tape_id, generation, end_of_data, incarnation)
};

struct CheckedTape {
  TapeInfo tape;          // Without is_disputed.
  bool is_stale = false;  // Damage to the catalog hides, or can hide, a later end of data than that of `tape`.
  FTA_FIELDS(CheckedTape, tape, is_stale)
};

// For a cartridge that is ahead of its record. Disputes the tape if the catalog's records of it disagree (R10).
struct CheckTapeRecords {
  FTA_OPERATION(check_tape_records, single, CheckedTape)
  TapeId tape_id;
  FTA_FIELDS(CheckTapeRecords, tape_id)
};

// One page in id order: of one library, of one tape, or of all.
struct ListTapes {
  FTA_OPERATION(list_tapes, bulk, std::vector<TapeInfo>)
  std::string library;
  TapeId tape_id;
  TapeId after_tape_id;
  int limit = 10'000;
  FTA_FIELDS(ListTapes, library, tape_id, after_tape_id, limit)
};

// One page of a tape's live segments in position order.
struct ListSegments {
  FTA_OPERATION(list_segments, batched, std::vector<Segment>)
  static constexpr Durability kDurability = Durability::deferred;
  TapeId tape_id;
  int64_t start_position = 0;
  int limit = 5000;
  bool selects_read_backs = false;  // Only those that cause TapeInfo::has_read_backs.
  FTA_FIELDS(ListSegments, tape_id, start_position, limit, selects_read_backs)
};

}  // namespace fta::catalog
