#include "auth/stored_revocation_version.h"

#include <charconv>

#include "common/file.h"

namespace fta::auth {
namespace {

constexpr const char* kDirectoryName = "revocations";

// The repetition detects damage, which could raise the version above those of future revocations.
std::string format_version(int64_t version) { return fmt::format("{0} {0}\n", version); }

}  // namespace

Status store_revocation_version(const std::filesystem::path& cluster_directory, const std::string& node_name,
                                int64_t version) {
  FTA_TRY(create_synced_directories(cluster_directory / kDirectoryName));
  return replace_file(cluster_directory / kDirectoryName / node_name, format_version(version));
}

std::optional<int64_t> read_revocation_version(const std::filesystem::path& cluster_directory) {
  std::optional<int64_t> max_version;
  std::error_code ignored;
  for (const auto& file : std::filesystem::directory_iterator(cluster_directory / kDirectoryName, ignored)) {
    const std::string text = read_file(file.path()).value_or("");
    int64_t version = 0;
    std::from_chars(text.data(), text.data() + text.size(), version);
    if (text == format_version(version) && version > max_version) max_version = version;
  }
  return max_version;
}

}  // namespace fta::auth
