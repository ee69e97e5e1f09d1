#include "cli/format.h"

#include <fmt/chrono.h>

#include <algorithm>
#include <boost/algorithm/string.hpp>

#include "common/path.h"

namespace fta::cli {
namespace {

std::string format_heading(std::string_view key) {
  for (const std::string_view suffix : {"_bytes", "_s"}) {
    if (key.ends_with(suffix)) key.remove_suffix(suffix.size());
  }
  return boost::to_upper_copy(std::string(key));
}

}  // namespace

std::string format_bytes(double byte_count) {
  if (byte_count < 1000) return fmt::format("{:.0f} B", byte_count);
  std::string_view prefixes = "kMGTPE";
  for (byte_count /= 1000; byte_count >= 999.5 && prefixes.size() > 1; byte_count /= 1000) prefixes.remove_prefix(1);
  const int precision = byte_count < 9.995 ? 2 : byte_count < 99.95 ? 1 : 0;
  return fmt::format("{:.{}f} {}B", byte_count, precision, prefixes.front());
}

std::string format_duration(double duration_s) {
  using Unit = std::pair<double, const char*>;
  const auto [unit_s, name] = duration_s >= 2 * 86'400 ? Unit{86'400, "d"}
                              : duration_s >= 2 * 3600 ? Unit{3600, "h"}
                              : duration_s >= 2 * 60   ? Unit{60, "min"}
                                                       : Unit{1, "s"};
  return fmt::format("{:.{}f} {}", duration_s / unit_s, duration_s < 10 * unit_s ? 1 : 0, name);
}

std::string format_time(double unix_time_s) {
  return fmt::format("{:%Y-%m-%d %H:%M:%S}", fmt::localtime(static_cast<time_t>(unix_time_s)));
}

std::string format_count(int64_t count, std::string_view noun) {
  if (count == 1) return fmt::format("1 {}", noun);
  if (noun.ends_with('y')) return fmt::format("{} {}ies", count, noun.substr(0, noun.size() - 1));
  return fmt::format("{} {}s", count, noun);
}

std::string format_field(std::string_view key, const json::value& value) {
  if (value.is_null() || value == "") return "-";
  if (value.is_string()) return escape_for_terminal(value.get_string());
  if (value.is_bool()) return value.get_bool() ? "yes" : "no";
  if (value.is_array()) {
    std::vector<std::string> elements;
    for (const json::value& element : value.get_array()) elements.push_back(format_field(key, element));
    return boost::join(elements, ", ");
  }
  if (value.is_number()) {
    if (key == "size" || key.ends_with("_bytes")) return format_bytes(value.to_number<double>());
    if (key.ends_with("_at_s")) return format_time(value.to_number<double>());
    if (key.ends_with("_s")) return format_duration(value.to_number<double>());
  }
  return json::serialize(value);
}

std::string format_table(const json::array& rows) {
  if (rows.empty()) return "";
  std::vector<std::vector<std::string>> lines(1);
  for (const auto& field : rows.front().as_object()) lines.front().push_back(format_heading(field.key()));
  for (const json::value& row : rows) {
    lines.emplace_back();
    for (const auto& field : row.as_object()) lines.back().push_back(format_field(field.key(), field.value()));
  }
  std::vector<size_t> widths(lines.front().size());
  for (const auto& cells : lines) {
    for (size_t index = 0; index < widths.size(); ++index) {
      widths[index] = std::max(widths[index], cells.at(index).size());
    }
  }
  std::string table;
  for (const auto& cells : lines) {
    for (size_t index = 0; index + 1 < cells.size(); ++index) {
      table += fmt::format("{:<{}}  ", cells[index], widths[index]);
    }
    table += cells.back() + '\n';
  }
  return table;
}

std::string escape_for_terminal(std::string_view text) {
  // The archive's paths can contain the C1 controls, U+0080 to U+009F, which terminals obey too.
  const bool is_safe = is_printable_text(text) && !has_c1_control(text);
  return is_safe ? std::string(text) : fmt::format("{:?}", text);
}

std::string escape_lines_for_terminal(std::string_view text) {
  std::vector<std::string> lines;
  boost::split(lines, text, [](char character) { return character == '\n'; });
  for (std::string& line : lines) line = escape_for_terminal(line);
  return boost::join(lines, "\n");
}

}  // namespace fta::cli
