// The catalog's backup: base backups and continuously received WAL. See docs/backup.md.
#pragma once

#include "common/config.h"

namespace fta::backup {

// Runs in the foreground, and returns only on failure.
Status run_backup_node(const std::filesystem::path& config_path, const std::string& name);

}  // namespace fta::backup
