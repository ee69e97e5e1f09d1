// The list of revoked tokens. Each node has a copy, and HeartbeatAnswer::revocations_version tells it when to reload.
#pragma once

#include "auth/revocation.h"
#include "catalog/namespace_operations.h"

namespace fta::catalog {

// The gateway adds this to RevokeTokens and RemoveRevocation as the member `caller`. They fail with `unauthenticated`
// if that token is revoked. See auth::Principal.
struct RevocationCaller {
  std::string subject;
  std::string token_id;
  int64_t issued_at_s = 0;
  std::optional<int64_t> revocation_version;
  double issuer_time_s = 0;  // Extends Revocation::clock_skew_s if the catalog's clock is behind.
  FTA_FIELDS(RevocationCaller, subject, token_id, issued_at_s, revocation_version, issuer_time_s)
};

// A repeat for a subject also covers the tokens issued in between. It does not lift a block.
struct RevokeTokens {
  FTA_OPERATION(revoke_tokens, single, auth::Revocation)
  RequestIdentity identity;
  auth::RevocationKind kind = auth::RevocationKind::token;
  std::string name;
  bool is_blocked = false;
  FTA_FIELDS(RevokeTokens, identity, kind, name, is_blocked)
};

// The count is 0 if there is no such revocation.
struct RemoveRevocation {
  FTA_OPERATION(remove_revocation, single, ItemCount)
  auth::RevocationKind kind = auth::RevocationKind::token;
  std::string name;
  RequestIdentity identity;
  FTA_FIELDS(RemoveRevocation, kind, name, identity)
};

struct ListRevocations {
  FTA_OPERATION(list_revocations, paced, std::vector<auth::Revocation>)
  FTA_FIELDS(ListRevocations)
};

}  // namespace fta::catalog
