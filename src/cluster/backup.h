// The catalog's backup: base backups and continuously received WAL. See docs/backup.md.
#pragma once

#include "common/config.h"

namespace fta::cluster {

// Runs in the foreground, and returns only on failure.
Status run_backup_node(const std::filesystem::path& config_path, const std::string& name);

// Gives the empty, stopped member `name` the newest base backup and all WAL from `backup_directory`.
Status restore_catalog(const std::filesystem::path& directory, const std::string& name,
                       const std::filesystem::path& backup_directory);

}  // namespace fta::cluster
