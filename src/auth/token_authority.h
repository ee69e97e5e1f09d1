// Creates and verifies bearer tokens (WLCG Common JWT Profile) and signed URLs. See docs/security.md.
#pragma once

#include <filesystem>
#include <memory>
#include <optional>

#include "auth/principal.h"
#include "common/config.h"
#include "common/ids.h"

namespace fta::auth {

// Creates `secrets_directory` (mode 0700) and the cluster's signing key in it, unless the key exists.
Status create_signing_key(const std::filesystem::path& secrets_directory);

struct TokenClaims {
  std::string subject;
  std::string scopes;                        // Separated by spaces, e.g. "storage.read:/ fta.admin".
  std::optional<double> lifetime_s = 3'600;  // Empty for a token whose validity depends on no clock.
};

// Thread-safe.
class TokenAuthority {
 public:
  // Uses config.cluster_id, config.secrets_directory and config.settings.
  static Result<std::unique_ptr<TokenAuthority>> load(const ClusterConfig& config);
  virtual ~TokenAuthority() = default;

  virtual Result<std::string> create_token(const TokenClaims& claims) const = 0;

  // Returns `unauthenticated` with the cause for an invalid token.
  virtual Result<std::shared_ptr<const Principal>> verify_token(std::string_view token) const = 0;
  // Verifies the value of an Authorization header.
  Result<std::shared_ptr<const Principal>> authenticate_bearer(std::string_view authorization) const;

  // Returns a URL-safe value for a query parameter that authorizes `method` on `resource` for `lifetime_s`. `resource`
  // is any text that contains everything the receiver relies on.
  virtual std::string sign_url(std::string_view method, std::string_view resource, double lifetime_s) const = 0;
  // Returns `unauthenticated` unless `signature` is an unexpired result of sign_url with the same arguments.
  virtual Status verify_url(std::string_view signature, std::string_view method, std::string_view resource) const = 0;

  std::string sign_url(std::string_view method, FileId file_id, double lifetime_s) const {
    return sign_url(method, std::to_string(file_id.value), lifetime_s);
  }
  Status verify_url(std::string_view signature, std::string_view method, FileId file_id) const {
    return verify_url(signature, method, std::to_string(file_id.value));
  }
};

}  // namespace fta::auth
