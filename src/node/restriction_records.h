// A machine's records of the revocations, directory protections and disabled tapes that its nodes have seen. They
// outlast the catalog, so that accepting an older one lifts none of these restrictions. See docs/backup.md.
#pragma once

#include <filesystem>
#include <map>
#include <vector>

#include "auth/revocation.h"
#include "catalog/position.h"
#include "common/result.h"

namespace fta::node {

struct Restrictions {
  std::vector<auth::Revocation> revocations;
  std::vector<std::string> protected_paths;
  std::vector<std::string> disabled_tapes;
  FTA_FIELDS(Restrictions, revocations, protected_paths, disabled_tapes)
};

struct RestrictionRecord {
  catalog::CatalogPosition position;  // A catalog that contains it has these changes.
  Restrictions added;
  Restrictions lifted;  // Of a revocation, only the kind and the name are set.
  FTA_FIELDS(RestrictionRecord, position, added, lifted)
};

// Replaces any record with the same `name`.
Status store_restriction_record(const std::filesystem::path& cluster_directory, const std::string& name,
                                const RestrictionRecord& record);

// Returns each record by its path, or the error for one that is unreadable.
std::map<std::filesystem::path, Result<RestrictionRecord>> read_restriction_records(
    const std::filesystem::path& cluster_directory);

// Returns what `records` add and do not lift at a later position.
Restrictions merge_restriction_records(std::vector<RestrictionRecord> records);

}  // namespace fta::node
