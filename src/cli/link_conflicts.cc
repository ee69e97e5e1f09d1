#include "cli/link_conflicts.h"

#include <mutex>
#include <set>

#include "cli/path_list.h"
#include "cli/transfer.h"
#include "common/parallel.h"

namespace fta::cli {
namespace {

namespace fs = std::filesystem;

// Returns `path` itself if it cannot be resolved; the download then reports the cause.
fs::path resolve_links(const fs::path& path) {
  std::error_code error;
  fs::path resolved_path = fs::weakly_canonical(path, error);
  return error ? path : resolved_path;
}

Result<bool> have_same_content(client::Client& client, const std::string& first_path, const std::string& second_path) {
  const auto first = FTA_TRY(find_entry(client, first_path));
  const auto second = FTA_TRY(find_entry(client, second_path));
  return first && second && first->crc32c && first->size == second->size && first->adler32 == second->adler32 &&
         first->crc32c == second->crc32c;
}

}  // namespace

Result<std::map<std::string, Error>> find_link_conflicts(client::Client& client, const RemoteTree& tree,
                                                         const std::string& root, const fs::path& local_root) {
  const fs::path resolved_root = resolve_links(local_root);
  const std::string prefix = join_path(root, "");
  std::mutex mutex;
  std::map<fs::path, std::set<std::string>> linked_paths_by_target;
  FTA_TRY(run_in_parallel(tree.files.size(), kMetadataThreadCount, [&](size_t index) -> Status {
    const fs::path local_path = resolved_root / tree.files[index].path.substr(prefix.size());
    const fs::path target = resolve_links(local_path);
    if (target == local_path) return {};
    const std::lock_guard lock(mutex);
    linked_paths_by_target[target].insert(tree.files[index].path);
    return {};
  }));

  std::vector<std::pair<std::string, std::string>> aliases;  // A path, and the one that takes precedence over it.
  for (const auto& [target, linked_paths] : linked_paths_by_target) {
    std::string owner_path = prefix + target.lexically_relative(resolved_root).string();
    if (!std::ranges::binary_search(tree.files, owner_path, {}, &RemoteFile::path)) owner_path = *linked_paths.begin();
    for (const std::string& path : linked_paths) {
      if (path != owner_path) aliases.emplace_back(path, owner_path);
    }
  }

  std::map<std::string, Error> conflicts;
  FTA_TRY(run_in_parallel(aliases.size(), kMetadataThreadCount, [&](size_t index) -> Status {
    const auto& [path, owner_path] = aliases[index];
    if (FTA_TRY(have_same_content(client, path, owner_path))) return {};
    const std::lock_guard lock(mutex);
    conflicts[path] = {
        ErrorCode::already_exists,
        fmt::format("a symbolic link maps it to the same local file as {}, which differs; remove the link",
                    owner_path)};
    return {};
  }));
  return conflicts;
}

}  // namespace fta::cli
