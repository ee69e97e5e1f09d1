#include "auth/token_authority.h"

#include <strings.h>

#include <charconv>
#include <cmath>
#include <shared_mutex>
#include <unordered_map>

#include "auth/issuer.h"
#include "common/clock.h"
#include "common/file.h"
#include "common/path.h"
#include "common/random.h"

namespace fta::auth {
namespace {

constexpr const char* kSigningKeyFile = "signing_key.pem";
constexpr const char* kOwnKeyId = "fta";
constexpr size_t kMaxTokenBytes = 16 << 10;
constexpr size_t kMaxSubjectBytes = 255;
constexpr size_t kMaxCachedTokens = 8192;
constexpr double kCacheLifetimeS = 60;  // Bounds the use of a token after its issuer has withdrawn the key.
constexpr double kClockSkewS = 60;      // Applies to nbf only.
constexpr double kMaxLifetimeS = 1e10;

struct JwtHeader {
  std::string alg, kid;
  json::value crit;
  FTA_FIELDS(JwtHeader, alg, kid, crit)
};

struct JwtClaims {
  std::string iss, sub, scope;
  json::value aud;
  std::optional<double> exp, nbf;
  FTA_FIELDS(JwtClaims, iss, sub, scope, aud, exp, nbf)
};

struct VerifiedToken {
  std::shared_ptr<const Principal> principal;
  std::optional<double> not_before_s, expiry_s;  // Unix time.
  double cache_expiry_s = 0;                     // Monotonic time.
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

// "#" separates an outside issuer from its subject, so the cluster's own subjects cannot contain it.
Status check_subject(std::string_view subject, bool is_own_issuer) {
  if (subject.empty() || subject.size() > kMaxSubjectBytes || !is_printable_text(subject) ||
      (is_own_issuer && subject.find('#') != subject.npos)) {
    return make_error(ErrorCode::invalid_argument, "the subject must be 1 to {} bytes of printable text{}",
                      kMaxSubjectBytes, is_own_issuer ? " without '#'" : "");
  }
  return {};
}

Result<Principal> create_principal(const JwtClaims& claims, const IssuerConfig& issuer, bool is_own_issuer) {
  FTA_TRY(check_subject(claims.sub, is_own_issuer));
  Principal principal{is_own_issuer ? claims.sub : claims.iss + "#" + claims.sub};
  principal.grants = FTA_TRY(parse_scopes(claims.scope, issuer.base_directory));
  std::erase_if(principal.grants, [&](const Grant& grant) {
    return (grant.permission == Permission::internal && !is_own_issuer) ||
           (grant.permission == Permission::admin && !issuer.allow_admin);
  });
  return principal;
}

class JwtAuthority final : public TokenAuthority {
 public:
  JwtAuthority(const std::string& cluster_id, std::string private_key, PublicKey public_key,
               const std::vector<IssuerConfig>& issuers)
      : private_key_(std::move(private_key)),
        public_key_(std::move(public_key)),
        url_key_(compute_hmac(private_key_, "signed URLs")) {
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
    if (claims.lifetime_s) {
      if (!(std::abs(*claims.lifetime_s) <= kMaxLifetimeS)) {
        return make_error(ErrorCode::invalid_argument, "lifetime_s {} exceeds {}", *claims.lifetime_s, kMaxLifetimeS);
      }
      payload["exp"] = std::llround(std::ceil(now_s + *claims.lifetime_s));
    }
    std::string token = FTA_TRY(sign_jwt(payload, private_key_, kOwnKeyId));
    if (token.size() <= kMaxTokenBytes) return token;
    return make_error(ErrorCode::invalid_argument, "the token would exceed {} bytes", kMaxTokenBytes);
  }

  Result<std::shared_ptr<const Principal>> verify_token(std::string_view token) const override {
    if (token.size() > kMaxTokenBytes) return reject_token(fmt::format("longer than {} bytes", kMaxTokenBytes));
    const VerifiedToken verified = FTA_TRY(verify_with_cache(std::string(token)));
    const double now_s = get_unix_time_s();
    if (verified.expiry_s && now_s >= *verified.expiry_s) return reject_token("expired");
    if (verified.not_before_s && now_s + kClockSkewS < *verified.not_before_s) return reject_token("not valid yet");
    return verified.principal;
  }

  std::string sign_url(std::string_view method, std::string_view resource, double lifetime_s) const override {
    return format_signature(std::llround(std::ceil(get_unix_time_s() + lifetime_s)), method, resource);
  }

