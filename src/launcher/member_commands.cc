#include "launcher/member_commands.h"

#include "catalog_member/members.h"
#include "common/clock.h"
#include "launcher/cluster.h"
#include "node/context.h"

namespace fta::launcher {
namespace {

using catalog_member::Members;
using catalog_member::MemberState;

constexpr double kSwitchoverTimeoutS = 30;
constexpr double kSwitchoverRetryS = 5;  // The members ping each other again within 3 s.
constexpr double kPollIntervalS = 0.02;
constexpr double kUpdateIntervalS = 0.1;

Status command_member(const std::filesystem::path& directory, const std::string& name,
                      const std::function<Status(const Members&, const NodeConfig&)>& run) {
  const ClusterConfig config = FTA_TRY(read_cluster_config(directory));
  const Members members(config, FTA_TRY(auth::read_secrets(config.secrets_directory)));
  const NodeConfig* node = members.find_node(name);
  if (node == nullptr) return make_error(ErrorCode::not_found, "no catalog member is named \"{}\"", name);
  return run(members, *node);
}

// A switchover restarts the primary, so commits would stop until another member had recovered. A member that has
// stalled, or is still recovering at the timeout, must not prevent the switchover.
void wait_for_recovering_members(const Members& members, const std::string& successor) {
  for (const double deadline_s = get_monotonic_s() + kSwitchoverTimeoutS; get_monotonic_s() < deadline_s;
       sleep_for(kUpdateIntervalS)) {
    const std::map<std::string, MemberState> states = members.get_states();
    const auto own = states.find(successor);
    if (own == states.end() || !own->second.is_current || own->second.is_primary) return;
    const bool has_primary = std::ranges::any_of(states, [](const auto& entry) { return entry.second.is_primary; });
    const bool has_recovering_member = std::ranges::any_of(
        states, [](const auto& entry) { return !entry.second.is_current && entry.second.stall_count == 0; });
    if (!has_primary || !has_recovering_member) return;
  }
}

Result<MemberState> request_switchover(const Members& members, const NodeConfig& node) {
  for (const double deadline_s = get_monotonic_s() + kSwitchoverRetryS;; sleep_for(kUpdateIntervalS)) {
    Result<MemberState> state = members.call<MemberState>(node, "/switchover");
    if (state || !state.error().is_retryable() || get_monotonic_s() > deadline_s) return state;
  }
}

// Returns the name of a running node of this cluster, or "". A node answers only once it has joined a catalog. With
// `must_be_connected`, that catalog must have answered it within lease_timeout_s.
std::string find_joined_node(const ClusterConfig& config, const http::Client& client, bool must_be_connected) {
  const std::string query =
      http::format_query({{"cluster_id", config.cluster_id}, {"catalog", must_be_connected ? "connected" : ""}});
  std::map<std::string, std::future<bool>> calls;
  for (const NodeConfig& node : config.nodes) {
    if (node.role == Role::catalog || node.role == Role::backup) continue;
    calls[node.name] = std::async(std::launch::async, [&] {
      const auto response = client.send({.url = get_node_url(config, node) + "/healthz" + query});
      return response && response->is_success();
    });
  }
  for (auto& [name, has_answered] : calls) {
    if (has_answered.get()) return name;
  }
  return "";
}

// Returns what keeps a member of `names` from being added to the list of `primary`, or "" if nothing does.
std::string find_join_problem(const std::vector<std::string>& names, const MemberState& primary,
                              const std::map<std::string, MemberState>& states) {
  bool is_catching_up = false;
  for (const std::string& name : names) {
    if (std::ranges::count(primary.member_names, name) > 0) continue;
    if (!states.contains(name)) return name + " does not answer";
    const MemberState& state = states.at(name);
    if (!state.message.empty()) return fmt::format("{}: {}", name, state.message);
    is_catching_up |= !state.is_current;
  }
  return is_catching_up ? "" : fmt::format("the members are still {}", fmt::join(primary.member_names, ", "));
}

}  // namespace

Status update_members(const ClusterConfig& config, const auth::Secrets& secrets,
                      const std::function<Status()>& check_processes) {
  Members members(config, secrets);
  const std::vector<std::string> names = members.get_sorted_names();
  if (names.size() < 3) return make_error(ErrorCode::invalid_argument, "--update-members needs at least three members");
  std::vector<std::string> current_names;
  double progress_at_s = get_monotonic_s();
  std::string problem;
  while (true) {
    const std::map<std::string, MemberState> states = members.get_states();
    for (const auto& [name, state] : states) {
      // The primary can be a member that the inventory no longer has.
      for (const NodeConfig& node : state.members) {
        if (members.find_node(node.name) != nullptr) continue;
        std::vector<NodeConfig> nodes = members.get_nodes();
        nodes.push_back(node);
        members.set_nodes(std::move(nodes));
      }
      if (!state.is_primary) continue;
      // Also if the list is already right, to replace an earlier request.
      const auto answer = members.call<MemberState>(*members.find_node(name), "/members", to_json(names));
      if (answer && answer->member_names == names) return {};
      problem = answer ? find_join_problem(names, state, states) : answer.error().message;
      if (std::exchange(current_names, state.member_names) != state.member_names || problem.empty())
        progress_at_s = get_monotonic_s();
    }
    FTA_TRY(check_processes());
    if (get_monotonic_s() > progress_at_s + config.settings.start_timeout_s) {
      return make_error(ErrorCode::timeout, "--update-members has made no progress for start_timeout_s={}: {}",
                        config.settings.start_timeout_s, problem.empty() ? "the catalog has no primary" : problem);
    }
    sleep_for(kUpdateIntervalS);
  }
}

Result<bool> check_catalog_is_listed(const HostPlan& plan, const std::vector<NodeConfig>& previous_members,
                                     const auth::Secrets& secrets, bool updates_members) {
  const Members members(plan.config, secrets);
  const auto is_listed = [&](const std::string& name) { return members.find_node(name) != nullptr; };
  if (std::ranges::none_of(plan.node_names, is_listed) ||
      std::ranges::any_of(previous_members, is_listed, &NodeConfig::name)) {
    return false;
  }
  std::string evidence = "--update-members changes an existing catalog";
  if (!updates_members && find_joined_node(plan.config, members.get_client(), false).empty()) return false;
  if (std::ranges::any_of(members.get_states(), [](const auto& entry) { return entry.second.term > 0; })) return false;
  if (!updates_members) {
    sleep_for(plan.config.settings.lease_timeout_s);  // The catalog can have been lost a moment ago.
    const std::string node_name = find_joined_node(plan.config, members.get_client(), true);
    if (node_name.empty()) return true;
    evidence = fmt::format("the running node {} is connected to a catalog", node_name);
  }
  return make_error(
      ErrorCode::invalid_argument,
      "{}, but none of the inventory's members {} answers with one, so they could create a second catalog; "
      "keep a majority of the current members in the inventory, and start them first",
      evidence, fmt::join(members.get_sorted_names(), ", "));
}

Status check_retained_members(const ClusterConfig& config, const std::vector<NodeConfig>& previous_members,
                              const auth::Secrets& secrets) {
  Members members(config, secrets);
  const std::vector<NodeConfig> listed = members.get_nodes();
  if (to_json(listed) == to_json(previous_members)) return {};
  std::map<std::string, MemberState> states = members.get_states();
  members.set_nodes(previous_members);
  states.merge(members.get_states());
  for (const auto& [name, state] : states) {
    const size_t retained_count = std::ranges::count_if(listed, [&names = state.member_names](const NodeConfig& node) {
      return std::ranges::count(names, node.name) > 0;
    });
    if (!state.is_current || retained_count > state.member_names.size() / 2) continue;
    return make_error(
        ErrorCode::invalid_argument,
        "the inventory keeps {} of the catalog members {}, and must keep a majority; replace them in steps",
        retained_count, fmt::join(state.member_names, ", "));
  }
  return {};
}

Status switch_primary(const std::filesystem::path& directory, const std::string& name) {
  return command_member(directory, name, [&](const Members& members, const NodeConfig& node) -> Status {
    wait_for_recovering_members(members, name);
    MemberState state = FTA_TRY(request_switchover(members, node));
    const double deadline_s = get_monotonic_s() + kSwitchoverTimeoutS;
    while (!state.is_primary) {
      if (state.is_current) return make_error(ErrorCode::unavailable, "another member has won term {}", state.term);
      if (get_monotonic_s() > deadline_s) {
        return make_error(ErrorCode::timeout, "{} is not the primary after {} s: {}", name, kSwitchoverTimeoutS,
                          state.message);
      }
      sleep_for(kPollIntervalS);
      state = members.call<MemberState>(node, "/state").value_or(state);
    }
    return {};
  });
}

Status force_promotion(const std::filesystem::path& directory, const std::string& name) {
  return command_member(directory, name, [&](const Members& members, const NodeConfig& node) -> Status {
    FTA_TRY(members.call<MemberState>(node, "/force"));
    return {};
  });
}

Status trust_member(const std::filesystem::path& directory, const std::string& name) {
  return command_member(directory, name, [&](const Members& members, const NodeConfig& node) -> Status {
    if (FTA_TRY(members.call<MemberState>(node, "/state")).verification.origin.empty()) {
      return make_error(ErrorCode::invalid_argument, "catalog member {} has no open copy of the catalog", name);
    }
    if (members.call_all<MemberState>("/trust", to_json(name)).contains(name)) return {};
    return make_error(ErrorCode::unavailable, "catalog member {} does not answer", name);
  });
}

}  // namespace fta::launcher
