#include "disk/disk.h"

#include <unistd.h>

#include "catalog/membership.h"
#include "common/file.h"
#include "common/random.h"

namespace fta::disk {
namespace {

namespace fs = std::filesystem;
using catalog::DiskKind;

constexpr int kFormatVersion = 1;

// The content of the identity file.
struct Identity {
  int format_version = 0;
  std::string cluster_id;
  std::string name;
  std::string disk_id;
  FTA_FIELDS(Identity, format_version, cluster_id, name, disk_id)
};

Status check_owner(const Disk& disk, const std::string& cluster_id, const std::string& name) {
  if (cluster_id == disk.cluster_id && name == disk.owner.name) return {};
  return make_error(ErrorCode::precondition_failed, "{} belongs to {} of {}", disk.directory.native(), name,
                    cluster_id == disk.cluster_id ? "this cluster" : "cluster " + cluster_id);
}

}  // namespace

std::string Disk::get_qualified_name() const { return fmt::format("{}.{}", get_name(owner.kind), owner.name); }

std::string Disk::get_identity_file_name() const { return fmt::format("{}-disk.json", get_name(owner.kind)); }

std::optional<Disk> find_disk(const ClusterConfig& config, const NodeConfig& node, const fs::path& cluster_directory) {
  Disk disk{.cluster_id = config.cluster_id};
  const auto library = std::ranges::find(config.libraries, node.library, &LibraryConfig::name);
  if (node.role == Role::buffer || node.role == Role::backup) {
    disk.owner = {node.role == Role::buffer ? DiskKind::buffer : DiskKind::backup, node.name};
    disk.directory = node.data_directory;
  } else if (node.role == Role::tape && library != config.libraries.end()) {
    disk.owner = {DiskKind::library, library->name};
    disk.directory = library->directory;
  } else {
    return std::nullopt;
  }
  disk.replacement_path = cluster_directory / (disk.get_qualified_name() + ".disk-replacement");
  disk.usage_marker_path = fs::path(config.secrets_directory) / (disk.get_qualified_name() + ".disk-used");
  return disk;
}

Result<std::optional<std::string>> read_disk_id(const Disk& disk) {
  const fs::path path = disk.directory / disk.get_identity_file_name();
  const Result<std::string> text = read_file(path);
  if (!text && text.error().code == ErrorCode::not_found) {
    // In version 0.1.0 only node.json names the owner.
    const auto state = catalog::read_node_state(disk.directory);
    if (state && disk.owner.kind != DiskKind::library) FTA_TRY(check_owner(disk, state->cluster_id, state->node_name));
    return std::nullopt;
  }
  const Result<Identity> identity = parse_json<Identity>(FTA_TRY(text));
  if (!identity || identity->format_version != kFormatVersion || identity->disk_id.empty()) {
    return make_error(ErrorCode::corrupt, "{} is not a version {} identity file", path.native(), kFormatVersion);
  }
  FTA_TRY(check_owner(disk, identity->cluster_id, identity->name));
  return identity->disk_id;
}

bool is_read_only(const fs::path& directory) { return ::access(directory.c_str(), W_OK) != 0 && errno == EROFS; }

bool is_complete_copy(const fs::path& original, const fs::path& copy) try {
  if (original == copy) return true;
  if (!fs::is_directory(copy) || fs::is_empty(copy)) return false;
  const auto read_modification_time = [](const fs::path& path) {
    return std::chrono::floor<std::chrono::seconds>(fs::last_write_time(path));  // tar keeps only seconds.
  };
  const auto is_copied = [&](const fs::directory_entry& entry) {
    const fs::path path = copy / entry.path().lexically_relative(original);
    return !entry.is_regular_file() ||
           (fs::file_size(path) == entry.file_size() && read_modification_time(path) >= read_modification_time(entry));
  };
  constexpr auto kOptions = fs::directory_options::skip_permission_denied;  // For lost+found.
  return !fs::exists(original) || std::ranges::all_of(fs::recursive_directory_iterator(original, kOptions), is_copied);
} catch (const fs::filesystem_error&) {
  return false;
}

Result<std::string> create_disk_id(const Disk& disk) {
  FTA_TRY(create_synced_directories(disk.directory));
  const Identity identity{kFormatVersion, disk.cluster_id, disk.owner.name, generate_random_id()};
  const fs::path path = disk.directory / disk.get_identity_file_name();
  const fs::path temporary_path = path.native() + "." + identity.disk_id;
  FTA_TRY(replace_file(temporary_path, format_json(identity) + "\n"));
  // Unlike a rename, a link never replaces the identity that another tape server has just created.
  Status status;
  if (::link(temporary_path.c_str(), path.c_str()) != 0 && errno != EEXIST) {
    status = make_system_error("link", path.native());
  }
  FTA_TRY(remove_file(temporary_path));
  FTA_TRY(status);
  FTA_TRY(sync_directory(disk.directory));
  if (const std::optional<std::string> disk_id = FTA_TRY(read_disk_id(disk))) return *disk_id;
  return make_error(ErrorCode::not_found, "{} was removed after its creation", path.native());
}

}  // namespace fta::disk
