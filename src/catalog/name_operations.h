// The preview of a delete, and the repair of damaged names.
#pragma once

#include <string>
#include <vector>

#include "catalog/namespace_operations.h"

namespace fta::catalog {

// Returns the entry that a recursive DeleteEntry would delete now, or the error that it would return.
struct CheckDelete {
  FTA_OPERATION(check_delete, batched, Entry)
  std::string path;
  FTA_FIELDS(CheckDelete, path)
};

struct RepairedName {
  int64_t entry_id = 0;
  std::string path;
  FTA_FIELDS(RepairedName, entry_id, path)
};

// Gives each entry whose records disagree (R10) one name: the one that its records imply, or else one in /lost+found.
// It destroys no file. It rebuilds the indexes of the names, and every request for a name waits meanwhile.
struct RepairNames {
  FTA_OPERATION(repair_names, bulk, std::vector<RepairedName>)
  RequestIdentity identity;
  FTA_FIELDS(RepairNames, identity)
};

}  // namespace fta::catalog
