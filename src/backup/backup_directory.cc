#include "backup/backup_directory.h"

#include <algorithm>

#include "common/file.h"
#include "common/random.h"

namespace fta::backup {

namespace fs = std::filesystem;

std::vector<fs::path> list_entries(const fs::path& directory, std::string_view prefix, const char* required_name) {
  std::vector<fs::path> paths;
  for (const fs::path& path : fs::directory_iterator(directory)) {
    if (!path.filename().native().starts_with(prefix)) continue;
    if (*required_name == '\0' || fs::exists(path / required_name)) paths.push_back(path);
  }
  std::sort(paths.begin(), paths.end());
  return paths;
}

std::vector<fs::path> list_chains(const fs::path& directory) { return list_entries(directory, "chain-", "wal"); }
std::vector<fs::path> list_bases(const fs::path& chain) { return list_entries(chain, "base-", "backup_manifest"); }

fs::path find_newest_base(const PathList& chains) {
  fs::path newest;
  for (const fs::path& chain : chains) {
    if (const PathList bases = list_bases(chain); !bases.empty()) newest = bases.back();
  }
  return newest;
}

bool is_linked(const fs::path& chain) { return fs::exists(chain / "linked"); }
Status mark_linked(const fs::path& chain) { return replace_file(chain / "linked", ""); }
bool is_restorable(const fs::path& chain) { return is_linked(chain) || !list_bases(chain).empty(); }

Status move_chains(const fs::path& directory, const fs::path& destination) {
  FTA_TRY(create_synced_directories(destination));
  for (const fs::path& chain : list_chains(directory)) FTA_TRY(rename_file(chain, destination / chain.filename()));
  FTA_TRY(sync_directory(destination));
  return sync_directory(directory);
}

Status move_to_trash(const fs::path& path, const fs::path& directory) {
  if (!fs::exists(path)) return {};
  fs::create_directory(directory / "trash");
  return rename_file(path, directory / "trash" / generate_random_id());
}

Status empty_trash(const fs::path& directory) {
  try {
    if (!fs::exists(directory / "trash")) return {};
    for (const fs::path& path : list_entries(directory / "trash", "")) fs::remove_all(path);
    return {};
  } catch (const fs::filesystem_error& error) {
    return make_error(ErrorCode::io_error, "{}", error.what());
  }
}

fs::path get_next_entry(const fs::path& directory, std::string_view prefix, const std::vector<fs::path>& existing) {
  const int index = existing.empty() ? 0 : std::stoi(existing.back().filename().native().substr(prefix.size())) + 1;
  return directory / fmt::format("{}{:08}", prefix, index);
}

}  // namespace fta::backup
