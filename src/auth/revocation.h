// An operator's order to refuse tokens that are otherwise valid.
#pragma once

#include <optional>
#include <string>

#include "common/fields.h"

namespace fta::auth {

BOOST_DEFINE_ENUM_CLASS(RevocationKind, token, subject)

// "#" separates an outside issuer from its subject, so the cluster's own subjects cannot contain it.
inline bool is_outside_subject(std::string_view subject) { return subject.find('#') != subject.npos; }

// The version of a revocation from a release whose tokens have no revocation_version.
inline constexpr int64_t kUnversionedRevocation = 1;

struct Revocation {
  RevocationKind kind = RevocationKind::token;
  std::string name;         // Principal::token_id or Principal::subject.
  bool is_blocked = false;  // It also covers the tokens that the subject obtains after revoked_at_s.
  double revoked_at_s = 0;
  std::string revoked_by;
  // For a subject, it covers each token with a lower revocation_version, or without one. For an outside subject, and
  // with kUnversionedRevocation, a token without one is spared if its `iat` exceeds revoked_at_s + clock_skew_s.
  // is_caller_revoked in revocations.sql applies the same rule.
  int64_t version = kUnversionedRevocation;
  double clock_skew_s = 0;
  FTA_FIELDS(Revocation, kind, name, is_blocked, revoked_at_s, revoked_by, version, clock_skew_s)
};

}  // namespace fta::auth
