// Applies catalog/upload_intent_operations.h to requests. The functions do nothing for a client that does not delete
// after a failed upload, or a token that cannot.
#pragma once

#include "gateway/call.h"

namespace fta::gateway {

// For a MKCOL of a directory that already exists. A new one has no previous version to protect.
Status record_upload_intent(const Call& call);

// For a PUT or MOVE to `destination`.
Status match_upload_intent(const Call& call, const std::string& destination);

// For a PROPFIND of `entry`, from which a deliberate delete can follow.
Status lift_upload_intents(const Call& call, const catalog::Entry& entry);

// For a DELETE. Waits briefly, because the PUT of a concurrent upload can be in transit.
Status check_upload_intents(const Call& call);

}  // namespace fta::gateway
