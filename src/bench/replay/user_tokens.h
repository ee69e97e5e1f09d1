#pragma once

#include <map>
#include <span>
#include <string>

#include "auth/token_authority.h"
#include "bench/replay/trace.h"

namespace fta::bench {

// One token for each user and kind of operation, limited to the deepest directory that contains those operations.
class UserTokens {
 public:
  static Result<UserTokens> create(const auth::TokenAuthority& authority, std::span<const Operation> operations);

  // Precondition: `operation` was passed to create, and has a user. `kind` is its own, or `get` for a recall.
  const std::string& get_token(const Operation& operation, OperationKind kind) const;

 private:
  std::map<std::pair<std::string, std::string_view>, std::string> tokens_;  // By user and scope name.
};

}  // namespace fta::bench
