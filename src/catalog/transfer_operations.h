// A gateway that dies sends neither RecordCutRead nor RecordFailedReplacement. So a transfer can be recorded in
// advance, and CheckResumedRead and CheckCleanupDelete treat it as failed until it is closed.
#pragma once

#include "catalog/namespace_operations.h"
#include "catalog/read_operations.h"

namespace fta::catalog {

// A repeat restarts the record's lifetime, which is at least 15 minutes.
struct OpenTransfer {
  FTA_OPERATION(open_transfer, batched, Empty)
  RequestedRange range;  // An upload has only the user and the path.
  std::string read_id;   // Empty for an upload, whose end thus also closes the user's earlier uploads to the path.
  FTA_FIELDS(OpenTransfer, range, read_id)
};

struct CloseTransfer {
  FTA_OPERATION(close_transfer, batched, Empty)
  OpenTransfer transfer;
  FTA_FIELDS(CloseTransfer, transfer)
};

// ExpireRecords aborts an upload that has been neither begun nor renewed for 24 hours.
struct RenewUpload {
  FTA_OPERATION(renew_upload, single, Empty)
  FileId file_id;
  FTA_FIELDS(RenewUpload, file_id)
};

// `sent`: an attempt may have delivered the whole file, so no other attempt may.
BOOST_DEFINE_ENUM_CLASS(PushState, unsent, sent, verified)

struct PushRecord {
  PushState state = PushState::unsent;
  std::string attempt_id;
  FileId file_id;
  FTA_FIELDS(PushRecord, state, attempt_id, file_id)
};

// R2 for a pushing COPY, whose effect is outside the catalog. Returns the identity's record after storing `record`.
// Stores nothing if `record` has no attempt_id, if the push is verified, or if another attempt has sent the file and
// `record` does not verify it.
struct RecordPush {
  FTA_OPERATION(record_push, single, PushRecord)
  RequestIdentity identity;
  std::string path;
  std::string conditions;  // A repeat must have the same.
  PushRecord record;
  FTA_FIELDS(RecordPush, identity, path, conditions, record)
};

}  // namespace fta::catalog
