#include "auth/token_authority.h"

#include <strings.h>

#include <boost/algorithm/hex.hpp>
#include <cmath>
#include <shared_mutex>
#include <unordered_map>
#include <unordered_set>

#include "auth/issuer.h"
#include "auth/signing_keys.h"
#include "common/clock.h"
#include "common/file_stamp.h"
#include "common/path.h"
#include "common/random.h"

namespace fta::auth {
namespace {

using SigningKeys = std::shared_ptr<const std::vector<SigningKey>>;

constexpr size_t kTokenIdLength = 32;
constexpr size_t kMaxTokenBytes = 16 << 10;
constexpr size_t kMaxSubjectBytes = 255;
constexpr size_t kMaxCachedTokens = 8192;
constexpr double kCacheLifetimeS = 60;  // Bounds the use of a token after its issuer has withdrawn the key.
constexpr double kClockSkewS = 60;      // Applies to nbf.
constexpr double kMaxLifetimeS = 1e10;

struct JwtHeader {
  std::string alg, kid;
  json::value crit;
  FTA_FIELDS(JwtHeader, alg, kid, crit)
};

struct JwtClaims {
  std::string iss, sub, scope;
  json::value aud;
  std::optional<double> exp, nbf, iat;
  std::optional<int64_t> fta_revocation_version;
  FTA_FIELDS(JwtClaims, iss, sub, scope, aud, exp, nbf, iat, fta_revocation_version)
};

// A URL's signature is this in hexadecimal, a dot, and the HMAC.
struct UrlClaims {
  std::string sub, token_id;
  int64_t iat = 0, exp = 0;
  std::optional<int64_t> revocation_version;
  FTA_FIELDS(UrlClaims, sub, token_id, iat, exp, revocation_version)
};

struct VerifiedToken {
  std::shared_ptr<const Principal> principal;
  std::optional<double> not_before_s, expiry_s;  // Unix time.
  double cache_expiry_s = 0;                     // Monotonic time.
  SigningKeys keys;                              // The cache entry is valid only while these are current.
};

tl::unexpected<Error> reject_token(std::string_view cause) {
  return make_error(ErrorCode::unauthenticated, "invalid bearer token: {}", cause);
}

template <class T>
Result<T> parse_segment(std::string_view segment) {
  auto parsed = decode_base64url(segment).and_then(parse_json<T>);
  if (!parsed) return reject_token(parsed.error().message);
  return parsed;
}

bool has_audience(const json::value& claim, const std::vector<std::string>& audiences) {
  const auto is_accepted = [&](const json::value& audience) {
    return audience.is_string() && std::ranges::count(audiences, std::string_view(audience.get_string())) > 0;
  };
  return claim.is_array() ? std::ranges::any_of(claim.get_array(), is_accepted) : is_accepted(claim);
}

// Another major version can have claims that restrict the token. The tokens of RFC 9068 have no version.
bool has_supported_version(const json::value& claims) {
  const json::value* version = claims.is_object() ? claims.get_object().if_contains("wlcg.ver") : nullptr;
  return version == nullptr || (version->is_string() && version->get_string().starts_with("1."));
}

Status check_subject(std::string_view subject, bool is_own_issuer) {
  if (subject.empty() || subject.size() > kMaxSubjectBytes || !is_printable_text(subject) ||
      (is_own_issuer && is_outside_subject(subject))) {
    return make_error(ErrorCode::invalid_argument, "the subject must be 1 to {} bytes of printable text{}",
                      kMaxSubjectBytes, is_own_issuer ? " without '#'" : "");
  }
  return {};
}

Result<Principal> create_principal(const JwtClaims& claims, const IssuerConfig& issuer, bool is_own_issuer) {
  FTA_TRY(check_subject(claims.sub, is_own_issuer));
  Principal principal{is_own_issuer ? claims.sub : claims.iss + "#" + claims.sub};
  principal.issued_at_s = static_cast<int64_t>(std::clamp(claims.iat.value_or(0), 0.0, kMaxLifetimeS));
  if (is_own_issuer) principal.revocation_version = claims.fta_revocation_version;
  principal.grants = FTA_TRY(parse_scopes(claims.scope, issuer.base_directory));
  std::erase_if(principal.grants, [&](const Grant& grant) {
    return (grant.permission == Permission::internal && !is_own_issuer) ||
           (grant.permission == Permission::admin && !issuer.allow_admin);
  });
  // Every token from `fta token create` expires.
  principal.is_node = !claims.exp && principal.has_permission(Permission::internal);
  return principal;
}

std::string format_signature(const SigningKey& key, std::string_view claims, std::string_view method,
                             std::string_view resource) {
  return fmt::format("{}.{}", claims, compute_hmac(key.url_key, fmt::format("{} {} {}", claims, method, resource)));
}

class JwtAuthority final : public TokenAuthority {
 public:
  JwtAuthority(const std::string& cluster_id, std::filesystem::path secrets_directory,
               const std::vector<IssuerConfig>& issuers)
      : secrets_directory_(std::move(secrets_directory)) {
    const std::string name = fmt::format("https://{}.fta.invalid", cluster_id);
    own_issuer_ = {.issuer = name, .audiences = {name}, .allow_admin = true};
    for (const IssuerConfig& issuer : issuers) issuers_.try_emplace(issuer.issuer, issuer);
  }

