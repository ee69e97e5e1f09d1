// `gfal-copy -f` deletes its destination before the upload, and again after a failure. Only the requests before it on
// its connection tell that DELETE from gfal-rm's: it follows at least three PROPFINDs of the file or its parent,
// where gfal-rm sends at most two. That was traced for one version, and applies only to it.
#pragma once

#include "gateway/call.h"

namespace fta::gateway {

bool is_traced_client(const Call& call);

// Call it for every request of the connection.
void track_request(const Call& call);

// For a PROPFIND with Depth 0 that has found `entry`.
void track_lookup(const Call& call, const catalog::Entry& entry);

// Returns true if the DELETE precedes an upload that will replace the file, and so must not be executed. Errors:
// precondition_failed if it may be the cleanup after that upload has failed.
Result<bool> defer_overwrite_delete(const Call& call);

}  // namespace fta::gateway
