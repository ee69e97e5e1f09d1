// Creates and verifies bearer tokens (WLCG Common JWT Profile) and signed URLs. See docs/security.md.
#pragma once

#include <filesystem>
#include <memory>
#include <optional>

#include "auth/principal.h"
#include "auth/revocation.h"
#include "common/config.h"

namespace fta::auth {

// Returns the 32 hexadecimal digits that name `token` in the access log and in revocations. They are no credential.
Result<std::string> compute_token_id(std::string_view token);

struct TokenClaims {
  std::string subject;
  std::string scopes;                        // Separated by spaces, e.g. "storage.read:/ fta.admin".
  std::optional<double> lifetime_s = 3'600;  // Empty for a token whose validity depends on no clock.
  // The token is newer than each revocation up to this Revocation::version, and counts as older than any other. Empty
  // if no version is known.
  std::optional<int64_t> revocation_version;
};

// Thread-safe.
class TokenAuthority {
 public:
  // Uses config.cluster_id, config.secrets_directory and config.settings.
  static Result<std::unique_ptr<TokenAuthority>> load(const ClusterConfig& config);
  virtual ~TokenAuthority() = default;

  virtual Result<std::string> create_token(const TokenClaims& claims) const = 0;

  // Returns `unauthenticated` with the cause for an invalid or revoked token.
  Result<std::shared_ptr<const Principal>> verify_token(std::string_view token) const {
    return verify_token_with_grace(token, 0);
  }
  // Also accepts a token that expired less than `expiry_grace_s` ago, which identifies its sender but must authorize
  // nothing.
  virtual Result<std::shared_ptr<const Principal>> verify_token_with_grace(std::string_view token,
                                                                           double expiry_grace_s) const = 0;
  // Verifies the value of an Authorization header.
  Result<std::shared_ptr<const Principal>> authenticate_bearer(std::string_view authorization,
                                                               double expiry_grace_s = 0) const;

  // See signing_keys.h.
  virtual std::string get_active_key_id() const = 0;

  // Returns a URL-safe value for a query parameter that authorizes `method` on `resource` for `lifetime_s`, on behalf
  // of `principal`. `resource` is any text that contains everything the receiver relies on.
  virtual std::string sign_url(const Principal& principal, std::string_view method, std::string_view resource,
                               double lifetime_s) const = 0;
  // Returns that principal, without grants. Fails with `unauthenticated` unless `signature` is an unexpired result of
  // sign_url with the same arguments, or if the principal's token has been revoked.
  virtual Result<Principal> verify_url(std::string_view signature, std::string_view method,
                                       std::string_view resource) const = 0;
  // Makes signed URLs follow the clock get_monotonic_s() + `offset_s`, which all nodes share. Zero selects this
  // machine's.
  virtual void set_url_clock_offset(double offset_s) = 0;

  // Fails with `invalid_argument` if `subject` is ISSUER#SUB, and no outside issuer has that name.
  virtual Status check_subject_issuer(std::string_view subject) const = 0;
  // Returns the later of this machine's time and that of the key server of the issuer of `subject`.
  virtual double estimate_issuer_time_s(std::string_view subject) const = 0;
  // Replaces all earlier revocations.
  virtual void set_revocations(const std::vector<Revocation>& revocations) = 0;
  // Reads the signing keys again if their file has changed. After a failure the previous keys stay in use.
  virtual Status reload_keys() = 0;
  // Loads the key sets of outside issuers from now on, in the background. Otherwise an issuer's first token does.
  virtual void start_issuer_reloads() = 0;
  // Reports the outside issuers whose key sets cannot be loaded.
  virtual std::vector<std::string> list_issuer_alarms() const = 0;
};

}  // namespace fta::auth
