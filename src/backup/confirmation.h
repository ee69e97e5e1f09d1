// The primary's records in the WAL of which commits it is about to acknowledge. They tell the WAL that a failover may
// drop from the WAL that only an older catalog lacks.
#pragma once

#include "backup/backup_directory.h"
#include "backup/base_range.h"
#include "catalog/position.h"

namespace fta::backup {

struct Confirmation {
  catalog::CatalogPosition position;
  SegmentFile file;  // That holds the record.
};

// Returns the last confirmation in the restorable ones of `chains`, which are one node's, from the oldest.
std::optional<Confirmation> find_last_confirmation(const PathList& chains);

}  // namespace fta::backup
