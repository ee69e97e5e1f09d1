// Builds a PostgreSQL data directory from backups.
#pragma once

#include "backup/backup_directory.h"

namespace fta::backup {

// Creates `destination` from the newest base backup in `sources`, and adds the WAL of them all. A source is a backup
// node's data directory, or one chain. Returns the base backup that it has used. The caller syncs `destination`.
Result<std::filesystem::path> assemble_data_directory(const PathList& sources, const std::filesystem::path& destination,
                                                      const std::filesystem::path& postgresql_bin_directory);

}  // namespace fta::backup
