// The identity under which the catalog stores a mutation's outcome (R2).
#pragma once

#include "catalog/namespace_operations.h"
#include "http/message.h"

namespace fta::node {

// Uses Idempotency-Key, or a random key if `headers` has none.
Result<catalog::RequestIdentity> parse_request_identity(const std::string& user, const http::Headers& headers);

}  // namespace fta::node
