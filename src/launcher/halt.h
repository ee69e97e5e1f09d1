// Ends a halt (R7). See docs/backup.md.
#pragma once

#include <filesystem>

#include "common/result.h"

namespace fta::launcher {

struct ClearHaltOptions {
  bool accepts_older_catalog = false;
  bool is_dry_run = false;
};

// Needs a catalog primary, and this machine's other nodes down. Prints each file that it quarantines; deletes no data.
// Can be repeated after an interruption.
Status clear_halt(const std::filesystem::path& directory, const ClearHaltOptions& options);

}  // namespace fta::launcher
