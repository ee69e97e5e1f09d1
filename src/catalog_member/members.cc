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
      node_lists_{select_nodes(config.nodes, Role::catalog)},
      backup_nodes_(select_nodes(config.nodes, Role::backup)),
      client_(
          {.connect_timeout_s = kCallTimeoutS, .io_timeout_s = kCallTimeoutS, .tls_ca_file = settings_.tls_ca_file}) {}

std::vector<NodeConfig> Members::get_nodes() const {
  const std::lock_guard lock(mutex_);
  return node_lists_.front();
}

std::vector<std::string> Members::get_sorted_names() const {
  std::vector<std::string> names;
  for (const NodeConfig& node : get_nodes()) names.push_back(node.name);
  std::ranges::sort(names);
  return names;
}

void Members::set_nodes(std::vector<NodeConfig> nodes) {
  const std::lock_guard lock(mutex_);
  const auto known = std::ranges::find(node_lists_, to_json(nodes), to_json<std::vector<NodeConfig>>);
  if (known == node_lists_.end()) {
    node_lists_.push_front(std::move(nodes));
  } else {
    node_lists_.splice(node_lists_.begin(), node_lists_, known);
  }
}

const NodeConfig* Members::find_node(std::string_view name) const {
  const std::lock_guard lock(mutex_);
  const auto found = std::ranges::find(node_lists_.front(), name, &NodeConfig::name);
  return found == node_lists_.front().end() ? nullptr : &*found;
}

http::ClientRequest Members::make_request(const NodeConfig& node, const std::string& path) const {
  return {.method = "POST",
          .url = get_url(node, kSupervisorPort) + path,
          .headers = {{"Authorization", "Bearer " + secrets_.supervisor_token}, {"Idempotency-Key", "repeatable"}}};
}

std::string Members::get_url(const NodeConfig& node, MemberPortOffset offset) const {
  return (has_tls() ? "https://" : "http://") + format_address(node.host, node.port + offset);
}

}  // namespace fta::catalog_member
