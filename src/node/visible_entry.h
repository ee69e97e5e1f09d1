// The lookup of a path on behalf of a user.
#pragma once

#include "auth/principal.h"
#include "catalog/catalog.h"
#include "catalog/namespace_operations.h"

namespace fta::node {

// A directory above the token's scope is visible too, since clients look up the ancestors of a file.
Result<catalog::Entry> look_up_visible_entry(catalog::Catalog& catalog, const auth::Principal& principal,
                                             const std::string& path, bool includes_details = false,
                                             const std::string& stage_request_id = {});

}  // namespace fta::node
