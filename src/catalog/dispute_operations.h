// Protects the data about which the catalog's members disagree (R10).
#pragma once

#include <string>
#include <vector>

#include "catalog/operation.h"

namespace fta::catalog {

// Replaces the disputes of `source`; empty lists clear them. While any source disputes a file, it is not purged and
// none of its replicas is evicted or unlinked. A tape that is disputed, or holds a disputed file, is read but not
// written, erased, repacked or reclaimed. The ids need no rows. Status has an alarm for each source. Errors:
// invalid_argument.
struct SetDisputes {
  FTA_OPERATION(set_disputes, bulk, Empty)
  std::string source;  // The name of the member that reports them.
  std::vector<int64_t> file_ids;
  std::vector<int64_t> tape_ids;
  FTA_FIELDS(SetDisputes, source, file_ids, tape_ids)
};

}  // namespace fta::catalog
