#include "common/config.h"

#include "common/file.h"
#include "common/settings.h"

namespace fta {
namespace {

constexpr int kFormatVersion = 1;

struct ConfigEnvelope {
  int version = 0;
  std::map<std::string, json::value> settings;
  ClusterConfig cluster;
  FTA_FIELDS(ConfigEnvelope, version, settings, cluster)
};

Result<ClusterConfig> parse_cluster_config(std::string_view text) {
  ConfigEnvelope envelope = FTA_TRY(parse_json<ConfigEnvelope>(text));
  if (envelope.version != kFormatVersion) {
    return make_error(ErrorCode::invalid_argument, "unsupported format version {}", envelope.version);
  }
  for (const auto& [key, value] : envelope.settings) FTA_TRY(assign_setting(envelope.cluster.settings, key, value));
  return std::move(envelope.cluster);
}

}  // namespace

Result<ClusterConfig> load_cluster_config(const std::filesystem::path& path) {
  auto config = parse_cluster_config(FTA_TRY(read_file(path)));
  if (!config) return make_error(config.error().code, "{}: {}", path.string(), config.error().message);
  return config;
}

Status save_cluster_config(const std::filesystem::path& path, const ClusterConfig& config) {
  return replace_file(path, format_json(ConfigEnvelope{kFormatVersion, list_settings(config.settings), config}) + "\n");
}

std::vector<NodeConfig> select_nodes(const std::vector<NodeConfig>& nodes, Role role) {
  std::vector<NodeConfig> selected = nodes;
  std::erase_if(selected, [&](const NodeConfig& node) { return node.role != role; });
  return selected;
}

std::string format_address(std::string_view host, int port) {
  return host.find(':') == std::string_view::npos ? fmt::format("{}:{}", host, port)
                                                  : fmt::format("[{}]:{}", host, port);
}

std::string get_node_url(const ClusterConfig& config, const NodeConfig& node) {
  return (config.settings.tls_certificate_file.empty() ? "http://" : "https://") + format_address(node.host, node.port);
}

}  // namespace fta
