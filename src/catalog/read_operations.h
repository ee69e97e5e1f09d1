// Some clients resume a truncated download without If-Range, at any gateway. These operations keep them from completing
// it with the bytes of another file (P2).
#pragma once

#include <string>

#include "catalog/operation.h"

namespace fta::catalog {

struct RequestedRange {
  std::string user;
  std::string path;
  FileId file_id;
  int64_t start_offset = 0;
  int64_t end_offset = 0;  // Exclusive. INT64_MAX if the request names no end.
  FTA_FIELDS(RequestedRange, user, path, file_id, start_offset, end_offset)
};

// The response for `range` ends early, at or before cut_offset. Call it before the connection is closed.
struct RecordCutRead {
  FTA_OPERATION(record_cut_read, batched, Empty)
  RequestedRange range;
  int64_t cut_offset = 0;
  std::string read_id;  // If not empty, the OpenTransfer to close.
  FTA_FIELDS(RecordCutRead, range, cut_offset, read_id)
};

// Fails with precondition_failed if `range` is the rest of a recent cut read of another file at the same path.
struct CheckResumedRead {
  FTA_OPERATION(check_resumed_read, batched, Empty)
  RequestedRange range;
  // Also refuses a range of the other file itself, whose end derives from that file's size: while its OpenTransfer
  // lasts, or for a minute after a refused resume, which the caller records as a cut at the resume's start.
  bool refuses_repeat = false;
  FTA_FIELDS(CheckResumedRead, range, refuses_repeat)
};

struct ListedVersion {
  std::string user;
  std::string path;
  FileId file_id;             // None for a directory.
  int64_t created_at_us = 0;  // For a directory, that of its newest file.
  FTA_FIELDS(ListedVersion, user, path, file_id, created_at_us)
};

// rclone derives its ranges from the size in a PROPFIND or HEAD. This replaces the user's previous record of the path,
// and lasts at least an hour.
struct RecordListing {
  FTA_OPERATION(record_listing, batched, Empty)
  ListedVersion listing;
  FTA_FIELDS(RecordListing, listing)
};

// Fails with precondition_failed if the path or its parent has a recorded listing, and neither included `file`.
struct CheckListedVersion {
  FTA_OPERATION(check_listed_version, batched, Empty)
  ListedVersion file;
  FTA_FIELDS(CheckListedVersion, file)
};

}  // namespace fta::catalog
