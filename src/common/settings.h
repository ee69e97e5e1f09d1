// Reads and validates Settings. A key that is listed in a group's FTA_FIELDS needs no code here.
#pragma once

#include <map>

#include "common/config.h"
#include "common/json.h"

namespace fta {

// Returns a string in lower case without surrounding white space, and any other value as it is.
json::value normalize_keyword(const json::value& value);

// Parses a number with an optional unit that suits the suffix of `key`: "2PB" for _bytes, "400MB/s" for _bytes_per_s,
// "90d" for _s. The unit can have any case.
Result<double> parse_quantity(std::string_view key, std::string_view text);

// `value` has the key's type, or is a string in the syntax of `--set`.
Status assign_setting(Settings& settings, std::string_view key, const json::value& value);

// `assignment` is KEY=VALUE. The elements of a list are separated by commas.
Status apply_assignment(Settings& settings, std::string_view assignment);

// Checks the ranges and the relations between keys that do not concern the topology.
Status validate_settings(const Settings& settings);

std::map<std::string, json::value> list_settings(const Settings& settings);

}  // namespace fta
