// Compares a library's directory with the catalog, without drives, while mounts go on.
#pragma once

#include "common/audit.h"
#include "node/context.h"
#include "tape/tape_check.h"

namespace fta::tape {

// Such a cartridge says nothing about the catalog's age, so it is isolated, and halts no node.
bool is_foreign_cartridge(const node::NodeContext& context, const TapeFinding& finding);

// For a cartridge of this cluster. Halts the cluster (R7), unless damage to the records of this one tape explains
// `conflict` (R10). The caller must then treat the tape as disputed.
Status resolve_catalog_conflict(node::NodeContext& context, TapeId tape_id, const TapeFinding& conflict);

// Reports missing, short and foreign tapes to the catalog (R8), and resolves the conflict of each cartridge that is
// ahead of it.
Status scan_library(node::NodeContext& context, const LibraryConfig& library);

// Changes nothing. Covers the whole library, so any one of its servers can be asked. Fails with `cancelled` after
// `stop`.
Result<AuditReport> audit_library(node::NodeContext& context, const LibraryConfig& library, bool is_deep,
                                  const std::stop_token& stop);

}  // namespace fta::tape
