#include "admin/library_servers.h"

#include <set>

#include "catalog/admin_operations.h"

namespace fta::admin {

Result<std::vector<catalog::NodeInfo>> list_library_servers(const node::NodeContext& context,
                                                            const std::string& tape_name) {
  const auto tapes = FTA_TRY(context.get_catalog().call(catalog::DescribeTapes{.names = {tape_name}}));
  if (tapes.empty()) return make_error(ErrorCode::not_found, "there is no tape named {:?}", tape_name);
  std::set<std::string> server_names;
  for (const catalog::DriveRow& drive : FTA_TRY(context.get_catalog().call(catalog::ListDrives{}))) {
    if (drive.library == tapes[0].library) server_names.insert(drive.node);
  }
  std::vector<catalog::NodeInfo> servers;
  const auto node_list = context.membership.get_nodes();
  std::ranges::copy_if(node_list->nodes, std::back_inserter(servers), [&](const catalog::NodeInfo& node) {
    return node.is_alive && server_names.contains(node.name);
  });
  if (servers.empty())
    return make_error(ErrorCode::unavailable, "no tape server of library {} is up", tapes[0].library);
  return servers;
}

}  // namespace fta::admin