  Result<std::string> create_token(const TokenClaims& claims) const override {
    FTA_TRY(check_subject(claims.subject, true));
    FTA_TRY(parse_scopes(claims.scopes));
    const double now_s = get_unix_time_s();
    json::object payload = {{"wlcg.ver", "1.0"},
                            {"iss", own_issuer_.issuer},
                            {"aud", own_issuer_.issuer},
                            {"sub", claims.subject},
                            {"scope", claims.scopes},
                            {"jti", generate_random_id()},
                            {"iat", std::llround(std::floor(now_s))}};
    if (claims.revocation_version) payload["fta_revocation_version"] = *claims.revocation_version;
    if (claims.lifetime_s) {
      if (!(std::abs(*claims.lifetime_s) <= kMaxLifetimeS)) {
        return make_error(ErrorCode::invalid_argument, "lifetime_s {} exceeds {}", *claims.lifetime_s, kMaxLifetimeS);
      }
      payload["exp"] = std::llround(std::ceil(now_s + *claims.lifetime_s));
    }
    const SigningKeys keys = get_keys();
    std::string token = FTA_TRY(sign_jwt(payload, keys->front().private_key, keys->front().id));
    if (token.size() <= kMaxTokenBytes) return token;
    return make_error(ErrorCode::invalid_argument, "the token would exceed {} bytes", kMaxTokenBytes);
  }

  Result<std::shared_ptr<const Principal>> verify_token_with_grace(std::string_view token,
                                                                   double expiry_grace_s) const override {
    if (token.size() > kMaxTokenBytes) return reject_token(fmt::format("longer than {} bytes", kMaxTokenBytes));
    const VerifiedToken verified = FTA_TRY(verify_with_cache(std::string(token)));
    const double now_s = get_unix_time_s();
    if (verified.expiry_s && now_s >= *verified.expiry_s + expiry_grace_s) return reject_token("expired");
    if (verified.not_before_s && now_s + kClockSkewS < *verified.not_before_s) return reject_token("not valid yet");
    if (is_revoked(*verified.principal)) return reject_token("revoked");
    return verified.principal;
  }

  std::string get_active_key_id() const override { return get_keys()->front().id; }

  std::string sign_url(const Principal& principal, std::string_view method, std::string_view resource,
                       double lifetime_s) const override {
    const UrlClaims claims{principal.subject, principal.token_id, principal.issued_at_s,
                           std::llround(std::ceil(get_url_time_s() + lifetime_s)), principal.revocation_version};
    return format_signature(get_keys()->front(), boost::algorithm::hex_lower(format_json(claims)), method, resource);
  }

  Result<Principal> verify_url(std::string_view signature, std::string_view method,
                               std::string_view resource) const override {
    const std::string encoded_claims(signature.substr(0, signature.find('.')));
    const SigningKeys keys = get_keys();
    if (std::ranges::none_of(*keys, [&](const SigningKey& key) {
          return equals_in_constant_time(signature, format_signature(key, encoded_claims, method, resource));
        })) {
      return make_error(ErrorCode::unauthenticated, "the URL's signature is invalid for {}", method);
    }
    const auto claims = FTA_TRY(parse_json<UrlClaims>(boost::algorithm::unhex(encoded_claims)));
    if (get_url_time_s() >= static_cast<double>(claims.exp)) {
      return make_error(ErrorCode::unauthenticated, "the URL's signature has expired");
    }
    Principal principal{.subject = claims.sub,
                        .token_id = claims.token_id,
                        .issued_at_s = claims.iat,
                        .revocation_version = claims.revocation_version};
    if (!is_revoked(principal)) return principal;
    return make_error(ErrorCode::unauthenticated, "the token that obtained this URL has been revoked");
  }

