#include "catalog_member/members.h"

namespace fta::catalog_member {

std::string get_slot_name(const NodeConfig& node) {
  std::string name = (node.role == Role::backup ? kBackupSlotPrefix : "") + node.name;
  std::ranges::replace_if(
      name, [](char character) { return character == '-' || character == '.'; }, '_');
  return name;
}

bool has_finished_verification(const std::string& name, const std::map<std::string, MemberState>& states) {
  const auto verified_count =
      std::ranges::count_if(states, [](const auto& entry) { return entry.second.verification.is_verified; });
  const VerificationState& own = states.at(name).verification;
  return own.is_verified && (own.origin == name || verified_count < 3);
}

Members::Members(const ClusterConfig& config, auth::Secrets secrets)
    : settings_(config.settings),
      secrets_(std::move(secrets)),
      nodes_(select_nodes(config.nodes, Role::catalog)),
      backup_nodes_(select_nodes(config.nodes, Role::backup)),
      client_(
          {.connect_timeout_s = kCallTimeoutS, .io_timeout_s = kCallTimeoutS, .tls_ca_file = settings_.tls_ca_file}) {}

const NodeConfig* Members::find_node(std::string_view name) const {
  const auto found = std::find_if(nodes_.begin(), nodes_.end(), [&](const auto& node) { return node.name == name; });
  return found == nodes_.end() ? nullptr : &*found;
}

std::string Members::get_url(const NodeConfig& node, MemberPortOffset offset) const {
  return (has_tls() ? "https://" : "http://") + format_address(node.host, node.port + offset);
}

std::string Members::get_listen_url(const NodeConfig& node, MemberPortOffset offset) const {
  return get_url({.host = node.listen_address, .port = node.port}, offset);
}

}  // namespace fta::catalog_member
