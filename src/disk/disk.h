// A directory that holds data and can be a mount point, and the files that identify it (R8). See docs/disks.md.
#pragma once

#include <filesystem>
#include <optional>

#include "catalog/disk_operations.h"
#include "common/config.h"

namespace fta::disk {

struct Disk {
  catalog::DiskOwner owner;
  std::string cluster_id;
  std::filesystem::path directory;
  // Has the id of the disk that an operator accepted, until the catalog has recorded it. In the cluster directory.
  std::filesystem::path replacement_path;
  // Exists once the owner has had a disk. In the secrets directory, which remains if the catalog is unmounted too.
  std::filesystem::path usage_marker_path;

  // Returns "KIND.NAME". Unlike the name, it is unique.
  std::string get_qualified_name() const;
  // Differs by kind, because a library can share its directory with a node.
  std::string get_identity_file_name() const;
};

// Returns the disk that `node` needs: its own, or its library's. Schedulers and catalog members have none.
std::optional<Disk> find_disk(const ClusterConfig& config, const NodeConfig& node,
                              const std::filesystem::path& cluster_directory);

// Returns nothing if the directory is absent or has no identity. Fails with `precondition_failed` if it is another
// owner's or cluster's, and with `corrupt` if its identity file cannot be parsed.
Result<std::optional<std::string>> read_disk_id(const Disk& disk);

// True if `directory` is on a file system that is mounted read-only, as after `errors=remount-ro`.
bool is_read_only(const std::filesystem::path& directory);

// True if the directory `copy` has every regular file of `original`, with the same size and no earlier modification
// time. An `original` that is absent, as after `mv`, has no files. False after any other error.
bool is_complete_copy(const std::filesystem::path& original, const std::filesystem::path& copy);

// Creates the directory, and gives it a new identity unless it has one. Concurrent callers get the same id.
Result<std::string> create_disk_id(const Disk& disk);

}  // namespace fta::disk
