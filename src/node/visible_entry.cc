#include "node/visible_entry.h"

namespace fta::node {

Result<catalog::Entry> look_up_visible_entry(catalog::Catalog& catalog, const auth::Principal& principal,
                                             const std::string& path, bool includes_details,
                                             const std::string& stage_request_id) {
  if (!principal.has_permission_at_or_below(auth::Permission::stat, path)) {
    FTA_TRY(principal.require_permission(auth::Permission::stat, path));
  }
  catalog::Entry entry = FTA_TRY(catalog.call(
      catalog::LookUpEntry{.path = path, .include_details = includes_details, .stage_request_id = stage_request_id}));
  if (!entry.is_directory) FTA_TRY(principal.require_permission(auth::Permission::stat, path));
  return entry;
}

}  // namespace fta::node
