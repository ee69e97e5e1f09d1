// rclone deletes the path after any failed upload, at any gateway. A failed upload leaves nothing behind, so that
// DELETE can only destroy a complete file.
#pragma once

#include <string>

#include "catalog/operation.h"

namespace fta::catalog {

// Remembers the file that `path` has, if any, and closes the upload's OpenTransfer. Call it before the upload's failure
// is reported.
struct RecordFailedReplacement {
  FTA_OPERATION(record_failed_replacement, batched, Empty)
  std::string user;
  std::string path;
  FTA_FIELDS(RecordFailedReplacement, user, path)
};

// Fails with precondition_failed if `user` has just failed to replace the file at `path`.
struct CheckCleanupDelete {
  FTA_OPERATION(check_cleanup_delete, batched, Empty)
  std::string user;
  std::string path;
  FTA_FIELDS(CheckCleanupDelete, user, path)
};

}  // namespace fta::catalog
