// Conversion between canonical paths and their spellings in URLs and JSON bodies.
#pragma once

#include <string>
#include <string_view>

#include "common/result.h"

namespace fta::gateway {

// Returns the canonical path for a path in a JSON body. gfal2 sends paths percent-encoded and other clients do not, so
// `text` is decoded once, unless it has an invalid escape or its decoded form is not printable UTF-8.
Result<std::string> parse_json_path(std::string_view text);

// Returns the canonical path of a URL or of an absolute, percent-encoded path.
Result<std::string> parse_url_path(std::string_view url);

// Returns permission_denied if canonical `path` lies under a prefix that the API itself uses.
Status check_not_reserved(std::string_view path);

// Returns invalid_argument if canonical `path` is valid only for an entry that exists already.
Status check_new_path(std::string_view path);

// The catalog cannot store NUL, and takes an empty spelling for the canonical one, so such text is stored as JSON.
std::string encode_spelling(const std::string& text);
std::string decode_spelling(const std::string& spelling);

}  // namespace fta::gateway
