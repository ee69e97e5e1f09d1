#include "auth/issuer.h"

#include <spdlog/spdlog.h>

#include "common/clock.h"
#include "common/file.h"
#include "common/path.h"
#include "common/strict_json.h"
#include "http/client.h"

namespace fta::auth {
namespace {

constexpr double kUnknownKeyReloadIntervalS = 10;
constexpr double kDownloadTimeoutS = 3;
constexpr size_t kMaxKeySetBytes = 1 << 20;

struct JsonWebKeySet {
  std::optional<std::vector<JsonWebKey>> keys;
  FTA_FIELDS(JsonWebKeySet, keys)
};

Result<JsonWebKeySet> read_key_set(const IssuerConfig& config) {
  if (!config.jwks.starts_with("https://")) return parse_json<JsonWebKeySet>(FTA_TRY(read_file(config.jwks)));
  const http::Client client({.io_timeout_s = kDownloadTimeoutS, .tls_ca_file = config.ca_file});
  const auto stream = FTA_TRY(client.open_download({.url = config.jwks}));
  return http::parse_json_response<JsonWebKeySet>(FTA_TRY(stream->read_response(kMaxKeySetBytes)));
}

// Accepts what editors and people add to JSON: a byte order mark, comments and trailing commas.
Result<json::value> parse_edited_json(std::string_view text) {
  constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
  if (text.starts_with(kByteOrderMark)) text.remove_prefix(kByteOrderMark.size());
  json::stream_parser parser({}, {.allow_comments = true, .allow_trailing_commas = true});
  json::error_code error;
  const size_t parsed_bytes = parser.write(std::string(text) + "\n", error);
  if (!error) parser.finish(error);
  if (!error) return parser.release();
  return make_error(ErrorCode::invalid_argument, "malformed JSON in line {}: {}",
                    1 + std::ranges::count(text.substr(0, parsed_bytes), '\n'), error.message());
}

Result<std::vector<IssuerConfig>> parse_issuer_configs(std::string_view text) {
  std::vector<IssuerConfig> configs;
  for (const json::value& element : FTA_TRY(parse_edited_json(text).and_then(from_json<std::vector<json::value>>))) {
    IssuerConfig& config = configs.emplace_back(FTA_TRY(from_strict_json<IssuerConfig>(element)));
    if (config.issuer.empty() || !is_printable_text(config.issuer) || config.issuer.find('#') != std::string::npos ||
        config.audiences.empty() || config.jwks.empty() || config.jwks.starts_with("http://")) {
      return make_error(ErrorCode::invalid_argument,
                        "issuer '{}' needs `issuer` (without '#'), `audiences` and `jwks` (an https URL or a file)",
                        config.issuer);
    }
    config.base_directory = FTA_TRY(normalize_path(config.base_directory));
  }
  return configs;
}

}  // namespace

Result<std::vector<IssuerConfig>> load_issuer_configs(const std::string& path) {
  return read_file(path).and_then(parse_issuer_configs).map_error([&](const Error& error) {
    return Error{ErrorCode::invalid_argument, fmt::format("token_issuers_file {}: {}", path, error.message)};
  });
}

Result<Issuer::Keys> Issuer::load_keys() const {
  const JsonWebKeySet key_set = FTA_TRY(read_key_set(config_));
  // An empty array withdraws every key. A document without the array, such as an error object, is not a key set.
  if (!key_set.keys) return make_error(ErrorCode::invalid_argument, "{} has no member `keys`", config_.jwks);
  Keys keys;
  for (const JsonWebKey& web_key : *key_set.keys) {
    if (auto key = convert_json_web_key(web_key)) {
      keys.emplace(web_key.kid, std::move(*key));
    } else {
      spdlog::info("skipped a key of issuer {}: {}", config_.issuer, key.error().message);
    }
  }
  return keys;
}

Result<PublicKey> Issuer::find_key(const std::string& key_id) {
  std::unique_lock lock(mutex_);
  const auto is_reload_due = [&] {
    const double interval_s =
        keys_.contains(key_id) ? config_.key_refresh_s : std::min(config_.key_refresh_s, kUnknownKeyReloadIntervalS);
    return !reload_time_s_ || get_monotonic_s() - *reload_time_s_ >= interval_s;
  };
  if (is_reload_due()) {
    // mutex_ is not held during the download, so that an unknown key does not delay tokens with known keys.
    lock.unlock();
    const std::lock_guard reload_lock(reload_mutex_);
    lock.lock();
    if (is_reload_due()) {
      lock.unlock();
      Result<Keys> keys = load_keys();
      if (!keys) spdlog::warn("loading the keys of issuer {} failed: {}", config_.issuer, keys.error().message);
      lock.lock();
      reload_time_s_ = get_monotonic_s();
      has_reload_failed_ = !keys;
      if (keys) {
        keys_ = std::move(*keys);
        keys_expiry_s_ = *reload_time_s_ + config_.key_lifetime_s;
      } else if (*reload_time_s_ >= keys_expiry_s_) {
        keys_.clear();
      }
    }
  }
  if (const auto found = keys_.find(key_id); found != keys_.end()) return found->second;
  if (has_reload_failed_) {
    return make_error(ErrorCode::unavailable, "the keys of issuer {} cannot be loaded", config_.issuer);
  }
  return make_error(ErrorCode::unauthenticated, "issuer {} has no key with the token's kid", config_.issuer);
}

}  // namespace fta::auth
