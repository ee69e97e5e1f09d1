#include "node/restriction_records.h"

#include <algorithm>
#include <set>

#include "common/file.h"
#include "common/json.h"

namespace fta::node {
namespace {

namespace fs = std::filesystem;

constexpr const char* kDirectoryName = "restrictions";
constexpr const char* kExtension = ".json";

void apply_changes(std::set<std::string>& names, const std::vector<std::string>& added,
                   const std::vector<std::string>& lifted) {
  names.insert(added.begin(), added.end());
  for (const std::string& name : lifted) names.erase(name);
}

}  // namespace

Status store_restriction_record(const fs::path& cluster_directory, const std::string& name,
                                const RestrictionRecord& record) {
  FTA_TRY(create_synced_directories(cluster_directory / kDirectoryName));
  return replace_file(cluster_directory / kDirectoryName / (name + kExtension), format_json(record));
}

std::map<fs::path, Result<RestrictionRecord>> read_restriction_records(const fs::path& cluster_directory) {
  std::map<fs::path, Result<RestrictionRecord>> records;
  if (!fs::exists(cluster_directory / kDirectoryName)) return records;
  for (const fs::path& path : fs::directory_iterator(cluster_directory / kDirectoryName)) {
    if (path.extension() == kExtension) records.emplace(path, read_file(path).and_then(parse_json<RestrictionRecord>));
  }
  return records;
}

Restrictions merge_restriction_records(std::vector<RestrictionRecord> records) {
  std::ranges::sort(records, {}, [](const RestrictionRecord& record) { return record.position.lsn; });
  std::map<std::pair<auth::RevocationKind, std::string>, auth::Revocation> revocations;
  std::set<std::string> paths;
  std::set<std::string> tapes;
  for (const auto& [position, added, lifted] : records) {
    for (const auth::Revocation& revocation : added.revocations) {
      auth::Revocation& newest = revocations[{revocation.kind, revocation.name}];
      if (revocation.version >= newest.version) newest = revocation;
    }
    for (const auth::Revocation& revocation : lifted.revocations) revocations.erase({revocation.kind, revocation.name});
    apply_changes(paths, added.protected_paths, lifted.protected_paths);
    apply_changes(tapes, added.disabled_tapes, lifted.disabled_tapes);
  }
  Restrictions merged{{}, {paths.begin(), paths.end()}, {tapes.begin(), tapes.end()}};
  for (const auto& [key, revocation] : revocations) merged.revocations.push_back(revocation);
  return merged;
}

}  // namespace fta::node
