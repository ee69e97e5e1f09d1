// Detects that a file has changed, without reading it.
#pragma once

#include <string>
#include <vector>

namespace fta {

// How often a running node looks for new certificates and signing keys.
inline constexpr double kCredentialReloadIntervalS = 1;

// Returns a value that changes when one of `paths` is written, replaced, created or removed. Follows symbolic links.
std::string get_file_stamp(const std::vector<std::string>& paths);

}  // namespace fta
