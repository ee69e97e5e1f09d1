// replace_disk of cluster.h.
#include "catalog_member/postgresql.h"
#include "common/clock.h"
#include "disk/admission.h"
#include "launcher/host.h"

namespace fta::launcher {
namespace {

Result<int64_t> query_generation(const ClusterConfig& config, const NodeConfig& primary,
                                 const catalog::DiskOwner& owner) {
  const auto connection = FTA_TRY(catalog::Connection::open(
      catalog::make_client_parameters(config, primary), catalog::make_deadline_check(catalog_member::kQueryTimeoutS)));
  return connection
      ->execute_sql("SELECT coalesce((SELECT generation FROM disks WHERE kind = $1 AND name = $2), 0)",
                    {get_name(owner.kind), owner.name.c_str()},
                    catalog::make_deadline_check(catalog_member::kQueryTimeoutS))
      .and_then(parse_json<int64_t>);
}

// Reads the primary's database, because LookUpDisk fails during a halt.
Result<int64_t> look_up_generation(const ClusterConfig& config, const catalog::DiskOwner& owner) {
  constexpr double kMemberTimeoutS = 1;
  constexpr double kPrimaryTimeoutS = 10;  // Once a member has answered.
  const catalog_member::Members members(config, FTA_TRY(auth::read_secrets(config.secrets_directory)));
  Result<int64_t> generation = make_error(ErrorCode::unavailable, "the catalog has no primary");
  double timeout_s = kMemberTimeoutS;
  for (const double start_s = get_monotonic_s(); get_monotonic_s() < start_s + timeout_s; sleep_for(0.1)) {
    for (const auto& [name, state] : members.get_states()) {
      timeout_s = kPrimaryTimeoutS;
      if (state.is_primary) generation = query_generation(config, *members.find_node(name), owner);
      if (generation) return generation;
    }
  }
  return generation;
}

}  // namespace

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
    const Result<int64_t> generation = look_up_generation(host.get_config(), matches.front().owner);
    FTA_TRY(disk::accept_replacement(matches.front(), disks, generation.value_or(0)));
    fmt::print("{} is now the disk of {}. Data that it lacks counts as lost, and is rewritten from other copies.\n",
               matches.front().directory.native(), name);
    if (!generation) {
      fmt::print("If another machine served {} last, repeat this command once the catalog is up ({}).\n", name,
                 generation.error().message);
    }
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
