#include "gateway/paths.h"

#include "common/json.h"
#include "common/path.h"
#include "http/message.h"

namespace fta::gateway {

Result<std::string> parse_json_path(std::string_view text) {
  const auto decoded = http::decode_percent(text);
  return normalize_path(decoded && is_printable_text(*decoded) ? *decoded : text);
}

Result<std::string> parse_url_path(std::string_view url) {
  // Clients leave characters such as [ and " unescaped, which a strict URL parser rejects.
  url = url.substr(0, url.find('?'));
  if (const size_t scheme_end = url.find("://"); !url.starts_with('/') && scheme_end != std::string_view::npos) {
    url.remove_prefix(std::min(url.find('/', scheme_end + 3), url.size()));
  }
  return normalize_path(FTA_TRY(http::decode_percent(url)));
}

Status check_not_reserved(std::string_view path) {
  for (const char* prefix : {"/api", "/.well-known", "/metrics", "/healthz", "/ui"}) {
    if (is_within_directory(path, prefix)) {
      return make_error(ErrorCode::permission_denied, "the path prefix {} is reserved", prefix);
    }
  }
  return {};
}

Status check_new_path(std::string_view path) {
  if (!has_c1_control(path)) return {};
  return make_error(ErrorCode::invalid_argument, "path {:?} contains a control character", path);
}

constexpr char kEncodedSpellingPrefix = '\x01';

std::string encode_spelling(const std::string& text) {
  return !text.empty() && is_printable_text(text) ? text : kEncodedSpellingPrefix + format_json(text);
}

std::string decode_spelling(const std::string& spelling) {
  if (!spelling.starts_with(kEncodedSpellingPrefix)) return spelling;
  return parse_json<std::string>(spelling.substr(1)).value_or(spelling);
}

}  // namespace fta::gateway
