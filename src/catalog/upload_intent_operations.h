// No gateway can record the failure of a PUT that it does not receive or cannot authenticate. But rclone sends MKCOL of
// the parent before each PUT and MOVE, and between that MKCOL and its cleanup it sends no PROPFIND of the file or the
// directory, as it does before a deliberate DELETE. An intent is such a MKCOL whose PUT or MOVE has not been seen. It
// names no file, so it protects all files of the directory from the user's rclone, for 15 minutes.
// RecordFailedReplacement protects its own path in the same way, for an hour, because rclone can learn of a failure
// late.
#pragma once

#include <string>

#include "catalog/operation.h"

namespace fta::catalog {

// Call it before the MKCOL is answered.
struct RecordUploadIntent {
  FTA_OPERATION(record_upload_intent, batched, Empty)
  std::string user;
  std::string path;  // Of the directory.
  FTA_FIELDS(RecordUploadIntent, user, path)
};

// Removes one intent of the parent of `path`. For a PUT, call it after its OpenTransfer.
struct MatchUploadIntent {
  FTA_OPERATION(match_upload_intent, batched, Empty)
  std::string user;
  std::string path;
  FTA_FIELDS(MatchUploadIntent, user, path)
};

// For a listing.
struct ClearUploadIntents {
  FTA_OPERATION(clear_upload_intents, batched, Empty)
  std::string user;
  std::string path;  // Of the directory.
  FTA_FIELDS(ClearUploadIntents, user, path)
};

// For a PROPFIND of a file: the present intents no longer protect it.
struct ExemptFromUploadIntents {
  FTA_OPERATION(exempt_from_upload_intents, batched, Empty)
  std::string user;
  std::string path;
  FTA_FIELDS(ExemptFromUploadIntents, user, path)
};

// Fails with precondition_failed if an intent protects the file at `path`.
struct CheckUploadIntents {
  FTA_OPERATION(check_upload_intents, batched, Empty)
  std::string user;
  std::string path;
  FTA_FIELDS(CheckUploadIntents, user, path)
};

}  // namespace fta::catalog
