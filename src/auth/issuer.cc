#include "auth/issuer.h"

#include <spdlog/spdlog.h>

#include "common/clock.h"
#include "common/file.h"
#include "common/path.h"
#include "common/progress.h"
#include "common/strict_json.h"
#include "http/client.h"

namespace fta::auth {
namespace {

constexpr double kUnknownKeyReloadIntervalS = 10;
constexpr double kFailedReloadIntervalS = 10;
constexpr double kMinPeriodicReloadIntervalS = 1;
constexpr double kMaxPeriodicReloadIntervalS = 365 * 86'400;  // Keeps a wait within the range of its clock.
constexpr double kDownloadTotalTimeoutS = 30;
// Requests wait for a reload only during its first seconds.
constexpr double kKnownKeyWaitS = 1;
constexpr double kUnknownKeyWaitS = 10;
constexpr double kServerTimeWaitS = 3;
constexpr size_t kMaxKeySetBytes = 1 << 20;

struct JsonWebKeySet {
  std::optional<std::vector<JsonWebKey>> keys;
  std::optional<double> server_time_s;  // From the response head.
  FTA_FIELDS(JsonWebKeySet, keys)
};

Result<JsonWebKeySet> read_key_set(const IssuerConfig& config, const std::stop_token& stop) {
  if (!config.jwks.starts_with("https://")) return parse_json<JsonWebKeySet>(FTA_TRY(read_file(config.jwks)));
  const http::Client client({.io_timeout_s = kDownloadTotalTimeoutS, .tls_ca_file = config.ca_file});
  std::stop_source cancellation;
  const std::stop_callback forward_stop(stop, [&] { cancellation.request_stop(); });
  const std::jthread timer([&](const std::stop_token& timer_stop) {
    if (sleep_for(kDownloadTotalTimeoutS, timer_stop)) cancellation.request_stop();
  });
  const auto response =
      client.open_download({.url = config.jwks, .stop = cancellation.get_token()}).and_then([](const auto& stream) {
        return stream->read_response(kMaxKeySetBytes);
      });
  if (!response && cancellation.stop_requested()) {
    return make_error(ErrorCode::timeout, "{} sent no complete answer within {} s", config.jwks,
                      kDownloadTotalTimeoutS);
  }
  if (!response) return tl::unexpected(response.error());
  auto key_set = FTA_TRY(http::parse_json_response<JsonWebKeySet>(*response));
  key_set.server_time_s = http::parse_http_date(response->headers.get("Date"));
  return key_set;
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

Result<Issuer::Keys> Issuer::load_keys(const std::stop_token& stop) {
  const JsonWebKeySet key_set = FTA_TRY(read_key_set(config_, stop));
  if (key_set.server_time_s) server_clock_offset_s_ = *key_set.server_time_s - get_monotonic_s();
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

void Issuer::run_reloads(const std::stop_token& stop) {
  const Seconds interval(std::clamp(config_.key_refresh_s, kMinPeriodicReloadIntervalS, kMaxPeriodicReloadIntervalS));
  std::unique_lock lock(mutex_);
  while (!stop.stop_requested()) {
    const double start_s = pending_reload_start_s_.emplace(get_monotonic_s());
    lock.unlock();
    Result<Keys> keys = load_keys(stop);
    std::optional<std::string> error;
    if (!keys)
      spdlog::warn("{}", error.emplace(fmt::format("loading the keys of issuer {} failed: {}", config_.issuer,
                                                   keys.error().message)));
    lock.lock();
    if (keys) {
      keys_ = std::move(*keys);
      keys_expiry_s_ = get_monotonic_s() + config_.key_lifetime_s;
    }
    reload_error_ = std::move(error);
    finished_reload_start_s_ = start_s;
    pending_reload_start_s_.reset();
    state_changed_.notify_all();
    const Seconds delay = keys ? interval : std::min(interval, Seconds(kFailedReloadIntervalS));
    state_changed_.wait_for(lock, stop, delay, [&] { return pending_reload_start_s_.has_value(); });
  }
}

void Issuer::start_reloads() {
  std::unique_lock lock(mutex_);
  wait_for_reload(lock, std::numeric_limits<double>::lowest(), /*timeout_s=*/0);
}

// Returns once a reload that began at `min_start_s` or later has finished, or the pending one has taken `timeout_s`.
void Issuer::wait_for_reload(std::unique_lock<std::mutex>& lock, double min_start_s, double timeout_s) {
  if (!reloader_.joinable()) reloader_ = std::jthread(std::bind_front(&Issuer::run_reloads, this));
  while (finished_reload_start_s_ < min_start_s) {
    if (!pending_reload_start_s_) {
      pending_reload_start_s_ = get_monotonic_s();
      state_changed_.notify_all();
    }
    const double remaining_s = *pending_reload_start_s_ + timeout_s - get_monotonic_s();
    if (remaining_s <= 0) return;
    const ExpectedWait wait;
    state_changed_.wait_for(lock, Seconds(remaining_s));
  }
}

Result<PublicKey> Issuer::find_key(const std::string& key_id) {
  std::unique_lock lock(mutex_);
  const double now_s = get_monotonic_s();
  const bool is_known = keys_.contains(key_id) && now_s < keys_expiry_s_;
  const double min_start_s =
      now_s - (is_known ? config_.key_refresh_s : std::min(config_.key_refresh_s, kUnknownKeyReloadIntervalS));
  wait_for_reload(lock, min_start_s, is_known ? kKnownKeyWaitS : kUnknownKeyWaitS);
  const bool is_current = finished_reload_start_s_ >= min_start_s && !reload_error_;
  const auto found = keys_.find(key_id);
  if (found != keys_.end() && (is_current || now_s < keys_expiry_s_)) return found->second;
  if (!is_current) return make_error(ErrorCode::unavailable, "the keys of issuer {} cannot be loaded", config_.issuer);
  return make_error(ErrorCode::unauthenticated, "issuer {} has no key with the token's kid", config_.issuer);
}

double Issuer::estimate_server_time_s() {
  std::unique_lock lock(mutex_);
  wait_for_reload(lock, std::numeric_limits<double>::lowest(), kServerTimeWaitS);
  return get_monotonic_s() + server_clock_offset_s_;
}

std::optional<std::string> Issuer::get_alarm() const {
  const std::lock_guard lock(mutex_);
  return reload_error_;
}

}  // namespace fta::auth