  void set_url_clock_offset(double offset_s) override { url_clock_offset_s_ = offset_s; }

  Status check_subject_issuer(std::string_view subject) const override {
    if (!is_outside_subject(subject)) return {};
    std::vector<std::string> prefixes;
    for (const auto& [name, issuer] : issuers_) {
      if (subject.starts_with(prefixes.emplace_back(name + "#"))) return {};
    }
    return make_error(ErrorCode::invalid_argument, "subject {:?} has no issuer of token_issuers_file; these are [{}]",
                      subject, fmt::join(prefixes, ", "));
  }

  double estimate_issuer_time_s(std::string_view subject) const override {
    const auto issuer = issuers_.find(std::string(subject.substr(0, subject.find('#'))));
    if (!is_outside_subject(subject) || issuer == issuers_.end()) return get_unix_time_s();
    const double server_time_s = issuer->second.estimate_server_time_s();
    return std::max(server_time_s, get_unix_time_s());
  }

  void set_revocations(const std::vector<Revocation>& revocations) override {
    const std::unique_lock lock(mutex_);
    revoked_token_ids_.clear();
    revocations_by_subject_.clear();
    for (const Revocation& revocation : revocations) {
      if (revocation.kind == RevocationKind::token) {
        revoked_token_ids_.insert(revocation.name);
      } else {
        revocations_by_subject_[revocation.name] = revocation;
      }
    }
  }

  Status reload_keys() override {
    const std::lock_guard reload_lock(reload_mutex_);
    std::string stamp = get_file_stamp({secrets_directory_ / kSigningKeyFile});
    if (stamp == key_file_stamp_) return {};
    auto keys = std::make_shared<std::vector<SigningKey>>(FTA_TRY(read_signing_keys(secrets_directory_)));
    key_file_stamp_ = std::move(stamp);
    const std::unique_lock lock(mutex_);
    keys_ = std::move(keys);
    return {};
  }

  void start_issuer_reloads() override {
    for (auto& [name, issuer] : issuers_) issuer.start_reloads();
  }

  std::vector<std::string> list_issuer_alarms() const override {
    std::vector<std::string> alarms;
    for (const auto& [name, issuer] : issuers_) {
      if (const auto alarm = issuer.get_alarm()) alarms.push_back(*alarm);
    }
    return alarms;
  }

 private:
  SigningKeys get_keys() const {
    const std::shared_lock lock(mutex_);
    return keys_;
  }

  double get_url_time_s() const {
    const double offset_s = url_clock_offset_s_;
    return offset_s == 0 ? get_unix_time_s() : get_monotonic_s() + offset_s;
  }

  bool is_revoked(const Principal& principal) const {
    const std::shared_lock lock(mutex_);
    if (revoked_token_ids_.contains(principal.token_id)) return true;
    const auto found = revocations_by_subject_.find(principal.subject);
    if (found == revocations_by_subject_.end()) return false;
    // A user can have had the subject of a node that was added later.
    if (principal.is_node) return false;
    const Revocation& revocation = found->second;
    if (revocation.is_blocked) return true;
    if (principal.revocation_version) return *principal.revocation_version < revocation.version;
    if (!is_outside_subject(principal.subject) && revocation.version != kUnversionedRevocation) return true;
    return static_cast<double>(principal.issued_at_s) <= revocation.revoked_at_s + revocation.clock_skew_s;
  }

  Result<VerifiedToken> verify_with_cache(const std::string& token) const {
    {
      const std::shared_lock lock(mutex_);
      const auto found = cache_.find(token);
      if (found != cache_.end() && found->second.keys == keys_ && get_monotonic_s() < found->second.cache_expiry_s)
        return found->second;
    }
    const VerifiedToken verified = FTA_TRY(verify_signature_and_claims(token));
    const std::unique_lock lock(mutex_);
    if (cache_.size() >= kMaxCachedTokens) cache_.clear();
    return cache_[token] = verified;
  }

