// Who sent a request, and what the scopes of its token allow.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/fields.h"
#include "common/result.h"

namespace fta::auth {

// Permission     granted by
// read           storage.read
// create         storage.create, storage.modify
// modify         storage.modify
// stage          storage.stage
// poll           any storage scope
// stat           any storage scope but storage.poll
// admin          fta.admin (no path; grants no storage permission)
// internal       fta.internal (no path; grants no storage permission)
// authenticated  any valid token
BOOST_DEFINE_ENUM_CLASS(Permission, read, create, modify, stage, poll, stat, admin, internal, authenticated)

struct Grant {
  Permission permission = Permission::authenticated;
  std::string directory = "/";   // Canonical.
  bool is_content_only = false;  // It does not cover `directory` itself, which could be a file.
};

struct Principal {
  std::string subject;  // Printable. `sub` for the cluster's own issuer, and "ISSUER#SUB" for another.
  std::vector<Grant> grants;
  std::string token_id;     // See compute_token_id. A signed URL has that of the token that obtained it.
  int64_t issued_at_s = 0;  // The token's `iat`, or 0.
  std::optional<int64_t> revocation_version;  // See TokenClaims.
  bool is_node = false;                       // A node's own token, which no revocation of a subject covers.

  // `path` must be canonical.
  bool has_permission(Permission permission, std::string_view path = "/") const;
  // True if `permission` is granted on some path.
  bool has_permission_anywhere(Permission permission) const;
  // True if `permission` is granted on `directory` or on a path below it, as needed to create or stat an ancestor.
  bool has_permission_at_or_below(Permission permission, std::string_view directory) const;
  // Like has_permission, but returns permission_denied.
  Status require_permission(Permission permission, std::string_view path = "/") const;
  // Returns permission_denied unless the scopes allow moving canonical `source` to `destination`, and grant nothing on
  // a moved entry that they did not grant before.
  Status require_move_permission(const std::string& source, const std::string& destination) const;
};

// Parses a `scope` claim, whose paths are relative to `base_directory`. Ignores unknown scopes. Returns
// invalid_argument for a storage scope without a valid path.
Result<std::vector<Grant>> parse_scopes(std::string_view scopes, std::string_view base_directory = "/");

}  // namespace fta::auth
