#include "bench/replay/operator_actions.h"

#include <spdlog/spdlog.h>

#include "catalog/admin_operations.h"
#include "catalog/node_operations.h"
#include "launcher/cluster.h"

namespace fta::bench {
namespace {

constexpr double kLoadQueryTimeoutS = 2;

// By node name: the number of mounts of a tape server, or the used bytes of a buffer node.
Result<std::map<std::string, int64_t>> get_node_loads(catalog::Catalog& catalog) {
  std::map<std::string, int64_t> loads;
  for (const catalog::NodeInfo& node : FTA_TRY(catalog.call(catalog::ListNodes{}, kLoadQueryTimeoutS)).nodes) {
    loads[node.name] = node.buffer.used_bytes;
  }
  for (const catalog::DriveRow& drive : FTA_TRY(catalog.call(catalog::ListDrives{}, kLoadQueryTimeoutS))) {
    if (drive.mount_id) ++loads[drive.node];
  }
  return loads;
}

}  // namespace

Status set_drives_up(const Testbed& testbed, int count, const client::CallOptions& options) {
  std::map<std::string, int> drive_counts_by_node;
  std::map<std::string, std::multimap<int, std::string>> names_by_library;  // By index within the node.
  for (const catalog::DriveRow& drive : FTA_TRY(testbed.client.call_admin(catalog::ListDrives{}, options))) {
    names_by_library[drive.library].emplace(drive_counts_by_node[drive.node]++, drive.name);
  }
  std::multimap<int, std::string> names;  // By index within the library.
  for (const auto& library : names_by_library) {
    int index = 0;
    for (const auto& drive : library.second) names.emplace(index++, drive.second);
  }
  catalog::SetDrivesUp up{.is_up = true};
  catalog::SetDrivesUp down{.is_up = false};
  for (const auto& drive : names) (std::ssize(up.names) < count ? up : down).names.push_back(drive.second);
  for (const catalog::SetDrivesUp& change : {down, up}) {
    if (!change.names.empty()) FTA_TRY(testbed.client.call_admin(change, options));
  }
  return {};
}

Result<std::string> kill_busiest_node(const Testbed& testbed, Role role) {
  std::map<std::string, int64_t> loads;
  if (role == Role::buffer || role == Role::tape) {
    const auto answer = get_node_loads(testbed.catalog);
    if (!answer)
      spdlog::warn("killing any {} node, as the loads are unknown: {}", get_name(role), answer.error().message);
    loads = answer.value_or(loads);
  }
  std::vector<launcher::NodeStatus> nodes = FTA_TRY(launcher::get_cluster_status(testbed.directory)).nodes;
  std::erase_if(nodes, [&](const launcher::NodeStatus& node) { return node.role != role || node.pid == 0; });
  if (nodes.empty()) return "";
  const auto get_rank = [&](const launcher::NodeStatus& node) { return std::pair(node.is_leader, loads[node.name]); };
  const std::string name = std::ranges::max_element(nodes, {}, get_rank)->name;
  FTA_TRY(launcher::kill_node(testbed.directory, name));
  return name;
}

}  // namespace fta::bench
