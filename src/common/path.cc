#include "common/path.h"

#include <algorithm>
#include <boost/locale/utf.hpp>

namespace fta {

bool is_printable_text(std::string_view text) {
  namespace utf = boost::locale::utf;
  for (const char* cursor = text.begin(); cursor != text.end();) {
    const utf::code_point code_point = utf::utf_traits<char>::decode(cursor, text.end());
    // XML cannot represent U+FFFE and U+FFFF.
    if (!utf::is_valid_codepoint(code_point) || code_point < 0x20 || code_point == 0x7f || (code_point | 1) == 0xffff) {
      return false;
    }
  }
  return true;
}

bool has_c1_control(std::string_view text) {
  const auto is_c1_control = [](char lead, char next) { return lead == '\xc2' && static_cast<uint8_t>(next) < 0xa0; };
  return std::ranges::adjacent_find(text, is_c1_control) != text.end();
}

Result<std::string> normalize_path(std::string_view path) {
  const auto code = ErrorCode::invalid_argument;
  if (path.size() > kMaxPathBytes)
    return make_error(code, "path has {} bytes; the limit is {}", path.size(), kMaxPathBytes);
  if (!is_printable_text(path)) return make_error(code, "path is not valid UTF-8 or contains a control character");
  if (!path.starts_with('/')) return make_error(code, "path \"{}\" does not start with /", path);
  std::string normalized;
  size_t depth = 0;
  for (size_t start = 1, end = 0; start < path.size(); start = end + 1) {
    end = std::min(path.find('/', start), path.size());
    const std::string_view name = path.substr(start, end - start);
    if (name.empty()) continue;
    if (name == "." || name == "..") return make_error(code, "path \"{}\" contains the component \"{}\"", path, name);
    if (name.size() > kMaxNameBytes) {
      return make_error(code, "path component has {} bytes; the limit is {}", name.size(), kMaxNameBytes);
    }
    if (++depth > kMaxPathDepth) return make_error(code, "path has more than {} components", kMaxPathDepth);
    normalized.append("/").append(name);
  }
  return normalized.empty() ? "/" : normalized;
}

bool is_within_directory(std::string_view path, std::string_view directory) {
  if (directory == "/") return true;
  return path.starts_with(directory) && (path.size() == directory.size() || path[directory.size()] == '/');
}

}  // namespace fta
