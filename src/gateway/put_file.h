// The write flow: PUT, and the storing half of a third-party pull.
#pragma once

#include "gateway/call.h"
#include "http/digests.h"

namespace fta::gateway {

struct StoreRequest {
  std::optional<int64_t> size;  // Empty if unknown.
  bool is_exclusive = false;    // An existing file is precondition_failed.
  bool is_in_transit = false;   // The sender does not wait for the upload's admission.
  // Reads at least one byte, or returns 0 at the end of the file. Without is_in_transit, it is first called after the
  // upload is admitted.
  std::function<Result<size_t>(std::span<char>)> source;
  // Nothing is stored unless the bytes match both. `parse_trailers` is called after the end of the file.
  http::IntegrityClaims claims;
  std::function<Result<http::IntegrityClaims>()> parse_trailers;
  std::string source_digest;  // Identifies the source of a pull, which a repeat must have too.
};

// Durably stores a file at call.path. Precondition: the caller has the permission `create` there.
Result<catalog::UploadOutcome> store_file(const Call& call, const StoreRequest& request);

// True if an earlier request with the call's Idempotency-Key has stored its file. Returns that request's error, or the
// conflict that store_file would return now. Does not read the source.
Result<bool> is_already_stored(const Call& call, const StoreRequest& request);

// Returns the status that reports `error` to an uploader. It is never 429, 500, 502 or 503: gfal-copy exits 0 on those.
int get_upload_status(const Error& error);

// Keeps the client from deleting the previous version after a PUT whose authentication failed with `error`, if its
// token has just expired, or the list of revocations could not be loaded.
void record_unauthenticated_upload(Gateway& gateway, http::Exchange& exchange, const Error& error);

// For PROPFIND, which rclone sends after a successful upload, but not before the DELETE that follows a failed one.
// Allows it to delete the file that it has uploaded.
Status confirm_upload_receipt(const Call& call, const catalog::Entry& entry);

Status handle_put(const Call& call);

}  // namespace fta::gateway
