// Archive paths from the command line and from list files.
#pragma once

#include <string>
#include <vector>

#include "client/client.h"

namespace fta::cli {

struct PathSelection {
  std::vector<std::string> paths;  // Canonical.
  std::string list_file;           // "-" is standard input.
};

// Receives the error of each bad line, and returns it to refuse the whole list. Called from several threads.
using BadLineHandler = std::function<Status(const Error&)>;

// For `rm`: a bad line suggests the wrong list, and nothing undoes a delete.
inline Status refuse_list(const Error& error) { return tl::unexpected(error); }

// One path on each line, in UTF-8. Accepts any line ending, a byte order mark, blank lines, indentation and lines that
// start with "#". Trailing spaces belong to the name. Returns the canonical paths.
Result<std::vector<std::string>> parse_path_list(std::string_view text, std::string_view list_name,
                                                 const BadLineHandler& on_bad_line = refuse_list);

// Returns the paths in `list_file`, sorted and unique; none if it is "". A line that ends in a space or a
// spreadsheet's delimiter is bad if the archive has its path only without these: either file could be meant.
Result<std::vector<std::string>> read_path_list(client::Client& client, const std::string& list_file,
                                                const BadLineHandler& on_bad_line = refuse_list);

void sort_and_deduplicate(std::vector<std::string>& paths);

std::string join_path(std::string_view directory, std::string_view name);

}  // namespace fta::cli