  Status verify_url(std::string_view signature, std::string_view method, std::string_view resource) const override {
    int64_t expiry_s = 0;
    std::from_chars(signature.begin(), signature.end(), expiry_s);
    if (!equals_in_constant_time(signature, format_signature(expiry_s, method, resource))) {
      return make_error(ErrorCode::unauthenticated, "the URL's signature is invalid for {}", method);
    }
    if (get_unix_time_s() < static_cast<double>(expiry_s)) return {};
    return make_error(ErrorCode::unauthenticated, "the URL's signature has expired");
  }

 private:
  std::string format_signature(int64_t expiry_s, std::string_view method, std::string_view resource) const {
    return fmt::format("{}.{}", expiry_s, compute_hmac(url_key_, fmt::format("{} {} {}", expiry_s, method, resource)));
  }

  Result<VerifiedToken> verify_with_cache(const std::string& token) const {
    {
      const std::shared_lock lock(cache_mutex_);
      const auto found = cache_.find(token);
      if (found != cache_.end() && get_monotonic_s() < found->second.cache_expiry_s) return found->second;
    }
    const VerifiedToken verified = FTA_TRY(verify_signature_and_claims(token));
    const std::unique_lock lock(cache_mutex_);
    if (cache_.size() >= kMaxCachedTokens) cache_.clear();
    return cache_[token] = verified;
  }

  // Checks everything but the time.
  Result<VerifiedToken> verify_signature_and_claims(const std::string& token) const {
    if (std::ranges::count(token, '.') != 2) return reject_token("not a JWT");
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
    const PublicKey key = is_own_issuer ? public_key_ : FTA_TRY(outside_issuer->second.find_key(header.kid));
    if (header.alg != key.algorithm) return reject_token(fmt::format("alg must be {}", key.algorithm));
    if (!has_valid_signature(token, key)) return reject_token("wrong signature");
    if (!has_audience(claims.aud, issuer.audiences)) return reject_token("wrong audience");
    if (!claims.exp && !is_own_issuer) return reject_token("no exp claim");
    Result<Principal> principal = create_principal(claims, issuer, is_own_issuer);
    if (!principal) return reject_token(principal.error().message);
    return VerifiedToken{std::make_shared<Principal>(std::move(*principal)), claims.nbf, claims.exp,
                         get_monotonic_s() + std::min(kCacheLifetimeS, issuer.key_refresh_s)};
  }

  const std::string private_key_;
  const PublicKey public_key_;
  const std::string url_key_;
  IssuerConfig own_issuer_;
  mutable std::map<std::string, Issuer> issuers_;
  mutable std::shared_mutex cache_mutex_;
  mutable std::unordered_map<std::string, VerifiedToken> cache_;
};

}  // namespace

Status create_signing_key(const std::filesystem::path& secrets_directory) {
  FTA_TRY(create_synced_directories(secrets_directory));
  const std::filesystem::path path = secrets_directory / kSigningKeyFile;
  if (const auto key = read_file(path); key || key.error().code != ErrorCode::not_found) {
    return key.map([](const std::string&) {});
  }
  std::error_code error;
  std::filesystem::permissions(secrets_directory, std::filesystem::perms::owner_all, error);
  if (error) return make_error(ErrorCode::io_error, "chmod {}: {}", secrets_directory.string(), error.message());
  return replace_file(path, generate_private_key());
}

Result<std::unique_ptr<TokenAuthority>> TokenAuthority::load(const ClusterConfig& config) {
  std::string private_key = FTA_TRY(read_file(std::filesystem::path(config.secrets_directory) / kSigningKeyFile));
  PublicKey public_key = FTA_TRY(derive_public_key(private_key));
  std::vector<IssuerConfig> issuers;
  const std::string& issuers_file = config.settings.token_issuers_file;
  if (!issuers_file.empty()) issuers = FTA_TRY(load_issuer_configs(issuers_file));
  return std::make_unique<JwtAuthority>(config.cluster_id, std::move(private_key), std::move(public_key), issuers);
}

Result<std::shared_ptr<const Principal>> TokenAuthority::authenticate_bearer(std::string_view authorization) const {
  constexpr std::string_view kScheme = "Bearer ";
  if (authorization.size() <= kScheme.size() || strncasecmp(authorization.data(), "Bearer ", kScheme.size()) != 0) {
    return make_error(ErrorCode::unauthenticated, "the request needs the header 'Authorization: Bearer TOKEN'");
  }
  return verify_token(
      authorization.substr(std::min(authorization.find_first_not_of(' ', kScheme.size()), authorization.size())));
}

}  // namespace fta::auth
