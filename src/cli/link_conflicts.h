// Symbolic links in the destination of `fta get -r` can map several files of the archive to one local file.
#pragma once

#include <filesystem>

#include "cli/walk.h"

namespace fta::cli {

// Returns an error, by path, for each file of `tree` whose download would overwrite another one with different content.
// The file whose local path has no link takes precedence, or else the first. `local_root` exists, and mirrors `root`.
Result<std::map<std::string, Error>> find_link_conflicts(client::Client& client, const RemoteTree& tree,
                                                         const std::string& root,
                                                         const std::filesystem::path& local_root);

}  // namespace fta::cli
