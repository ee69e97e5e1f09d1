// Compares a library's directory with the catalog, without drives, while mounts go on.
#pragma once

#include "common/audit.h"
#include "node/context.h"

namespace fta::tape {

// Reports missing and short tapes to the catalog (R8), and halts the cluster if a cartridge is ahead of it (R7).
Status scan_library(node::NodeContext& context, const LibraryConfig& library);

// Changes nothing. Covers the whole library, so any one of its servers can be asked. Fails with `cancelled` after
// `stop`.
Result<AuditReport> audit_library(node::NodeContext& context, const LibraryConfig& library, bool is_deep,
                                  const std::stop_token& stop);

}  // namespace fta::tape
