#include "launcher/setting_changes.h"

#include <sys/stat.h>

#include "catalog/backup_operations.h"
#include "catalog/catalog.h"
#include "common/clock.h"
#include "common/settings.h"

namespace fta::launcher {
namespace {

constexpr const char* kKeysFile = "config_keys.json";

struct ConfigFileKeys {
  std::string path;
  std::vector<std::string> keys;
  FTA_FIELDS(ConfigFileKeys, path, keys)
};

std::string get_config_file_path(const UpOptions& options) {
  return std::filesystem::absolute(options.config_file).lexically_normal();
}

// These describe nodes and tapes that exist, so only an explicit value changes them.
void copy_topology(const Settings& source, Settings& destination) {
  static_cast<TopologySettings&>(destination) = static_cast<const TopologySettings&>(source);
  destination.tape_capacity_bytes = source.tape_capacity_bytes;
}

// Rounds a number, whose last bit can change in ftad.json.
std::string format_value(const json::value& value) {
  return value.is_double() ? fmt::format("{:.12g}", value.get_double()) : json::serialize(value);
}

std::string describe_change(std::string_view key, const json::value& previous, const json::value& next) {
  return fmt::format("{}: {} -> {}", key, format_value(previous), format_value(next));
}

// Resets `next`, a node or a library, to `previous`.
template <class Entry>
void defer_fields(const Entry& previous, Entry& next, std::vector<std::string>& changes) {
  const json::value previous_fields = to_json(previous);
  const json::value next_fields = to_json(std::exchange(next, previous));
  for (const auto& field : previous_fields.as_object()) {
    const std::string key(field.key());
    if (field.value() == next_fields.at(key)) continue;
    changes.push_back(describe_change(key + " of " + previous.name, field.value(), next_fields.at(key)));
  }
}

void defer_node_changes(Host& host, HostPlan& plan, std::vector<std::string>& changes) {
  const std::vector<NodeConfig>& previous_nodes = host.get_config().nodes;
  bool has_pending_removal = false;
  for (const NodeStatus& node : host.get_status().nodes) {
    const auto previous = std::ranges::find(previous_nodes, node.name, &NodeConfig::name);
    if (std::ranges::count(plan.node_names, node.name) == 0) {
      if (node.pid == 0 || node.role == Role::backup) continue;
      changes.push_back("the removal of " + node.name);
      has_pending_removal = true;
    } else if (previous != previous_nodes.end()) {
      NodeConfig& next = *std::ranges::find(plan.config.nodes, node.name, &NodeConfig::name);
      NodeConfig current = *previous;
      if (node.pid == 0 && disk::is_complete_copy(current.data_directory, next.data_directory)) {
        current.data_directory = next.data_directory;
      }
      defer_fields(current, next, changes);
    }
  }
  // A new node can be a running one under another name, with its port and directory.
  for (const NodeConfig& node : plan.config.nodes) {
    if (!has_pending_removal || node.role == Role::backup || host.find_node(node.name)) continue;
    if (std::erase(plan.node_names, node.name) > 0) changes.push_back("the addition of " + node.name);
  }
}

// A node that the inventory has dropped can be one.
bool has_running_tape_server(Host& host, const std::string& library_name) {
  const std::vector<NodeConfig>& nodes = host.get_config().nodes;
  return std::ranges::any_of(host.get_status().nodes, [&](const NodeStatus& status) {
    const auto node = std::ranges::find(nodes, status.name, &NodeConfig::name);
    return status.role == Role::tape && status.pid != 0 && (node == nodes.end() || node->library == library_name);
  });
}

// All tape servers of a library must use one directory.
void defer_library_changes(Host& host, ClusterConfig& config, std::vector<std::string>& changes) {
  const std::vector<disk::Disk> disks = host.list_disks();
  for (const LibraryConfig& previous : host.get_config().libraries) {
    const catalog::DiskOwner owner{catalog::DiskKind::library, previous.name};
    if (std::ranges::count(disks, owner, &disk::Disk::owner) == 0) continue;
    const auto next = std::ranges::find(config.libraries, previous.name, &LibraryConfig::name);
    if (next != config.libraries.end()) {
      LibraryConfig current = previous;
      if (!has_running_tape_server(host, current.name) && disk::is_complete_copy(current.directory, next->directory)) {
        current.directory = next->directory;
      }
      defer_fields(current, *next, changes);
    } else if (std::ranges::count(config.nodes, previous.name, &NodeConfig::library) > 0) {
      changes.push_back("the removal of " + previous.name);
      config.libraries.push_back(previous);
    }
  }
}

}  // namespace

Result<Settings> get_remembered_settings(const Settings& previous, const UpOptions& options) {
  const auto file = read_file(options.directory / kKeysFile).and_then(parse_json<ConfigFileKeys>);
  if (!file || options.config_file.empty() || file->path != get_config_file_path(options)) return previous;
  Settings settings = previous;
  for (const auto& [key, value] : list_settings(Settings())) {
    if (std::ranges::count(file->keys, key) > 0) FTA_TRY(assign_setting(settings, key, value));
  }
  copy_topology(previous, settings);
  return settings;
}

Status save_config_file_keys(const UpOptions& options) {
  if (options.config_file.empty()) return {};
  const ConfigFileKeys file{get_config_file_path(options), FTA_TRY(list_file_keys(options.config_file))};
  return replace_file(options.directory / kKeysFile, format_json(file) + "\n");
}

Status restore_settings(const std::filesystem::path& directory, const Settings& previous) {
  ClusterConfig config = FTA_TRY(read_cluster_config(directory));
  const Settings failed = std::exchange(config.settings, previous);
  copy_topology(failed, config.settings);
  return save_cluster_config(directory / Host::kConfigFile, config);
}

Status check_original_is_stopped(Host& host, const HostPlan& plan) {
  const std::vector<NodeStatus>& nodes = host.get_status().nodes;
  if (nodes.empty()) return {};
  const std::filesystem::path original_directory = get_cluster_directory(nodes.front());
  std::error_code ignored;
  if (std::filesystem::equivalent(original_directory, plan.directory, ignored)) return {};
  auto original = Host::open(original_directory);
  if (!original) return {};
  for (const NodeStatus& node : original->get_status().nodes) {
    if (node.pid == 0 || std::ranges::count(plan.node_names, node.name) == 0) continue;
    return make_error(ErrorCode::precondition_failed,
                      "{0} is a copy of {1}, where {2} is still running. To move the machine's directory, run "
                      "`fta cluster down --dir {1}`, and then complete the copy",
                      plan.directory.string(), original_directory.string(), node.name);
  }
  return {};
}

Result<std::vector<std::string>> defer_changes(Host& host, HostPlan& plan) {
  ClusterConfig& config = plan.config;
  std::vector<std::string> changes;
  if (!host.has_running_node()) return changes;
  const json::object counts = to_json(TopologySettings()).as_object();
  const auto next_values = list_settings(config.settings);
  for (const auto& [key, value] : list_settings(host.get_config().settings)) {
    const bool concerns_only_launcher = counts.contains(key) || key == "start_timeout_s";
    if (concerns_only_launcher || format_value(value) == format_value(next_values.at(key))) continue;
    changes.push_back(describe_change(key, value, next_values.at(key)));
    FTA_TRY(assign_setting(config.settings, key, value));
  }
  if (const std::string& previous = host.get_config().secrets_directory; previous != config.secrets_directory) {
    std::error_code ignored;
    if (!std::filesystem::equivalent(previous, config.secrets_directory, ignored)) {
      changes.push_back(describe_change("secrets_directory", to_json(previous), to_json(config.secrets_directory)));
    }
    config.secrets_directory = previous;
  }
  defer_node_changes(host, plan, changes);
  defer_library_changes(host, config, changes);
  return changes;
}

Status stop_unlisted_backup_nodes(Host& host, const HostPlan& plan) {
  std::vector<NodeStatus*> nodes;
  for (NodeStatus& node : host.get_status().nodes) {
    if (node.role == Role::backup && std::ranges::count(plan.node_names, node.name) == 0) nodes.push_back(&node);
  }
  const catalog::RecordBackupInventory inventory = catalog::make_backup_inventory(plan.config);
  if (std::ranges::any_of(nodes, &NodeStatus::pid) && !inventory.node_names.empty()) {
    constexpr double kTimeoutS = 10;
    constexpr double kReleaseTimeoutS = 3;  // A listed node with a current backup ends the count at its next poll.
    constexpr double kPollIntervalS = 0.1;
    catalog::Catalog catalog(plan.config, {.waits_for_backup = false});
    auto counted_names = catalog.call(inventory, kTimeoutS);
    const auto must_keep = [&](const NodeStatus* node) {
      const bool is_on_another_host = std::ranges::count(inventory.node_names, node->name) > 0;
      return !is_on_another_host && (!counted_names || std::ranges::count(*counted_names, node->name) > 0);
    };
    const double deadline_s = get_monotonic_s() + kReleaseTimeoutS;
    while (counted_names && std::ranges::any_of(nodes, must_keep) && get_monotonic_s() < deadline_s) {
      sleep_for(kPollIntervalS);
      counted_names = catalog.call(inventory, kTimeoutS);
    }
    std::erase_if(nodes, must_keep);
  }
  return nodes.empty() ? Status() : host.stop_nodes(nodes);
}

int64_t compute_inventory_version(const HostPlan& plan, const UpOptions& options) {
  struct stat file {};
  const bool has_file = ::stat(options.inventory_file.c_str(), &file) == 0;
  const int64_t file_version = has_file ? file.st_mtim.tv_sec * 1'000'000 + file.st_mtim.tv_nsec / 1000 : 0;
  const int64_t edit_version = has_file ? file_version : static_cast<int64_t>(get_unix_time_s() * 1e6);
  const auto previous = read_cluster_config(plan.directory);
  if (!previous) return edit_version;
  if (catalog::make_backup_inventory(*previous).node_names == catalog::make_backup_inventory(plan.config).node_names) {
    return std::max(previous->inventory_version, file_version);
  }
  // --set, or the return to an earlier file, changes the list without a newer file. That supersedes this machine's
  // previous list, but must not supersede a later edit that this machine has missed.
  return std::max(previous->inventory_version + 1, edit_version);
}

}  // namespace fta::launcher
