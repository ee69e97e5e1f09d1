// Decides whether the directory at a disk's path is that disk (R8).
#pragma once

#include "catalog/catalog.h"
#include "disk/disk.h"

namespace fta::disk {

// Returns the name of the machine on which `node` runs. It changes with the address, the cluster directory and the
// machine-id.
std::string describe_machine(const NodeConfig& node, const std::filesystem::path& cluster_directory);

struct Admission {
  std::string disk_id;
  int64_t generation = 0;
};

// Succeeds once the catalog records the disk and `machine`, which fences the processes of any other. A writable
// directory is admitted if it has the identity that an operator has accepted or else the recorded one, or if the owner
// has never had an identity and no recorded data is missing from it. Otherwise nothing is written to it, and the error
// says why. `unavailable` and `halted` are errors of the catalog. `fenced` means that a copy on another machine has
// superseded the directory, and `already_exists` that another process uses the node's `data_directory`.
Result<Admission> admit_disk(const Disk& disk, const std::string& machine, const std::filesystem::path& data_directory,
                             catalog::Catalog& catalog);

// Fails if the directory is another owner's, has no identity although the owner has had one, or has an identity or
// a generation that admit_disk would refuse.
Status check_disk_presence(const Disk& disk, const std::string& machine, const catalog::DiskRecord& record);

// Returns `error`, of one of the functions above, with the remedies.
std::string describe_unavailable_disk(const Disk& disk, const Error& error);

// The operator's statement that the directory now at `disk.directory` is the disk, whatever data it
// lacks. Creates the directory, deletes no data, and needs no catalog. Fails on another owner's directory.
// The directory gets at least `generation`, so a later move supersedes it even if it has not been admitted since.
// That is the catalog's, or 0 if unknown: a guess could outrank a later move (R5).
// `local_disks` are all disks of this machine.
Status accept_replacement(const Disk& disk, const std::vector<Disk>& local_disks, int64_t generation);

}  // namespace fta::disk
