// Output for people: units, times and tables.
#pragma once

#include <string>
#include <vector>

#include "common/json.h"

namespace fta::cli {

// Decimal units, as tapes and disks are sold: "999 B", "1.50 kB", "20.0 GB".
std::string format_bytes(double byte_count);

// "0.4 s", "12 min", "3.5 h", "90 d".
std::string format_duration(double duration_s);

// Local time, to the second.
std::string format_time(double unix_time_s);

// "1 file", "2 files".
std::string format_count(int64_t count, std::string_view noun);

// Formats `value` in the unit that the suffix of `key` names (_bytes, _at_s, _s). Null and "" become "-".
std::string format_field(std::string_view key, const json::value& value);

// Aligned columns under a heading, from an array of objects that have the same keys. Empty for an empty array.
std::string format_table(const json::array& rows);

// Replaces control characters, so that text from a file system or a server cannot command the terminal.
std::string escape_for_terminal(std::string_view text);
std::string escape_lines_for_terminal(std::string_view text);  // Keeps the line breaks.

}  // namespace fta::cli
