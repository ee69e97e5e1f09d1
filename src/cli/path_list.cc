#include "cli/path_list.h"

#include <unistd.h>

#include <algorithm>
#include <cstdio>
#include <memory>
#include <regex>

#include "cli/session.h"
#include "cli/walk.h"
#include "common/parallel.h"
#include "common/path.h"
#include "common/standard_streams.h"

namespace fta::cli {
namespace {

// Removes what editors and spreadsheets append to a line: spaces, no-break spaces and the delimiters of empty columns.
std::string_view trim_padding(std::string_view path) {
  for (const std::string_view padding : {" ", "\u00A0", ",", ";"}) {
    if (path.ends_with(padding)) return trim_padding(path.substr(0, path.size() - padding.size()));
  }
  return path;
}

Result<bool> has_entry(client::Client& client, std::string_view path) {
  const auto entry = client.get_entry(std::string(path));
  if (entry || !entry.error().is_retryable()) return entry.has_value();
  return tl::unexpected(entry.error());
}

Status check_padded_paths(client::Client& client, const std::vector<std::string>& paths, std::string_view list_name,
                          const BadLineHandler& on_bad_line) {
  return run_in_parallel(paths.size(), kMetadataThreadCount, [&](size_t index) -> Status {
    const std::string& path = paths[index];
    const std::string_view trimmed = trim_padding(path);
    if (trimmed == path || FTA_TRY(has_entry(client, path)) || !FTA_TRY(has_entry(client, trimmed))) return {};
    return on_bad_line(
        {ErrorCode::invalid_argument,
         fmt::format(
             R"({}: "{}" does not exist, but "{}" does; if that is meant, remove the trailing "{}" from the lines)",
             list_name, path, trimmed, path.substr(trimmed.size()))});
  });
}

// Reads a stream, because the list can be a pipe. A name of an inherited descriptor is not opened, which would return
// to the start of a regular file.
Result<std::string> read_list_text(const std::string& list_file) {
  const std::string name = list_file == "-" || list_file == "/dev/stdin" ? "/dev/fd/0" : list_file;
  std::smatch match;
  const bool is_inherited = std::regex_match(name, match, std::regex("/(?:dev|proc/self)/fd/([0-9]{1,9})"));
  const std::unique_ptr<FILE, int (*)(FILE*)> stream(
      is_inherited ? ::fdopen(::dup(std::stoi(match[1])), "r") : std::fopen(name.c_str(), "re"), &std::fclose);
  if (!stream) return make_system_error("read", list_file);
  std::string text;
  for (std::array<char, 1 << 16> block; std::feof(stream.get()) == 0;) {
    text.append(block.data(), std::fread(block.data(), 1, block.size(), stream.get()));
    if (std::ferror(stream.get()) != 0) return make_system_error("read", list_file);
  }
  return text;
}

}  // namespace

Result<std::vector<std::string>> parse_path_list(std::string_view text, std::string_view list_name,
                                                 const BadLineHandler& on_bad_line) {
  constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
  std::vector<std::string> paths;
  for (int64_t line_number = 1; !text.empty(); ++line_number) {
    std::string_view line = text.substr(0, text.find_first_of("\r\n"));
    text.remove_prefix(line.size());
    text.remove_prefix(text.starts_with("\r\n") ? 2 : std::min<size_t>(text.size(), 1));
    if (line.starts_with(kByteOrderMark)) line.remove_prefix(kByteOrderMark.size());
    line.remove_prefix(std::min(line.find_first_not_of(" \t"), line.size()));
    if (line.empty() || line.starts_with('#')) continue;
    if (auto path = normalize_path(line)) {
      paths.push_back(std::move(*path));
    } else {
      FTA_TRY(on_bad_line({ErrorCode::invalid_argument,
                           fmt::format("{}, line {}: {}; expected one absolute path on each line, in UTF-8", list_name,
                                       line_number, path.error().message)}));
    }
  }
  return paths;
}

Result<std::vector<std::string>> read_path_list(client::Client& client, const std::string& list_file,
                                                const BadLineHandler& on_bad_line) {
  if (list_file.empty()) return {};
  const std::string text = FTA_TRY(mark_as_local(read_list_text(list_file)));
  auto paths = FTA_TRY(parse_path_list(text, list_file, on_bad_line));
  if (paths.empty()) print_diagnostic(fmt::format("fta: the list {} contains no path\n", list_file));
  sort_and_deduplicate(paths);
  FTA_TRY(check_padded_paths(client, paths, list_file, on_bad_line));
  return paths;
}

void sort_and_deduplicate(std::vector<std::string>& paths) {
  std::sort(paths.begin(), paths.end());
  paths.erase(std::unique(paths.begin(), paths.end()), paths.end());
}

std::string join_path(std::string_view directory, std::string_view name) {
  return fmt::format("{}/{}", directory == "/" ? "" : directory, name);
}

}  // namespace fta::cli
