// Makes a library's tapes and an older catalog agree. See docs/backup.md.
#pragma once

#include "launcher/quarantine.h"

namespace fta::launcher {

// Quarantines each tape in `library` that has data that the catalog does not record. The catalog learns which of its
// copies the tapes have lost since, and which copies of its files they have gained. No node may run.
Status accept_library(const ClusterConfig& config, const LibraryConfig& library, catalog::Connection& connection,
                      const Quarantine& quarantine);

}  // namespace fta::launcher
