// Paths in the archive's namespace.
#pragma once

#include <string>
#include <string_view>

#include "common/result.h"

namespace fta {

inline constexpr size_t kMaxPathBytes = 4096;
inline constexpr size_t kMaxNameBytes = 255;
inline constexpr size_t kMaxPathDepth = 64;

// Returns the canonical form of a decoded absolute path: single slashes, and no trailing slash except for "/". Returns
// invalid_argument for invalid UTF-8, a control character, a "." or ".." component, or a path beyond the limits.
Result<std::string> normalize_path(std::string_view path);

// True if canonical `path` is canonical `directory` or lies below it.
bool is_within_directory(std::string_view path, std::string_view directory);

// True if `text` is valid UTF-8 without control characters, and so is safe in the catalog, XML, headers and logs.
bool is_printable_text(std::string_view text);

// True if valid UTF-8 `text` has one of U+0080 to U+009F. is_printable_text accepts these, because stored names have
// them.
bool has_c1_control(std::string_view text);

}  // namespace fta
