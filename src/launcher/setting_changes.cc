#include "launcher/setting_changes.h"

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

Result<std::vector<std::string>> defer_changes(Host& host, ClusterConfig& config) {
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
  const std::vector<NodeConfig>& previous_nodes = host.get_config().nodes;
  for (const NodeStatus& node : host.get_status().nodes) {
    const auto previous = std::ranges::find(previous_nodes, node.name, &NodeConfig::name);
    const auto next = std::ranges::find(config.nodes, node.name, &NodeConfig::name);
    if (node.pid == 0 || previous == previous_nodes.end() || next == config.nodes.end()) continue;
    const json::value previous_fields = to_json(*previous);
    const json::value next_fields = to_json(std::exchange(*next, *previous));
    for (const auto& field : previous_fields.as_object()) {
      const std::string key(field.key());
      if (field.value() == next_fields.at(key)) continue;
      changes.push_back(describe_change(key + " of " + node.name, field.value(), next_fields.at(key)));
    }
  }
  return changes;
}

}  // namespace fta::launcher
