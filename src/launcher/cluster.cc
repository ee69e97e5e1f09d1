// The commands on an existing cluster. start_cluster is in startup.cc.
#include "launcher/cluster.h"

#include "catalog/catalog.h"
#include "catalog/node_operations.h"
#include "catalog_member/members.h"
#include "launcher/host.h"
#include "launcher/ports.h"
#include "launcher/topology.h"

namespace fta::launcher {
namespace {

constexpr double kCatalogTimeoutS = 2;

Status change_node(const std::filesystem::path& directory, const std::string& name,
                   const std::function<Status(Host&, NodeStatus&)>& change) {
  const File lock = FTA_TRY(Host::lock(directory));
  Host host = FTA_TRY(Host::open(directory));
  FTA_TRY(change(host, *FTA_TRY(host.find_node(name))));
  host.scan_processes();
  return host.save_status();
}

Status signal_node(const std::filesystem::path& directory, const std::string& name,
                   Status (*signal)(const std::vector<ProcessTag>&)) {
  return change_node(directory, name, [&](Host& host, NodeStatus& node) { return signal({host.get_tag(node)}); });
}

// Returns "" if the catalog does not answer.
std::string find_scheduler_leader(const ClusterConfig& config) {
  const auto list =
      catalog::Catalog(config).call(catalog::ListNodes{}, kCatalogTimeoutS).value_or(catalog::ListNodes::Response());
  for (const catalog::NodeInfo& node : list.nodes) {
    if (node.incarnation == list.leader_incarnation) return node.name;
  }
  return "";
}

std::string describe_member(const std::string& name, const std::map<std::string, catalog_member::MemberState>& states) {
  const catalog_member::MemberState& state = states.at(name);
  if (std::string finding = describe_finding(state.verification); !finding.empty()) return finding;
  if (!state.message.empty()) return state.message;
  if (state.is_primary) return "primary";
  if (!state.is_current) return "catching up";
  return catalog_member::has_finished_verification(name, states) ? "standby" : "verifying";
}

}  // namespace

Result<ClusterStatus> read_cluster_status(const std::filesystem::path& directory) {
  auto status = read_file(directory / Host::kStatusFile).and_then(parse_json<ClusterStatus>);
  if (status) return status;
  return make_error(status.error().code, "{} is not a cluster directory: {}", directory.string(),
                    status.error().message);
}

Result<ClusterConfig> read_cluster_config(const std::filesystem::path& directory) {
  return load_cluster_config(directory / Host::kConfigFile);
}

Result<ClusterStatus> get_cluster_status(const std::filesystem::path& directory) {
  Host host = FTA_TRY(Host::open(directory));
  const auto states =
      catalog_member::Members(host.get_config(), FTA_TRY(auth::read_secrets(host.get_config().secrets_directory)))
          .get_states();
  const bool has_primary =
      std::any_of(states.begin(), states.end(), [](const auto& entry) { return entry.second.is_primary; });
  // Before the first ftad has started, the catalog has no schema.
  const bool has_scheduler = std::ranges::any_of(
      host.get_status().nodes, [](const NodeStatus& node) { return node.role == Role::scheduler && node.pid != 0; });
  const std::string scheduler_name = has_primary && has_scheduler ? find_scheduler_leader(host.get_config()) : "";
  for (NodeStatus& node : host.get_status().nodes) {
    const auto state = states.find(node.name);
    node.is_leader = state == states.end() ? node.pid != 0 && node.name == scheduler_name : state->second.is_primary;
    node.detail = host.read_current_disk_alarm(node);
    if (state != states.end()) node.detail = describe_member(node.name, states);
  }
  for (const NodeConfig& member : select_nodes(host.get_config().nodes, Role::catalog)) {
    const auto node = host.find_node(member.name);
    if (!node) continue;
    (*node)->sql_port = member.port;
    (*node)->verified_age_s =
        states.contains(member.name) ? states.at(member.name).verification.verified_age_s : std::nullopt;
  }
  return host.get_status();
}

Status stop_cluster(const std::filesystem::path& directory) {
  const File lock = FTA_TRY(Host::lock(directory));
  Host host = FTA_TRY(Host::open(directory));
  std::vector<NodeStatus*> nodes;
  for (NodeStatus& node : host.get_status().nodes) nodes.push_back(&node);
  return host.stop_nodes(nodes);
}

Status kill_node(const std::filesystem::path& directory, const std::string& name) {
  return signal_node(directory, name, kill_processes);
}

Status pause_node(const std::filesystem::path& directory, const std::string& name) {
  return signal_node(directory, name, pause_processes);
}

Status resume_node(const std::filesystem::path& directory, const std::string& name) {
  return signal_node(directory, name, resume_processes);
}

Status start_node(const std::filesystem::path& directory, const std::string& name) {
  return change_node(directory, name, [](Host& host, NodeStatus& node) -> Status {
    if (node.pid != 0) return {};
    FTA_TRY(kill_processes({host.get_tag(node)}));
    // Renews the claim on the ports if every node was down. Otherwise the running nodes hold it.
    const auto ports =
        PortReservation::try_reserve(host.get_config().nodes.front().port, count_ports(host.get_config()));
    return host.start_node(node, ports ? ports->get_descriptors() : std::vector<int>());
  });
}

}  // namespace fta::launcher
