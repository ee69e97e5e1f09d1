#include "backup/backup_directory.h"

#include <algorithm>

#include "common/result.h"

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

std::vector<fs::path> list_segments(const fs::path& base) {
  std::vector<fs::path> paths = list_entries(base / "pg_wal", "0");
  std::erase_if(paths, [](const fs::path& path) { return path.has_extension(); });
  FTA_CHECK(!paths.empty());
  return paths;
}

fs::path prepare_next_entry(const fs::path& directory, std::string_view prefix, const std::vector<fs::path>& existing) {
  const int index = existing.empty() ? 0 : std::stoi(existing.back().filename().native().substr(prefix.size())) + 1;
  fs::path path = directory / fmt::format("{}{:08}", prefix, index);
  fs::remove_all(path);
  return path;
}

}  // namespace fta::backup
