// restore_catalog of cluster.h.
#include "backup/restore.h"

#include "catalog_member/postgresql.h"
#include "common/process.h"
#include "launcher/host.h"

namespace fta::launcher {

namespace fs = std::filesystem;

namespace {

// The member then starts from the inventory's list, as an empty one does. Its term stays, so that no timeline repeats.
Status forget_member_list(const fs::path& member_directory) {
  const fs::path path = member_directory / "election.json";
  Result<json::value> file = read_file(path).and_then([](const std::string& text) { return parse_json(text); });
  std::error_code ignored;
  json::value* state = file ? file->find_pointer("/state", ignored) : nullptr;
  if (state == nullptr || !state->is_object()) return {};  // The member ignores such a file.
  state->get_object().erase("members");
  return replace_file(path, format_json(*file));
}

}  // namespace

Status restore_catalog(const fs::path& directory, const std::string& name,
                       const std::vector<fs::path>& backup_directories) {
  const File lock = FTA_TRY(Host::lock(directory));
  Host host = FTA_TRY(Host::open(directory));
  const NodeStatus& node = *FTA_TRY(host.find_node(name));
  if (node.role != Role::catalog || node.pid != 0) {
    return make_error(ErrorCode::invalid_argument, "{} must be a catalog member that is down", name);
  }
  const fs::path destination = fs::path(node.data_directory) / catalog_member::Postgresql::kDataDirectory;
  if (fs::exists(destination)) {
    return make_error(ErrorCode::already_exists, "{} exists; move it away first", destination.string());
  }
  const fs::path staging = destination.string() + ".new";
  FTA_TRY(create_synced_directories(node.data_directory));
  fs::remove_all(staging);
  const fs::path base = FTA_TRY(backup::assemble_data_directory(backup_directories, staging,
                                                                host.get_config().settings.postgresql_bin_directory));
  FTA_TRY(run_child({FTA_TRY(find_program("sync")), "--file-system", staging}));
  FTA_TRY(remove_file(fs::path(node.data_directory) / catalog_member::Postgresql::kChangeMarker));
  fs::remove_all(fs::path(node.data_directory) / catalog_member::Postgresql::kFallbackDirectory);
  FTA_TRY(forget_member_list(node.data_directory));
  FTA_TRY(rename_file(staging, destination));
  fmt::print("Restored {} from {}. It replays the WAL when it starts.\n", name, base.string());
  return sync_directory(node.data_directory);
}

}  // namespace fta::launcher
