// Names, uploads and deletes. Every path is canonical (see normalize_path). Authorization is the caller's job.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "catalog/operation.h"

namespace fta::catalog {

// The identity of a mutation (R2). A repeat returns the first outcome, success or error, and changes nothing. The same
// key on a different request is invalid_argument in this file's operations, and a separate mutation in the others.
struct RequestIdentity {
  std::string user;
  std::string key;             // The client's Idempotency-Key, or a random id.
  bool is_client_key = false;  // Kept for idempotency_key_lifetime_s; other keys for ten minutes.
  FTA_FIELDS(RequestIdentity, user, key, is_client_key)
};

// As in the Tape REST API. `tape` and `disk_and_tape` mean that every required copy is recorded and healthy.
BOOST_DEFINE_ENUM_CLASS(Locality, none, disk, tape, disk_and_tape, unavailable, lost)

struct ReplicaLocation {
  ReplicaId replica_id;
  NodeId node_id;
  FTA_FIELDS(ReplicaLocation, replica_id, node_id)
};

struct TapeCopy {
  int copy_number = 0;  // From 1.
  std::string tape;
  std::string library;
  int64_t position = 0;
  bool is_healthy = false;
  FTA_FIELDS(TapeCopy, copy_number, tape, library, position, is_healthy)
};

struct Entry {
  std::string name;
  bool is_directory = false;
  double created_at_s = 0;
  std::string storage_class;  // Of a directory: its own setting, if it has one.
  bool is_protected = false;  // Directories only: its own setting.
  // The other fields are for files only. An empty file has no replica and no tape copy.
  FileId file_id;
  int64_t size = 0;
  uint32_t adler32 = 0;
  Locality locality = Locality::none;
  std::vector<ReplicaLocation> replicas;  // LookUpEntry only: those on live, reconciled nodes.
  std::vector<TapeCopy> tape_copies;      // LookUpEntry with include_details only.
  std::optional<uint32_t> crc32c;         // The same. Absent for an imported file.
  bool is_pinned = false;                 // The same.
  FTA_FIELDS(Entry, name, is_directory, created_at_s, storage_class, is_protected, file_id, size, adler32, locality,
             replicas, tape_copies, crc32c, is_pinned)
};

// Finds a live entry (R9) by path or, if `file_id` is set, by id. Errors: not_found.
struct LookUpEntry {
  FTA_OPERATION(look_up_entry, batched, Entry)
  std::string path;
  FileId file_id;
  bool include_details = false;
  std::string stage_request_id;  // If not empty, Entry::is_pinned counts only the pins of this request.
  FTA_FIELDS(LookUpEntry, path, file_id, include_details, stage_request_id)
};

struct PathLocality {
  std::optional<Locality> locality;  // Empty if the path is missing or is a directory.
  bool is_directory = false;
  FTA_FIELDS(PathLocality, locality, is_directory)
};

// Answers in the order of `paths`.
struct GetLocalities {
  FTA_OPERATION(get_localities, bulk, std::vector<PathLocality>)
  static constexpr Durability kDurability = Durability::deferred;
  std::vector<std::string> paths;
  FTA_FIELDS(GetLocalities, paths)
};

// One page of children, in byte order of their names. Errors: not_found, not_a_directory.
struct ListDirectory {
  FTA_OPERATION(list_directory, bulk, std::vector<Entry>)
  std::string path;
  std::string after_name;
  int limit = 2000;
  bool is_names_only = false;  // Fills only `name` and `is_directory`, and reads no file's state.
  uint16_t skip_count = 0;     // Omits that many entries after `after_name`.
  FTA_FIELDS(ListDirectory, path, after_name, limit, is_names_only, skip_count)
};

struct UploadOutcome {
  bool is_stored = false;  // True from CommitUpload, and from BeginUpload if this identity has already committed.
  FileId file_id;          // Of the upload that committed first. Any other upload with the identity has been aborted.
  int64_t size = 0;
  uint32_t adler32 = 0;
  std::optional<uint32_t> crc32c;  // Absent if the outcome was stored without it.
  FTA_FIELDS(UploadOutcome, is_stored, file_id, size, adler32, crc32c)
};

// Checks that a commit could succeed now, and registers the upload unless `replicas` is empty. Ids come from the
// IdGenerator of `incarnation`. Errors: already_exists (unless may_replace), is_a_directory, not_a_directory,
// protected_directory; `fenced` if the node of a replica is draining.
struct BeginUpload {
  FTA_OPERATION(begin_upload, batched, UploadOutcome)
  RequestIdentity identity;
  Incarnation incarnation;
  std::string path;
  bool may_replace = false;
  FileId file_id;
  std::vector<ReplicaLocation> replicas;
  std::string conditions;  // Opaque: the client's further requirements, which a repeat must have too.
  FTA_FIELDS(BeginUpload, identity, incarnation, path, may_replace, file_id, replicas, conditions)
};

struct PlacedUpload {
  FileId file_id;
  std::vector<ReplicaLocation> replicas;
  FTA_FIELDS(PlacedUpload, file_id, replicas)
};

// Registers `uploads` as BeginUpload would, but without a path, which leaves all checks to CommitUpload. Aborts the
// open uploads among unused_file_ids.
struct RegisterUploads {
  FTA_OPERATION(register_uploads, batched, Empty)
  Incarnation incarnation;
  std::vector<PlacedUpload> uploads;
  std::vector<FileId> unused_file_ids;
  FTA_FIELDS(RegisterUploads, incarnation, uploads, unused_file_ids)
};

// Makes `replica` the upload's second replica beside kept_replica_id, and orders the previous one unlinked. Fails with
// `fenced` if the upload has ended, or if it has a replica with a higher id: this call is then a delayed attempt.
struct ReplaceUploadReplica {
  FTA_OPERATION(replace_upload_replica, single, Empty)
  FileId file_id;
  ReplicaId kept_replica_id;
  ReplicaLocation replica;
  FTA_FIELDS(ReplaceUploadReplica, file_id, kept_replica_id, replica)
};

// Precondition: every registered replica is synced. Consumes the upload record and creates the missing parents, the
// name, the file, its replicas and its archive jobs. An empty file needs no BeginUpload. Errors: those of BeginUpload,
// which abort the upload, and `fenced` if it was aborted before.
struct CommitUpload {
  FTA_OPERATION(commit_upload, batched, UploadOutcome)
  RequestIdentity identity;
  std::string path;
  bool may_replace = false;
  FileId file_id;
  int64_t size = 0;
  uint32_t adler32 = 0;
  uint32_t crc32c = 0;
  std::string collocation_hint;  // Names the dataset. Empty: the parent directory.
  std::string conditions;        // As in BeginUpload.
  FTA_FIELDS(CommitUpload, identity, path, may_replace, file_id, size, adler32, crc32c, collocation_hint, conditions)
};

// If the upload has not committed, prevents its commit and orders its replicas unlinked. Otherwise does nothing.
struct AbortUpload {
  FTA_OPERATION(abort_upload, batched, Empty)
  FileId file_id;
  FTA_FIELDS(AbortUpload, file_id)
};

// Errors: already_exists, parent_missing.
struct MakeDirectory {
  FTA_OPERATION(make_directory, single, Empty)
  RequestIdentity identity;
  std::string path;
  FTA_FIELDS(MakeDirectory, identity, path)
};

struct MoveOutcome {
  bool has_replaced = false;
  FTA_FIELDS(MoveOutcome, has_replaced)
};

// Creates the destination's missing parents. Only a file can replace, and only a file. Errors: not_found,
// already_exists, is_a_directory, not_a_directory, protected_directory, invalid_argument (into itself).
struct MoveEntry {
  FTA_OPERATION(move_entry, single, MoveOutcome)
  RequestIdentity identity;
  std::string source;
  std::string destination;
  bool may_replace = false;
  std::string conditions;  // As in BeginUpload.
  FTA_FIELDS(MoveEntry, identity, source, destination, may_replace, conditions)
};

// Errors: not_found, directory_not_empty (unless is_recursive), protected_directory, invalid_argument (the root).
struct DeleteEntry {
  FTA_OPERATION(delete_entry, single, Empty)
  RequestIdentity identity;
  std::string path;
  bool is_recursive = false;
  FTA_FIELDS(DeleteEntry, identity, path, is_recursive)
};

struct DeleteFilesOutcome {
  int64_t deleted_count = 0;
  std::vector<int64_t> not_found_indexes;  // Into `paths`, ascending. Includes directories.
  std::vector<int64_t> protected_indexes;  // Likewise: the files that stay because their directory is protected.
  std::vector<int64_t> ambiguous_indexes;  // Likewise: the paths that were skipped because of their AlternativePath.
  FTA_FIELDS(DeleteFilesOutcome, deleted_count, not_found_indexes, protected_indexes, ambiguous_indexes)
};

// Another file that the client's spelling of paths[path_index] can mean. If it exists, neither is deleted.
struct AlternativePath {
  size_t path_index = 0;
  std::string path;
  FTA_FIELDS(AlternativePath, path_index, path)
};

// Atomic. A repeated path counts once.
struct DeleteFiles {
  FTA_OPERATION(delete_files, bulk, DeleteFilesOutcome)
  RequestIdentity identity;
  std::vector<std::string> paths;
  std::vector<AlternativePath> alternatives;
  FTA_FIELDS(DeleteFiles, identity, paths, alternatives)
};

}  // namespace fta::catalog
