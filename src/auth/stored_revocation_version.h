// A machine's record of the newest revocation that its nodes have loaded. It orders a new token after that revocation
// while the catalog does not answer.
#pragma once

#include <filesystem>
#include <optional>

#include "common/result.h"

namespace fta::auth {

Status store_revocation_version(const std::filesystem::path& cluster_directory, const std::string& node_name,
                                int64_t version);

// Returns the highest version of any node. Skips unreadable files, because a lower version spares no token.
std::optional<int64_t> read_revocation_version(const std::filesystem::path& cluster_directory);

}  // namespace fta::auth
