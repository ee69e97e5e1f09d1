#include "catalog/address_cache.h"

#include "common/file.h"
#include "common/json.h"

namespace fta::catalog {
namespace {

namespace fs = std::filesystem;

// The dot keeps it from being the default directory of a node.
constexpr const char* kDirectoryName = ".catalog-addresses";

fs::path cache_directory;

}  // namespace

void enable_address_cache(const fs::path& config_path) {
  cache_directory = fs::absolute(config_path).parent_path() / kDirectoryName;
}

std::vector<ServerAddress> read_cached_addresses() {
  std::vector<ServerAddress> addresses;
  std::error_code error;
  for (fs::directory_iterator entry(cache_directory, error), end; entry != end; entry.increment(error)) {
    if (entry->path().extension() != ".json") continue;
    const auto saved = read_file(entry->path()).and_then(parse_json<std::vector<ServerAddress>>);
    if (saved) addresses.insert(addresses.end(), saved->begin(), saved->end());
  }
  return addresses;
}

Status save_cached_addresses(const std::string& node_name, const std::vector<ServerAddress>& addresses) {
  if (cache_directory.empty()) return {};
  FTA_TRY(create_synced_directories(cache_directory));
  return replace_file(cache_directory / (node_name + ".json"), format_json(addresses));
}

Status clear_address_cache(const fs::path& cluster_directory) {
  const fs::path directory = cluster_directory / kDirectoryName;
  std::error_code error;
  fs::remove_all(directory, error);
  if (error) return make_error(ErrorCode::io_error, "cannot remove {}: {}", directory.native(), error.message());
  return {};
}

}  // namespace fta::catalog
