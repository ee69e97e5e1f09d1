// Stage requests and their pins. Paths are canonical. A request id is 32 hexadecimal digits; any other string is an id
// that was never issued. Another user's request is permission_denied; an empty `user` stands for an operator.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "catalog/namespace_operations.h"

namespace fta::catalog {

struct StageTarget {
  std::string path;
  std::string requested_path;  // The client's spelling, which polls echo. Empty if it equals `path`.
  std::optional<std::vector<std::string>> other_spellings;  // Polls echo each as an entry of its own.
  double pin_lifetime_s = 0;
  std::string error;  // If set, the file fails at once with this message, and `path` only has to be unique.
  FTA_FIELDS(StageTarget, path, requested_path, other_spellings, pin_lifetime_s, error)
};

// Creates the request if necessary, and adds the files that it does not have yet; submit a large request in parts.
// A completed file whose pin has ended is submitted again. Missing files, directories and empty files fail
// individually.
struct StageFiles {
  FTA_OPERATION(stage_files, bulk, Empty)
  std::string request_id;
  std::string user;
  std::vector<StageTarget> files;
  int64_t request_file_count = 0;  // Of the whole request. A shared job is charged to the user of the smaller request.
  bool restarts_finished = false;  // Submits again the files of this request that are neither waiting nor pinned.
  RequestIdentity identity;
  FTA_FIELDS(StageFiles, request_id, user, files, request_file_count, restarts_finished, identity)
};

BOOST_DEFINE_ENUM_CLASS(StageState, submitted, completed, failed, cancelled)

struct StageFile {
  std::string path;  // As requested.
  StageState state = StageState::submitted;
  std::optional<double> finished_at_s;
  std::string error;
  std::vector<std::string> other_spellings;
  std::string key;  // Identifies the file within its request. Pages are sorted by it.
  FTA_FIELDS(StageFile, path, state, finished_at_s, error, other_spellings, key)
};

struct StagePage {
  double created_at_s = 0;
  std::vector<StageFile> files;
  std::string next_cursor;  // Empty on the last page.
  std::string version;      // For GetStageChanges.
  FTA_FIELDS(StagePage, created_at_s, files, next_cursor, version)
};

// Errors: not_found.
struct GetStageRequest {
  FTA_OPERATION(get_stage_request, bulk, StagePage)
  std::string request_id;
  std::string user;
  std::string cursor;
  int limit = 10'000;
  FTA_FIELDS(GetStageRequest, request_id, user, cursor, limit)
};

struct StageChanges {
  bool needs_reload = false;  // Files were added or removed, or more than `limit` have changed.
  std::vector<StageFile> files;
  std::string version;  // Empty if `files` is.
  FTA_FIELDS(StageChanges, needs_reload, files, version)
};

// The files that have changed since the call that returned `version`. Errors: not_found.
struct GetStageChanges {
  FTA_OPERATION(get_stage_changes, paced, StageChanges)
  static constexpr Durability kDurability = Durability::deferred;
  std::string request_id;
  std::string user;
  std::string version;
  int limit = 10'000;
  FTA_FIELDS(GetStageChanges, request_id, user, version, limit)
};

// Cancels waiting files and drops pins. Errors: not_found; invalid_argument, with no change, for a path that is not in
// the request.
struct CancelStageFiles {
  FTA_OPERATION(cancel_stage_files, bulk, Empty)
  std::string request_id;
  std::string user;
  std::vector<std::string> paths;
  RequestIdentity identity;
  FTA_FIELDS(CancelStageFiles, request_id, user, paths, identity)
};

// Cancels and removes up to `limit` files. Other calls then get not_found, and the request is gone once item_count <
// limit. Errors: not_found.
struct DeleteStageRequest {
  FTA_OPERATION(delete_stage_request, bulk, ItemCount)
  std::string request_id;
  std::string user;
  int limit = 10'000;
  RequestIdentity identity;
  FTA_FIELDS(DeleteStageRequest, request_id, user, limit, identity)
};

struct ReleaseFilesOutcome {
  int64_t item_count = 0;               // The replicas that are to be evicted.
  std::vector<size_t> unknown_indexes;  // Into `paths`: those that are not in the request or, without one, are no file.
  FTA_FIELDS(ReleaseFilesOutcome, item_count, unknown_indexes)
};

// Like CancelStageFiles, but an unknown path fails alone. For a string that is no request id, drops all the pins of
// `user` on the files and asks their nodes to evict them.
struct ReleaseFiles {
  FTA_OPERATION(release_files, single, ReleaseFilesOutcome)
  static constexpr Durability kDurability = Durability::deferred;
  std::string request_id;
  std::string user;
  std::vector<std::string> paths;
  RequestIdentity identity;
  FTA_FIELDS(ReleaseFiles, request_id, user, paths, identity)
};

}  // namespace fta::catalog