  // Checks everything but the time.
  Result<VerifiedToken> verify_signature_and_claims(const std::string& token) const {
    std::string token_id = FTA_TRY(compute_token_id(token));
    const size_t claims_offset = token.find('.') + 1;
    const size_t signature_offset = token.rfind('.') + 1;
    const auto header = FTA_TRY(parse_segment<JwtHeader>(token.substr(0, claims_offset - 1)));
    const std::string payload = token.substr(claims_offset, signature_offset - claims_offset - 1);
    const auto claims = FTA_TRY(parse_segment<JwtClaims>(payload));
    if (!has_supported_version(FTA_TRY(parse_segment<json::value>(payload))))
      return reject_token("wlcg.ver must be 1.MINOR");
    if (!header.crit.is_null()) return reject_token("unsupported critical header");

    const bool is_own_issuer = claims.iss == own_issuer_.issuer;
    const auto outside_issuer = issuers_.find(claims.iss);
    if (!is_own_issuer && outside_issuer == issuers_.end()) return reject_token("unknown issuer");
    const IssuerConfig& issuer = is_own_issuer ? own_issuer_ : outside_issuer->second.get_config();
    const SigningKeys own_keys = get_keys();
    const auto is_signer = [&](const PublicKey& key) { return has_valid_signature(token, key); };
    const PublicKey key =
        is_own_issuer ? own_keys->front().public_key : FTA_TRY(outside_issuer->second.find_key(header.kid));
    if (header.alg != key.algorithm) return reject_token(fmt::format("alg must be {}", key.algorithm));
    // The `kid` of an own token does not select the key, because that of release 0.1.0 is a constant.
    if (is_own_issuer ? std::ranges::none_of(*own_keys, is_signer, &SigningKey::public_key) : !is_signer(key)) {
      return reject_token("wrong signature");
    }
    if (!has_audience(claims.aud, issuer.audiences)) return reject_token("wrong audience");
    if (!claims.exp && !is_own_issuer) return reject_token("no exp claim");
    Result<Principal> principal = create_principal(claims, issuer, is_own_issuer);
    if (!principal) return reject_token(principal.error().message);
    principal->token_id = std::move(token_id);
    return VerifiedToken{std::make_shared<Principal>(std::move(*principal)), claims.nbf, claims.exp,
                         get_monotonic_s() + std::min(kCacheLifetimeS, issuer.key_refresh_s), own_keys};
  }

  const std::filesystem::path secrets_directory_;
  IssuerConfig own_issuer_;
  mutable std::map<std::string, Issuer> issuers_;
  std::atomic<double> url_clock_offset_s_ = 0;
  std::mutex reload_mutex_;  // Guards key_file_stamp_. Acquired before mutex_.
  std::string key_file_stamp_;
  mutable std::shared_mutex mutex_;
  SigningKeys keys_;
  std::unordered_set<std::string> revoked_token_ids_;
  std::unordered_map<std::string, Revocation> revocations_by_subject_;
  mutable std::unordered_map<std::string, VerifiedToken> cache_;
};

}  // namespace

// The signature is left out, because one token has several valid ones. `jti` is optional, and unique only per issuer.
Result<std::string> compute_token_id(std::string_view token) {
  if (std::ranges::count(token, '.') != 2) return reject_token("not a JWT");
  FTA_TRY(parse_segment<JwtHeader>(token.substr(0, token.find('.'))));
  return compute_hmac("token id", token.substr(0, token.rfind('.'))).substr(0, kTokenIdLength);
}

Result<std::unique_ptr<TokenAuthority>> TokenAuthority::load(const ClusterConfig& config) {
  std::vector<IssuerConfig> issuers;
  const std::string& issuers_file = config.settings.token_issuers_file;
  if (!issuers_file.empty()) issuers = FTA_TRY(load_issuer_configs(issuers_file));
  auto authority = std::make_unique<JwtAuthority>(config.cluster_id, config.secrets_directory, issuers);
  FTA_TRY(authority->reload_keys());
  return authority;
}

Result<std::shared_ptr<const Principal>> TokenAuthority::authenticate_bearer(std::string_view authorization,
                                                                             double expiry_grace_s) const {
  constexpr std::string_view kScheme = "Bearer ";
  if (authorization.size() <= kScheme.size() || strncasecmp(authorization.data(), "Bearer ", kScheme.size()) != 0) {
    return make_error(ErrorCode::unauthenticated, "the request needs the header 'Authorization: Bearer TOKEN'");
  }
  return verify_token_with_grace(
      authorization.substr(std::min(authorization.find_first_not_of(' ', kScheme.size()), authorization.size())),
      expiry_grace_s);
}

}  // namespace fta::auth
