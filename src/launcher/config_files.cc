#include "launcher/config_files.h"

#include <spdlog/spdlog.h>
#include <toml++/toml.h>

#include <boost/algorithm/string.hpp>
#include <sstream>

#include "common/file.h"
#include "common/settings.h"
#include "launcher/topology.h"

namespace fta::launcher {
namespace {

constexpr int kDefaultBackupNodeCount = 2;
constexpr size_t kMaxNameLength = 48;

struct InventoryNode {
  std::optional<Role> role;
  std::string name;
  int port = 0;
  std::string data_directory;
  std::string library;
  int drives = 0;
  FTA_FIELDS(InventoryNode, role, name, port, data_directory, library, drives)
};

struct InventoryLibrary {
  std::string name;
  std::string directory;
  std::string pool;
  int tapes = 0;
  FTA_FIELDS(InventoryLibrary, name, directory, pool, tapes)
};

struct InventoryHost {
  std::string name;
  std::string address;
  std::string listen_address;
  std::string failure_domain;
  std::string directory;
  int first_port = 7400;
  std::vector<InventoryNode> nodes;
  std::vector<InventoryLibrary> libraries;
  FTA_FIELDS(InventoryHost, name, address, listen_address, failure_domain, directory, first_port, nodes, libraries)
};

struct Inventory {
  std::string directory = "/var/lib/fta";
  std::string secrets_directory = "/etc/fta/secrets";
  Settings settings;
  std::vector<InventoryHost> hosts;
  FTA_FIELDS(Inventory, directory, secrets_directory, settings, hosts)
};

tl::unexpected<Error> make_line_error(const toml::source_region& source, std::string_view message) {
  return make_error(ErrorCode::invalid_argument, "{}, line {}: {}", *source.path, source.begin.line, message);
}

Result<json::value> convert_to_json(const toml::node& node) {
  std::ostringstream text;
  text << toml::json_formatter(node);
  return parse_json(text.str());
}

// Reads a struct from a table, a vector of structs from an array of tables, or a scalar.
template <class Target>
Status read_toml(const toml::node& node, std::string_view name, Target& target) {
  const auto add_line = [](const toml::node& cause, const std::string& prefix, const Status& status) {
    return status ? status : make_line_error(cause.source(), prefix + status.error().message);
  };
  if constexpr (std::is_same_v<Target, Settings> || HasFields<Target>) {
    if (!node.is_table()) return make_line_error(node.source(), fmt::format("{} must be a table", name));
    for (const auto& entry : *node.as_table()) {
      const std::string_view key = entry.first.str();
      const toml::node& child = entry.second;
      Status status = make_line_error(child.source(), fmt::format("unknown key \"{}\"", key));
      if constexpr (std::is_same_v<Target, Settings>) {
        const auto assign = [&](const json::value& value) { return assign_setting(target, key, value); };
        status = add_line(child, "", convert_to_json(child).and_then(assign));
      } else {
        visit_fields(target, [&](const char* field_name, auto& field) {
          if (field_name == key) status = read_toml(child, key, field);
        });
      }
      FTA_TRY(status);
    }
    return {};
  } else if constexpr (json_detail::kIsInstance<Target, std::vector>) {
    if (!node.is_array()) return make_line_error(node.source(), fmt::format("{} must be an array of tables", name));
    for (const toml::node& element : *node.as_array()) FTA_TRY(read_toml(element, name, target.emplace_back()));
    return {};
  } else {
    const auto assign = [&](const json::value& value) {
      return read_json(name == "role" ? normalize_keyword(value) : value, target);
    };
    return add_line(node, fmt::format("{}: ", name), convert_to_json(node).and_then(assign));
  }
}

Result<toml::table> parse_toml_file(const std::filesystem::path& path) {
  const std::string text = FTA_TRY(read_file(path));
  try {
    return toml::parse(text, path.string());
  } catch (const toml::parse_error& error) {
    return make_line_error(error.source(), error.description());
  }
}

template <class Target>
Status read_toml_file(const std::filesystem::path& path, Target& target) {
  return read_toml(FTA_TRY(parse_toml_file(path)), "the file", target);
}

// Names become parts of file names.
Status check_name(std::string_view kind, const std::string& name) {
  if (!name.empty() && name.size() <= kMaxNameLength && std::isalnum(static_cast<unsigned char>(name[0])) != 0 &&
      boost::to_lower_copy(name).find_first_not_of("abcdefghijklmnopqrstuvwxyz0123456789._-") == std::string::npos) {
    return {};
  }
  return make_error(
      ErrorCode::invalid_argument,
      "{} name \"{}\" must be 1 to {} of A-Z, a-z, 0-9, '.', '_' and '-', and start with a letter or digit", kind, name,
      kMaxNameLength);
}

std::string get_value_or(const std::string& value, const std::string& fallback) {
  return value.empty() ? fallback : value;
}

Result<NodeConfig> make_node(const InventoryHost& host, const InventoryNode& entry, int default_port) {
  if (!entry.role) return make_error(ErrorCode::invalid_argument, "a node of host {} has no role", host.name);
  // PostgreSQL allows only lower case in the name of a replication slot.
  NodeConfig node{.name = boost::to_lower_copy(get_value_or(entry.name, host.name + "-" + get_name(*entry.role))),
                  .role = *entry.role,
                  .host = host.address,
                  .listen_address = get_value_or(host.listen_address, host.address),
                  .port = entry.port == 0 ? default_port : entry.port,
                  .failure_domain = host.failure_domain};
  FTA_TRY(check_name("node", node.name));
  node.data_directory = std::filesystem::path(host.directory) / get_value_or(entry.data_directory, node.name);
  if (node.port < 1 || node.port > 65536 - get_port_count(node.role)) {
    return make_error(ErrorCode::invalid_argument, "node {} has the invalid port {}", node.name, node.port);
  }
  if (node.role != Role::tape) return node;
  node.drive_count = entry.drives;
  node.library = get_value_or(entry.library, host.libraries.size() == 1 ? host.libraries[0].name : "");
  const auto is_named = [&](const InventoryLibrary& library) { return library.name == node.library; };
  if (entry.drives < 1 || std::none_of(host.libraries.begin(), host.libraries.end(), is_named)) {
    return make_error(ErrorCode::invalid_argument, "tape server {} needs drives and a library on its host", node.name);
  }
  return node;
}

// Returns the first port from `port` on at which `entry` overlaps no port that the inventory gives to a node of `host`.
int skip_explicit_ports(const InventoryHost& host, const InventoryNode& entry, int port) {
  const auto count_node_ports = [](const InventoryNode& node) { return node.role ? get_port_count(*node.role) : 0; };
  const auto overlaps = [&](const InventoryNode& other) {
    return other.port != 0 && other.port < int64_t{port} + count_node_ports(entry) &&
           port < int64_t{other.port} + count_node_ports(other);
  };
  while (entry.port == 0 && std::ranges::any_of(host.nodes, overlaps)) ++port;
  return port;
}

Status add_host(InventoryHost& host, HostPlan& plan) {
  ClusterConfig& config = plan.config;
  FTA_TRY(check_name("host", host.name));
  host.address = get_value_or(host.address, host.name);
  host.failure_domain = get_value_or(host.failure_domain, host.name);
  for (InventoryLibrary& library : host.libraries) {
    library.name = get_value_or(library.name, host.name + "-library");
    FTA_TRY(check_name("library", library.name));
    if (library.tapes < 1) return make_error(ErrorCode::invalid_argument, "library {} has no tapes", library.name);
    if (library.pool.empty()) plan.positional_library_names.insert(library.name);
    config.libraries.push_back({library.name,
                                std::filesystem::path(host.directory) / get_value_or(library.directory, library.name),
                                host.failure_domain, library.pool, library.tapes});
  }
  int default_port = host.first_port;
  for (const InventoryNode& entry : host.nodes) {
    default_port = skip_explicit_ports(host, entry, default_port);
    config.nodes.push_back(FTA_TRY(make_node(host, entry, default_port)));
    if (entry.port == 0) plan.positional_node_names.insert(config.nodes.back().name);
    default_port += get_port_count(config.nodes.back().role);
  }
  return {};
}

// --host ignores case, so two spellings of one name would put two failure domains on one machine.
Status check_host_spellings(const std::vector<InventoryHost>& hosts) {
  std::map<std::string, std::string> spellings;
  for (const InventoryHost& host : hosts) {
    const std::string& spelling = spellings.try_emplace(boost::to_lower_copy(host.name), host.name).first->second;
    if (spelling == host.name) continue;
    return make_error(ErrorCode::invalid_argument, "host names {:?} and {:?} differ only in case", spelling, host.name);
  }
  return {};
}

bool has_backup_node(const InventoryHost& host) {
  return std::ranges::count(host.nodes, Role::backup, &InventoryNode::role) > 0;
}

// Adds up to backup_nodes nodes in different failure domains, first in those without a catalog member.
Status add_implicit_backup_nodes(std::vector<InventoryHost> hosts, const std::string& host_name, HostPlan& plan) {
  constexpr std::string_view kSuffix = "-backup";
  const std::vector<NodeConfig> members = select_nodes(plan.config.nodes, Role::catalog);
  std::ranges::stable_sort(hosts, {}, [&](const InventoryHost& host) {
    return std::ranges::count(members, host.failure_domain, &NodeConfig::failure_domain);
  });
  std::set<std::string> domains;
  for (const InventoryHost& host : hosts) {
    if (std::ssize(domains) >= plan.config.settings.backup_nodes) break;
    if (!domains.insert(host.failure_domain).second) continue;
    // A backup node does not listen, so it can have any port that no other node has at this address.
    int port = host.first_port;
    const auto has_port = [&](const NodeConfig& node) {
      return node.host == host.address && node.port <= port && port < node.port + get_port_count(node.role);
    };
    while (std::ranges::any_of(plan.config.nodes, has_port)) ++port;
    const std::string name = host.name.substr(0, kMaxNameLength - kSuffix.size()).append(kSuffix);
    plan.config.nodes.push_back(FTA_TRY(make_node(host, {Role::backup, name}, port)));
    if (boost::iequals(host.name, host_name)) plan.node_names.push_back(plan.config.nodes.back().name);
  }
  return {};
}

// Returns the previous entries whose `field` has shifted. While the names keep their order, a change is deliberate.
template <class Entry, class Field>
std::vector<Entry> find_shifted_entries(std::vector<Entry> previous, const std::vector<Entry>& next,
                                        const std::set<std::string>& positional_names, Field Entry::*field) {
  if (std::ranges::equal(previous, next, {}, &Entry::name, &Entry::name)) return {};
  std::erase_if(previous, [&](const Entry& entry) {
    return !positional_names.contains(entry.name) ||
           (*std::ranges::find(next, entry.name, &Entry::name)).*field == entry.*field;
  });
  return previous;
}

}  // namespace

Status apply_settings_file(Settings& settings, const std::filesystem::path& path) {
  return read_toml_file(path, settings);
}

Result<std::vector<std::string>> list_file_keys(const std::filesystem::path& path) {
  const toml::table table = FTA_TRY(parse_toml_file(path));
  std::vector<std::string> keys;
  for (const auto& entry : table) keys.emplace_back(entry.first.str());
  return keys;
}

Result<HostPlan> read_inventory(const std::filesystem::path& path, const std::string& host_name,
                                const std::function<Status(Settings&)>& apply_overrides) {
  constexpr int kUnsetCount = std::numeric_limits<int>::max();
  Inventory inventory;
  inventory.settings.backup_nodes = kUnsetCount;
  FTA_TRY(read_toml_file(path, inventory));
  const int file_backup_count = inventory.settings.backup_nodes;
  if (apply_overrides) FTA_TRY(apply_overrides(inventory.settings));
  FTA_TRY(check_host_spellings(inventory.hosts));
  const bool has_explicit_backup_count = inventory.settings.backup_nodes != kUnsetCount;
  if (!has_explicit_backup_count) {
    inventory.settings.backup_nodes = inventory.hosts.size() > 1 ? kDefaultBackupNodeCount : 0;
  }
  const std::filesystem::path base_directory = std::filesystem::absolute(path).parent_path();
  HostPlan plan{
      .config = {.secrets_directory = base_directory / inventory.secrets_directory, .settings = inventory.settings}};
  for (InventoryHost& host : inventory.hosts) {
    host.directory = base_directory / get_value_or(host.directory, inventory.directory);
    const size_t first_index = plan.config.nodes.size();
    FTA_TRY(add_host(host, plan));
    if (!boost::iequals(host.name, host_name)) continue;
    plan.directory = host.directory;
    for (const NodeConfig& node : std::span(plan.config.nodes).subspan(first_index)) {
      plan.node_names.push_back(node.name);
    }
  }
  if (plan.directory.empty()) {
    return make_error(ErrorCode::invalid_argument, "{} has no host named \"{}\"", path.string(), host_name);
  }
  if (std::ranges::none_of(inventory.hosts, has_backup_node)) {
    FTA_TRY(add_implicit_backup_nodes(inventory.hosts, host_name, plan));
  }
  const auto backup_count = std::ssize(select_nodes(plan.config.nodes, Role::backup));
  if (has_explicit_backup_count && backup_count < inventory.settings.backup_nodes) {
    const std::string problem =
        fmt::format("backup_nodes is {}, but {} provides only {}; list more nodes with role = \"backup\"",
                    inventory.settings.backup_nodes, path.string(), backup_count);
    if (inventory.settings.backup_nodes != file_backup_count) {
      return make_error(ErrorCode::invalid_argument, "{}", problem);
    }
    // The file's value is a maximum, so that its machines still start after the removal of a host.
    spdlog::warn("{}", problem);
  }
  return plan;
}

Status check_positional_defaults(const HostPlan& plan, const ClusterConfig& previous) {
  std::string keys;
  for (const NodeConfig& node :
       find_shifted_entries(previous.nodes, plan.config.nodes, plan.positional_node_names, &NodeConfig::port)) {
    if (node.role != Role::backup) keys += fmt::format("\n  node {}: port = {}", node.name, node.port);
  }
  for (const LibraryConfig& library : find_shifted_entries(previous.libraries, plan.config.libraries,
                                                           plan.positional_library_names, &LibraryConfig::pool)) {
    keys += fmt::format("\n  library {}: pool = {}", library.name, format_json(library.pool));
  }
  if (keys.empty()) return {};
  return make_error(ErrorCode::invalid_argument,
                    "the inventory's new order would shift ports or pools. Add these keys on every machine:{}", keys);
}

}  // namespace fta::launcher
