// Builds a PostgreSQL data directory from backups.
#pragma once

#include "backup/backup_directory.h"

namespace fta::backup {

// Creates `destination` from the newest intact base backup in `sources`, and the intact WAL of them all. A source is a
// backup node's data directory, or one chain. Fails if the sources have confirmed different histories, or if the WAL
// has a gap and any source is not a chain. Returns the base backup that it has used. The caller syncs `destination`.
Result<std::filesystem::path> assemble_data_directory(const PathList& sources, const std::filesystem::path& destination,
                                                      const std::filesystem::path& postgresql_bin_directory);

}  // namespace fta::backup
