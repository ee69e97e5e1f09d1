#include "launcher/topology.h"

#include <set>

#include "catalog_member/members.h"
#include "common/settings.h"

namespace fta::launcher {
namespace {

constexpr int kMaxLocalNodeCount = 2500;

int get_even_share(int total, int part_count, int index) { return (total + part_count - 1 - index) / part_count; }

Status check_range(std::string_view key, int value, int minimum, int maximum, std::string_view reason) {
  if (value >= minimum && value <= maximum) return {};
  return make_error(ErrorCode::invalid_argument, "{} is {}, but must be at {} {}: {}", key, value,
                    value < minimum ? "least" : "most", value < minimum ? minimum : maximum, reason);
}

Status check_counts(const Settings& settings, bool is_new_cluster = true) {
  constexpr int kUnlimited = std::numeric_limits<int>::max();
  FTA_TRY(check_range("catalog_members", settings.catalog_members, 1, 5, "one primary and up to four standbys"));
  FTA_TRY(check_range("backup_nodes", settings.backup_nodes, 0, 3, "each streams the whole WAL"));
  FTA_TRY(check_range("buffer_nodes", settings.buffer_nodes, 2, kUnlimited, "each write needs two replicas"));
  FTA_TRY(check_range("schedulers", settings.schedulers, 1, kUnlimited, "a scheduler assigns the mounts"));
  FTA_TRY(check_range("libraries", settings.libraries, is_new_cluster ? settings.tape_copies : 1, kUnlimited,
                      "each of the tape_copies needs its own library"));
  FTA_TRY(check_range("drives", settings.drives, settings.libraries, kUnlimited, "each of the libraries needs one"));
  FTA_TRY(check_range("tapes", settings.tapes, settings.libraries, kUnlimited, "each of the libraries needs one"));
  return check_range("tape_servers", settings.tape_servers, settings.libraries, kUnlimited,
                     "each of the libraries needs one");
}

Status check_nodes(const ClusterConfig& config) {
  std::set<std::string> names;
  std::set<std::string> addresses;
  std::set<std::string> buffer_domains;
  std::set<std::string> catalog_domains;
  for (const NodeConfig& node : config.nodes) {
    if (!names.insert(node.name).second) {
      return make_error(ErrorCode::invalid_argument, "two nodes have the name {}", node.name);
    }
    for (int port = node.port; port < node.port + get_port_count(node.role); ++port) {
      if (addresses.insert(format_address(node.host, port)).second) continue;
      return make_error(ErrorCode::invalid_argument, "port {} of node {} belongs to another node", port, node.name);
    }
    if (node.role == Role::buffer) buffer_domains.insert(node.failure_domain);
    if (node.role == Role::catalog && !catalog_domains.insert(node.failure_domain).second) {
      return make_error(ErrorCode::invalid_argument,
                        "catalog member {} shares failure domain {} with another, so both copies of a commit could be "
                        "lost together",
                        node.name, node.failure_domain);
    }
  }
  if (buffer_domains.size() >= 2) return {};
  return make_error(ErrorCode::invalid_argument, "the buffer nodes must span at least two failure domains");
}

Status check_slot_names(const ClusterConfig& config) {
  std::set<std::string> slot_names;
  for (const NodeConfig& node : config.nodes) {
    if (node.role != Role::catalog && node.role != Role::backup) continue;
    const std::string slot_name = catalog_member::get_slot_name(node);
    if (node.role == Role::catalog && slot_name.starts_with(catalog_member::kBackupSlotPrefix)) {
      return make_error(ErrorCode::invalid_argument,
                        "catalog member {} needs another name: its replication slot {} has the backup nodes' prefix {}",
                        node.name, slot_name, catalog_member::kBackupSlotPrefix);
    }
    if (!slot_names.insert(slot_name).second) {
      return make_error(ErrorCode::invalid_argument, "node {} needs another name: another has the replication slot {}",
                        node.name, slot_name);
    }
  }
  return {};
}

Status assign_pools(ClusterConfig& config) {
  std::set<std::string> names;
  std::map<std::string, std::string> pools_by_domain;
  for (LibraryConfig& library : config.libraries) {
    if (library.pool.empty()) library.pool = fmt::format("pool-{}", names.size() % config.settings.tape_copies);
    if (!names.insert(library.name).second) {
      return make_error(ErrorCode::invalid_argument, "two libraries have the name {}", library.name);
    }
    if (pools_by_domain.emplace(library.failure_domain, library.pool).first->second != library.pool) {
      return make_error(ErrorCode::invalid_argument, "library {} shares failure domain {} with another pool",
                        library.name, library.failure_domain);
    }
  }
  return {};
}

// The default storage class has one copy in each of these pools, and its files would never be archived without one.
Status check_default_pools(const ClusterConfig& config) {
  std::set<std::string> served_libraries;
  for (const NodeConfig& node : config.nodes) served_libraries.insert(node.library);
  for (int index = 0; index < config.settings.tape_copies; ++index) {
    const std::string pool = fmt::format("pool-{}", index);
    if (std::none_of(config.libraries.begin(), config.libraries.end(), [&](const LibraryConfig& library) {
          return library.pool == pool && served_libraries.contains(library.name);
        })) {
      return make_error(ErrorCode::invalid_argument, "tape_copies is {}, but no library with a tape server is in {}",
                        config.settings.tape_copies, pool);
    }
  }
  return {};
}

}  // namespace

int get_port_count(Role role) { return role == Role::catalog ? kMemberPortCount : 1; }

int count_ports(const ClusterConfig& config) {
  int count = 0;
  for (const NodeConfig& node : config.nodes) count += get_port_count(node.role);
  return count;
}

Result<ClusterConfig> make_local_topology(const std::filesystem::path& directory, Settings settings) {
  FTA_TRY(validate_settings(settings));
  settings.tape_servers = std::min(settings.tape_servers, settings.drives);
  FTA_TRY(check_counts(settings));
  if (int64_t{settings.buffer_nodes} + settings.schedulers + settings.tape_servers > kMaxLocalNodeCount) {
    return make_error(ErrorCode::invalid_argument, "a local cluster has at most {} nodes", kMaxLocalNodeCount);
  }
  ClusterConfig config{.secrets_directory = directory / "secrets", .settings = settings};
  for (int index = 0; index < settings.libraries; ++index) {
    const std::string name = fmt::format("library-{}", index);
    config.libraries.push_back({.name = name,
                                .directory = directory / name,
                                .failure_domain = name,
                                .tape_count = get_even_share(settings.tapes, settings.libraries, index)});
  }
  int port = 0;
  for (const auto& [role, count] : {std::pair(Role::catalog, settings.catalog_members),
                                    {Role::buffer, settings.buffer_nodes},
                                    {Role::tape, settings.tape_servers},
                                    {Role::scheduler, settings.schedulers},
                                    {Role::backup, settings.backup_nodes}}) {
    for (int index = 0; index < count; ++index, port += get_port_count(role)) {
      const std::string name = fmt::format("{}-{}", get_name(role), index);
      NodeConfig& node =
          config.nodes.emplace_back(NodeConfig{name, role, "127.0.0.1", "127.0.0.1", port, name, directory / name});
      if (role != Role::tape) continue;
      const int library_index = index % settings.libraries;
      node.library = node.failure_domain = config.libraries[library_index].name;
      node.drive_count =
          get_even_share(get_even_share(settings.drives, settings.libraries, library_index),
                         get_even_share(count, settings.libraries, library_index), index / settings.libraries);
    }
  }
  FTA_TRY(complete_topology(config));
  return config;
}

Status complete_topology(ClusterConfig& config, bool is_new_cluster) {
  Settings& settings = config.settings;
  const auto count_nodes = [&](Role role) { return static_cast<int>(select_nodes(config.nodes, role).size()); };
  settings.catalog_members = count_nodes(Role::catalog);
  settings.buffer_nodes = count_nodes(Role::buffer);
  settings.backup_nodes = count_nodes(Role::backup);
  settings.schedulers = count_nodes(Role::scheduler);
  settings.tape_servers = count_nodes(Role::tape);
  settings.libraries = static_cast<int>(config.libraries.size());
  settings.drives = settings.tapes = 0;
  for (const NodeConfig& node : config.nodes) settings.drives += node.drive_count;
  for (const LibraryConfig& library : config.libraries) settings.tapes += library.tape_count;
  FTA_TRY(validate_settings(settings));
  FTA_TRY(check_counts(settings, is_new_cluster));
  FTA_TRY(check_nodes(config));
  FTA_TRY(check_slot_names(config));
  FTA_TRY(assign_pools(config));
  return is_new_cluster ? check_default_pools(config) : Status();
}

Status check_settings_change(const Settings& previous, const Settings& next) {
  const auto previous_values = list_settings(previous);
  const auto next_values = list_settings(next);
  for (const std::string key : {"catalog_members", "buffer_nodes", "libraries", "tape_servers", "drives", "tapes",
                                "tape_copies", "tape_capacity_bytes"}) {
    if (previous_values.at(key) == next_values.at(key)) continue;
    if (key == "buffer_nodes" && next.buffer_nodes > previous.buffer_nodes) continue;
    return make_error(ErrorCode::invalid_argument, "{} of an existing cluster cannot change from {} to {}", key,
                      json::serialize(previous_values.at(key)), json::serialize(next_values.at(key)));
  }
  return {};
}

}  // namespace fta::launcher
