// replace_disk of cluster.h.
#include "disk/admission.h"
#include "launcher/host.h"

namespace fta::launcher {

Status replace_disk(const std::filesystem::path& directory, const std::string& name) {
  const File lock = FTA_TRY(Host::lock(directory));
  Host host = FTA_TRY(Host::open(directory));
  const std::vector<disk::Disk> disks = host.list_disks();
  std::vector<disk::Disk> matches;
  std::vector<std::string> names;
  for (const disk::Disk& disk : disks) {
    names.push_back(disk.owner.name);
    if (name == disk.owner.name || name == disk.get_qualified_name()) matches.push_back(disk);
  }
  if (matches.size() > 1) {
    return make_error(ErrorCode::invalid_argument, "\"{}\" is ambiguous; name {} or {}", name,
                      matches[0].get_qualified_name(), matches[1].get_qualified_name());
  }
  if (!matches.empty()) {
    catalog::Catalog catalog(host.get_config(), {.waits_for_backup = false});
    FTA_TRY(disk::accept_replacement(matches.front(), disks, catalog));
    fmt::print("{} is now the disk of {}. Data that it lacks counts as lost, and is rewritten from other copies.\n",
               matches.front().directory.native(), name);
  } else if (host.find_node(name)) {
    fmt::print("Nothing changed: {} is not a library, a buffer node or a backup node, and accepts an empty disk.\n",
               name);
  } else {
    return make_error(ErrorCode::not_found, "no library or node of this machine is named \"{}\"; its disks are {}",
                      name, fmt::join(names, ", "));
  }
  return {};
}

}  // namespace fta::launcher
