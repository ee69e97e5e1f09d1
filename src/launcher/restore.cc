// restore_catalog of cluster.h.
#include "backup/backup_directory.h"
#include "catalog_member/postgresql.h"
#include "common/process.h"
#include "launcher/host.h"

namespace fta::launcher {
namespace {

namespace fs = std::filesystem;

// Two copies of a segment are zero-padded prefixes of the same bytes, so the longer prefix wins.
Status merge_wal_file(const fs::path& source, const fs::path& wal_directory) {
  const fs::path destination = wal_directory / (source.extension() == ".partial" ? source.stem() : source.filename());
  const std::string content = FTA_TRY(read_file(source));
  const auto get_length = [](const std::string& bytes) { return bytes.find_last_not_of('\0') + 1; };
  const size_t existing_length = fs::exists(destination) ? get_length(FTA_TRY(read_file(destination))) : 0;
  return get_length(content) > existing_length ? replace_file(destination, content) : Status();
}

}  // namespace

Status restore_catalog(const fs::path& directory, const std::string& name, const fs::path& backup_directory) {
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
  const std::vector<fs::path> chains = backup::list_chains(backup_directory);
  const fs::path chain = chains.empty() ? backup_directory : chains.back();
  const std::vector<fs::path> bases = backup::list_bases(chain);
  if (bases.empty()) return make_error(ErrorCode::not_found, "{} has no complete base backup", chain.string());

  const fs::path programs = host.get_config().settings.postgresql_bin_directory;
  const fs::path staging = destination.string() + ".new";
  FTA_TRY(create_synced_directories(node.data_directory));
  fs::remove_all(staging);
  fs::copy(bases.back(), staging, fs::copy_options::recursive);
  FTA_TRY(run_child({programs / "pg_verifybackup", "--quiet", staging}));
  for (const fs::path& path : backup::list_entries(chain / "wal", "0"))
    FTA_TRY(merge_wal_file(path, staging / "pg_wal"));
  FTA_TRY(run_child({FTA_TRY(find_program("sync")), "--file-system", staging}));
  FTA_TRY(remove_file(fs::path(node.data_directory) / catalog_member::Postgresql::kChangeMarker));
  FTA_TRY(rename_file(staging, destination));
  fmt::print("Restored {} from {}. It replays the WAL when it starts.\n", name, bases.back().string());
  return sync_directory(node.data_directory);
}

}  // namespace fta::launcher
