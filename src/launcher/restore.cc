// restore_catalog of cluster.h.
#include "backup/restore.h"

#include "catalog_member/postgresql.h"
#include "common/process.h"
#include "launcher/host.h"

namespace fta::launcher {

namespace fs = std::filesystem;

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
  FTA_TRY(rename_file(staging, destination));
  fmt::print("Restored {} from {}. It replays the WAL when it starts.\n", name, base.string());
  return sync_directory(node.data_directory);
}

}  // namespace fta::launcher
