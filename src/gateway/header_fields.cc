#include "gateway/header_fields.h"

#include <algorithm>
#include <boost/algorithm/string.hpp>
#include <charconv>
#include <limits>

#include "common/base64.h"
#include "common/json.h"
#include "common/path.h"
#include "http/message.h"

namespace fta::gateway {
namespace {

// Parses digits only. A value beyond int64_t saturates.
std::optional<int64_t> parse_position(std::string_view text) {
  if (text.empty() || text.find_first_not_of("0123456789") != std::string_view::npos) return std::nullopt;
  int64_t position = std::numeric_limits<int64_t>::max();
  std::from_chars(text.begin(), text.end(), position);
  return position;
}

// Returns nullopt if `element` is malformed, and a length <= 0 if it is unsatisfiable.
std::optional<ByteRange> parse_byte_range(std::string_view element, int64_t file_size) {
  const size_t dash = element.find('-');
  if (dash == std::string_view::npos) return std::nullopt;
  const auto first = parse_position(element.substr(0, dash));
  const auto last = parse_position(element.substr(dash + 1));
  if (dash == 0 && last) return ByteRange{file_size - std::min(*last, file_size), std::min(*last, file_size)};
  if (first && dash + 1 == element.size()) return ByteRange{*first, file_size - *first};
  if (!first || !last || *last < *first) return std::nullopt;
  return ByteRange{*first, std::min(*last, file_size - 1) + 1 - *first};
}

// Adds up components such as 12H. Each of `designators` can occur once, in that order.
std::optional<double> sum_duration_components(std::string_view text, std::string_view designators,
                                              std::initializer_list<double> unit_lengths_s) {
  double total_s = 0;
  for (size_t unit_index = 0; !text.empty(); ++unit_index) {
    double count = 0;
    const auto [end, error] = std::from_chars(text.begin(), text.end(), count, std::chars_format::fixed);
    if (text[0] < '0' || text[0] > '9' || error != std::errc() || end == text.end()) return std::nullopt;
    unit_index = designators.find(*end, unit_index);
    if (unit_index == std::string_view::npos) return std::nullopt;
    total_s += count * std::data(unit_lengths_s)[unit_index];
    text = std::string_view(end + 1, text.end());
  }
  return total_s;
}

}  // namespace

Result<std::optional<std::vector<ByteRange>>> parse_byte_ranges(std::string_view field, int64_t file_size) {
  constexpr std::string_view kUnit = "bytes=";
  if (!boost::istarts_with(field, kUnit)) return std::nullopt;
  const std::vector<std::string> elements = http::split_list(field.substr(kUnit.size()));
  if (elements.empty()) return std::nullopt;
  if (elements.size() > kMaxRangeCount) {
    return make_error(ErrorCode::invalid_argument, "Range has {} ranges; the limit is {}", elements.size(),
                      kMaxRangeCount);
  }
  std::vector<ByteRange> ranges;
  for (const std::string& element : elements) {
    const auto range = parse_byte_range(element, file_size);
    if (!range) return std::nullopt;
    if (range->length > 0) ranges.push_back(*range);
  }
  return ranges;
}

bool matches_etag(std::string_view field, std::string_view etag, bool accepts_weak) {
  return std::ranges::any_of(http::split_list(field), [&](std::string_view element) {
    if (accepts_weak && element.starts_with("W/")) element.remove_prefix(2);
    return element == "*" || element == etag;
  });
}

Result<double> parse_duration_s(std::string_view text) {
  constexpr double kDayS = 86'400;
  if (text.size() > 1 && text.starts_with('P') && !text.ends_with('T')) {
    const size_t separator = std::min(text.find('T'), text.size());
    const auto date_s =
        sum_duration_components(text.substr(1, separator - 1), "YMWD", {365 * kDayS, 30 * kDayS, 7 * kDayS, kDayS});
    const auto time_s =
        sum_duration_components(text.substr(std::min(separator + 1, text.size())), "HMS", {3600, 60, 1});
    if (date_s && time_s) return *date_s + *time_s;
  }
  return make_error(ErrorCode::invalid_argument, "{} is not an ISO 8601 duration such as PT12H",
                    format_json(std::string(text.substr(0, 64))));
}

std::string parse_collocation_hint(std::string_view field) {
  constexpr size_t kMaxHintBytes = 1024;
  const auto metadata = decode_base64(field).and_then(parse_json<json::value>);
  if (!metadata) return {};
  std::vector<json::value> levels;
  for (const char* level : {"0", "1", "2", "3"}) {
    json::error_code error;
    const json::value* hint = metadata->find_pointer(fmt::format("/collocation_hints/{}", level), error);
    if (hint != nullptr && !hint->is_null()) levels.push_back(*hint);
  }
  std::string key = format_json(levels);
  return levels.empty() || key.size() > kMaxHintBytes || !is_printable_text(key) ? "" : key;
}

}  // namespace fta::gateway
