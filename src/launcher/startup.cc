// start_cluster: resolves the configuration, starts the nodes and waits for them.
#include <fcntl.h>

#include <boost/algorithm/string.hpp>

#include "backup/backup_directory.h"
#include "catalog/address_cache.h"
#include "catalog/backup_operations.h"
#include "catalog/catalog.h"
#include "catalog/member_history.h"
#include "catalog_member/members.h"
#include "catalog_member/postgresql.h"
#include "common/clock.h"
#include "common/settings.h"
#include "http/client.h"
#include "http/tls_context.h"
#include "launcher/config_files.h"
#include "launcher/credentials.h"
#include "launcher/host.h"
#include "launcher/member_commands.h"
#include "launcher/ports.h"
#include "launcher/setting_changes.h"
#include "launcher/topology.h"
#include "node/context.h"

namespace fta::launcher {
namespace {

constexpr double kPollIntervalS = 0.05;
constexpr double kEarlyFailureWindowS = 1;
constexpr double kCatchUpTimeoutS = 15;  // For the last standby without --wait, once writes succeed without it.
constexpr int kMaxMemberFailureCount = 5;
constexpr size_t kReplicaCount = 2;  // Of a write.
constexpr int64_t kLogExcerptBytes = 2000;

Status apply_overrides(Settings& settings, const UpOptions& options) {
  if (!options.config_file.empty()) FTA_TRY(apply_settings_file(settings, options.config_file));
  for (const std::string& assignment : options.assignments) FTA_TRY(apply_assignment(settings, assignment));
  // The nodes do not run in the caller's working directory.
  for (const auto& [key, value] : list_settings(settings)) {
    if (!value.is_string() || value == "") continue;
    const std::string path(value.get_string());
    if (key.ends_with("_file") || key.ends_with("_directory") ||
        (key.ends_with("_program") && boost::contains(path, "/"))) {
      FTA_TRY(assign_setting(settings, key, to_json(std::filesystem::absolute(path).string())));
    }
  }
  if (!settings.tls_certificate_file.empty() && settings.tls_ca_file.empty()) {
    return make_error(ErrorCode::invalid_argument, "tls_certificate_file requires tls_ca_file");
  }
  return {};
}

bool has_existing_catalog(const HostPlan& plan) {
  if (read_cluster_config(plan.directory)) return true;
  const auto secrets = auth::read_secrets(plan.config.secrets_directory);
  return secrets && std::ranges::any_of(catalog_member::Members(plan.config, *secrets).get_states(),
                                        [](const auto& entry) { return entry.second.term > 0; });
}

Result<HostPlan> plan_inventory_host(const UpOptions& options) {
  const auto override_settings = [&](Settings& settings) { return apply_overrides(settings, options); };
  HostPlan plan = FTA_TRY(read_inventory(options.inventory_file, options.host_name, override_settings));
  FTA_TRY(complete_topology(plan.config, /*is_new_cluster=*/false));
  if (const Status status = complete_topology(plan.config); !status && !has_existing_catalog(plan)) FTA_TRY(status);
  // The default storage class is created with the catalog, so another value would be ignored.
  const auto previous = read_cluster_config(plan.directory);
  if (previous && previous->settings.tape_copies != plan.config.settings.tape_copies) {
    return make_error(ErrorCode::invalid_argument,
                      "tape_copies of an existing cluster cannot change from {} to {}; see `fta class define`",
                      previous->settings.tape_copies, plan.config.settings.tape_copies);
  }
  if (previous) FTA_TRY(check_positional_defaults(plan, *previous));
  return plan;
}

Result<HostPlan> plan_local_cluster(const UpOptions& options) {
  std::error_code error;
  HostPlan plan{.directory = std::filesystem::weakly_canonical(std::filesystem::absolute(options.directory), error)};
  if (error) return make_error(ErrorCode::io_error, "{}: {}", options.directory.string(), error.message());
  const auto previous = read_cluster_config(plan.directory);
  if (!previous && previous.error().code != ErrorCode::not_found) FTA_TRY(previous);
  if (previous && previous->nodes.front().name != "catalog-0") {
    return make_error(ErrorCode::invalid_argument, "{} was started with --inventory", plan.directory.string());
  }
  Settings settings = previous ? FTA_TRY(get_remembered_settings(previous->settings, options)) : Settings();
  FTA_TRY(apply_overrides(settings, options));
  plan.config = FTA_TRY(make_local_topology(plan.directory, settings));
  if (previous) FTA_TRY(check_settings_change(previous->settings, plan.config.settings));
  for (const NodeConfig& node : plan.config.nodes) plan.node_names.push_back(node.name);
  return plan;
}

Status check_catalog_programs(const HostPlan& plan) {
  const Settings& settings = plan.config.settings;
  for (const NodeConfig& node : select_nodes(plan.config.nodes, Role::catalog)) {
    if (std::count(plan.node_names.begin(), plan.node_names.end(), node.name) == 0) continue;
    FTA_TRY(find_program(settings.postgresql_bin_directory + "/postgres"));
  }
  return {};
}

// A buffer node reads them only for its first third-party copy.
Status check_copy_authorities(const HostPlan& plan) {
  const std::string& path = plan.config.settings.third_party_copy_ca_file;
  const bool has_buffer_node = std::ranges::any_of(plan.config.nodes, [&](const NodeConfig& node) {
    return node.role == Role::buffer && std::ranges::count(plan.node_names, node.name) > 0;
  });
  if (has_buffer_node && !path.empty()) FTA_TRY(http::create_client_tls_context(path));
  return {};
}

// Sets plan.config.forbids_catalog_creation.
Status check_member_list(HostPlan& plan, const auth::Secrets& secrets, const UpOptions& options) {
  const ClusterConfig previous = read_cluster_config(plan.directory).value_or(ClusterConfig());
  const std::vector<NodeConfig> members = select_nodes(previous.nodes, Role::catalog);
  FTA_TRY(check_retained_members(plan.config, members, secrets));
  const bool is_catalog_down = FTA_TRY(check_catalog_is_listed(plan, members, secrets, options.updates_members));
  plan.config.forbids_catalog_creation =
      is_catalog_down || (previous.forbids_catalog_creation && previous.cluster_id == secrets.cluster_id);
  if (const Status status = catalog::MemberHistory::create_file(plan.config); !status) {
    fmt::print(stderr, "warning: the catalog's members will not be recorded: {}\n", status.error().message);
  }
  return {};
}

// Gives a local cluster its previous ports if they are free. Returns nullptr if running nodes hold the reservation.
Result<std::unique_ptr<PortReservation>> assign_ports(HostPlan& plan) {
  auto previous = Host::open(plan.directory);
  int first_port = previous ? previous->get_config().nodes.front().port : 0;
  std::unique_ptr<PortReservation> ports;
  if (previous && previous->has_running_node()) {
    if (to_json<TopologySettings>(previous->get_config().settings) != to_json<TopologySettings>(plan.config.settings)) {
      return make_error(ErrorCode::invalid_argument, "the cluster runs with other node counts; stop it first");
    }
  } else {
    if (previous) FTA_TRY(previous->kill_orphan_processes());
    ports = FTA_TRY(PortReservation::reserve(count_ports(plan.config), first_port));
    first_port = ports->get_first_port();
  }
  for (NodeConfig& node : plan.config.nodes) node.port += first_port;
  return ports;
}

// Returns the end of what the node has logged since it started.
std::string read_log_excerpt(const NodeStatus& node) {
  const auto log = File::open(node.log_path, O_RDONLY);
  if (!log) return log.error().message;
  std::string text(kLogExcerptBytes, '\0');
  const int64_t offset = std::max<int64_t>(0, log->get_size().value_or(0) - kLogExcerptBytes);
  text.resize(log->read_at(offset, text).value_or(0));
  if (offset > 0) text.erase(0, text.find('\n') + 1);
  return fmt::format("{} ends with:\n{}", node.log_path, boost::trim_copy(text));
}

bool has_base_backup(const NodeConfig& node) {
  if (!std::filesystem::exists(node.data_directory)) return false;
  const backup::PathList chains = backup::list_chains(node.data_directory);
  return !chains.empty() && !backup::list_bases(chains.back()).empty();
}

class Startup {
 public:
  Startup(Host& host, auth::Secrets secrets, std::vector<int> port_descriptors)
      : host_(host),
        members_(host.get_config(), std::move(secrets)),
        client_(node::make_client_options(host.get_config())),
        port_descriptors_(std::move(port_descriptors)) {}

  Status start_cluster_nodes(const UpOptions& options) {
    FTA_TRY(host_.kill_orphan_processes());
    for (const NodeStatus& node : host_.get_status().nodes) FTA_TRY(host_.clear_disk_alarm(node.name));
    FTA_TRY(start_nodes(true));
    if (options.updates_members)
      FTA_TRY(update_members(host_.get_config(), members_.get_secrets(), [&] { return check_processes(); }));
    const bool waits = options.inventory_file.empty() || options.waits_for_other_hosts;
    if (waits) FTA_TRY(wait_for(host_.get_config().settings.start_timeout_s, [&] { return check_catalog(false); }));
    if (!options.is_catalog_only) FTA_TRY(start_nodes(false));
    const double started_at_s = get_monotonic_s();
    if (!options.inventory_file.empty()) publish_backup_inventory();
    if (!waits) {
      sleep_for(std::max(0.0, started_at_s + kEarlyFailureWindowS - get_monotonic_s()));
      return check_processes();
    }
    for (const NodeConfig& node : host_.get_config().nodes) {
      if (node.role == Role::catalog || node.role == Role::backup || options.is_catalog_only) continue;
      FTA_TRY(wait_for(host_.get_config().settings.start_timeout_s, [&] { return check_node(node, options); }));
    }
    const auto check_redundancy = [&] {
      return check_catalog(true).and_then(
          [&] { return options.is_catalog_only ? Status() : check_backup_nodes(options); });
    };
    if (options.waits_for_other_hosts) return wait_for(host_.get_config().settings.start_timeout_s, check_redundancy);
    // Until the standbys have caught up, the catalog cannot fail over. A long clone or base backup must not fail the
    // start, though.
    const Status redundancy = wait_for(kCatchUpTimeoutS, check_redundancy);
    return redundancy || redundancy.error().code == ErrorCode::timeout ? Status() : redundancy;
  }

  const std::vector<NodeStatus*>& get_started_nodes() const { return started_nodes_; }

 private:
  Status start_nodes(bool is_catalog) {
    for (NodeStatus& node : host_.get_status().nodes) {
      if ((node.role == Role::catalog) != is_catalog) continue;
      if (node.is_paused) FTA_TRY(resume_processes({host_.get_tag(node)}));
      if (node.pid != 0 || host_.is_blocked_by_disk(node)) continue;
      started_nodes_.push_back(&node);
      FTA_TRY(host_.start_node(node, port_descriptors_));
    }
    return host_.save_status();
  }

  // For an edit that starts no process. If it fails, the next `up`, primary or backup node records the list.
  void publish_backup_inventory() const {
    catalog::Catalog catalog(host_.get_config(), {.waits_for_backup = false});
    std::ignore = catalog.call(catalog::make_backup_inventory(host_.get_config()), kEarlyFailureWindowS);
  }

  Status check_processes() {
    host_.scan_processes();
    std::erase_if(started_nodes_, [&](const NodeStatus* node) { return host_.record_start_fault(*node); });
    for (const NodeStatus* node : started_nodes_) {
      if (node->pid == 0)
        return make_error(ErrorCode::internal, "{} has exited. {}", node->name, read_log_excerpt(*node));
    }
    return {};
  }

  // Repeats `check` for as long as its error is retryable.
  Status wait_for(double timeout_s, const std::function<Status()>& check) {
    const double deadline_s = get_monotonic_s() + timeout_s;
    while (true) {
      Status status = check();
      if (status || !status.error().is_retryable()) return status;
      FTA_TRY(check_processes());
      if (get_monotonic_s() > deadline_s) {
        return make_error(ErrorCode::timeout, "not ready after {} s: {}", timeout_s, status.error().message);
      }
      sleep_for(kPollIntervalS);
    }
  }

  Status check_catalog(bool needs_redundancy) {
    const auto states = members_.get_states();
    std::string messages;
    bool has_primary = false;
    for (const auto& [name, state] : states) {
      if (const auto node = host_.find_node(name); node && state.failure_count >= kMaxMemberFailureCount) {
        return make_error(ErrorCode::internal, "{}: {}. {}", name, state.message, read_log_excerpt(**node));
      }
      if (state.needs_existing_catalog)
        return make_error(ErrorCode::precondition_failed, "{}: {}", name, state.message);
      has_primary |= state.is_primary;
      messages += fmt::format("; {}: {}", name,
                              state.verification.damage.empty() ? state.message : describe_finding(state.verification));
    }
    if (!has_primary) {
      return make_error(ErrorCode::unavailable, "the catalog has no primary; {} members answer{}", states.size(),
                        messages);
    }
    for (const NodeConfig& node : members_.get_nodes()) {
      const auto state = states.find(node.name);
      if (!needs_redundancy || (state != states.end() && state->second.is_current &&
                                catalog_member::has_finished_verification(node.name, states)))
        continue;
      return make_error(ErrorCode::unavailable, "catalog member {} {}", node.name,
                        state == states.end() ? "does not answer" : "has not caught up or is not verified");
    }
    return {};
  }

  Status check_backup_nodes(const UpOptions& options) const {
    const auto states = members_.get_states();
    const auto primary = std::ranges::find_if(states, [](const auto& entry) { return entry.second.is_primary; });
    if (primary == states.end()) return make_error(ErrorCode::unavailable, "the catalog has no primary");
    for (const NodeConfig& node : members_.get_backup_nodes()) {
      if (!options.waits_for_other_hosts && !host_.read_disk_alarm(node.name).empty()) continue;
      const std::string sql = fmt::format(
          "SELECT state FROM pg_stat_replication JOIN pg_replication_slots ON pid = active_pid WHERE slot_name = '{}'",
          catalog_member::get_slot_name(node));
      const auto connection =
          FTA_TRY(catalog_member::connect_as_superuser(members_, *members_.find_node(primary->first)));
      if (FTA_TRY(connection->execute_sql(sql, {}, catalog::make_deadline_check(catalog_member::kQueryTimeoutS))) !=
          "streaming") {
        return make_error(ErrorCode::unavailable, "backup node {} does not stream the current WAL", node.name);
      }
      if (host_.find_node(node.name) && !has_base_backup(node)) {
        return make_error(ErrorCode::unavailable, "backup node {} has no base backup yet", node.name);
      }
    }
    return {};
  }

  // Only --wait needs a node that waits for its disk, as long as a write can succeed without it.
  Status check_node(const NodeConfig& node, const UpOptions& options) const {
    Status health = check_health(node);
    if (health) return health;
    const std::string alarm = host_.read_disk_alarm(node.name);
    if (!options.waits_for_other_hosts) {
      FTA_TRY(check_disk_count(Role::buffer, kReplicaCount));
      if (host_.get_config().settings.backup_is_synchronous) FTA_TRY(check_disk_count(Role::backup, 1));
    }
    if (alarm.empty()) return health;
    return options.waits_for_other_hosts ? make_error(ErrorCode::unavailable, "{}: {}", node.name, alarm) : Status();
  }

  Status check_disk_count(Role role, size_t required_count) const {
    const std::vector<NodeConfig> nodes = select_nodes(host_.get_config().nodes, role);
    std::vector<std::string> alarms;
    for (const NodeConfig& node : nodes) {
      const std::string alarm = host_.read_disk_alarm(node.name);
      if (!alarm.empty()) alarms.push_back(fmt::format("{}: {}", node.name, alarm));
    }
    if (alarms.empty() || nodes.size() - alarms.size() >= required_count) return {};
    return make_error(ErrorCode::precondition_failed, "a write needs {} of the {} nodes\n{}", required_count,
                      get_name(role), fmt::join(alarms, "\n"));
  }

  Status check_health(const NodeConfig& node) const { return node::check_health(client_, host_.get_config(), node); }

  Host& host_;
  const catalog_member::Members members_;
  const http::Client client_;
  const std::vector<int> port_descriptors_;
  std::vector<NodeStatus*> started_nodes_;
};

}  // namespace

Result<ClusterStatus> start_cluster(const UpOptions& options) {
  const bool is_local = options.inventory_file.empty();
  HostPlan plan = FTA_TRY(is_local ? plan_local_cluster(options) : plan_inventory_host(options));
  FTA_TRY(check_catalog_programs(plan));
  FTA_TRY(create_synced_directories(plan.directory));
  const File lock = FTA_TRY(Host::lock(plan.directory));
  if (is_local && !read_cluster_config(plan.directory)) FTA_TRY(auth::create_secrets(plan.config.secrets_directory));
  const auto ports = is_local ? FTA_TRY(assign_ports(plan)) : nullptr;
  // The nodes that are down must start even while an edit waits for this machine's restart.
  auto previous = Host::open(plan.directory);
  if (previous && !is_local) FTA_TRY(check_original_is_stopped(*previous, plan));
  const auto deferred_changes = previous ? FTA_TRY(defer_changes(*previous, plan)) : std::vector<std::string>();
  auth::Secrets secrets = FTA_TRY(auth::read_secrets(plan.config.secrets_directory));
  plan.config.cluster_id = secrets.cluster_id;
  plan.config.catalog_password = secrets.catalog_password;
  plan.config.inventory_version = compute_inventory_version(plan, options);
  if (!is_local) FTA_TRY(check_member_list(plan, secrets, options));
  const bool was_running = previous && previous->has_running_node();
  if (!was_running) FTA_TRY(check_copy_authorities(plan));
  if (previous && !is_local) {
    FTA_TRY(stop_unlisted_backup_nodes(*previous, plan));
    FTA_TRY(previous->kill_orphan_processes());  // Host::create forgets an unlisted node that is down.
  }

  if (previous && catalog::list_member_addresses(previous->get_config()) != catalog::list_member_addresses(plan.config))
    FTA_TRY(catalog::clear_address_cache(plan.directory));

  Host host = FTA_TRY(Host::create(plan.directory, plan.config, plan.node_names));
  Startup startup(host, std::move(secrets), ports ? ports->get_descriptors() : std::vector<int>());
  if (Status status = startup.start_cluster_nodes(options); !status) {
    // The cause can be on another host, and stopping this one's nodes too could stop the service.
    if ((options.waits_for_other_hosts || options.updates_members) && status.error().code == ErrorCode::timeout) {
      return make_error(ErrorCode::timeout, "{}\nThe nodes keep running.", status.error().message);
    }
    const Status cleanup = host.stop_nodes(startup.get_started_nodes()).and_then([&] {
      return is_local ? restore_settings(plan.directory, previous ? previous->get_config().settings : Settings())
                      : Status();
    });
    if (!cleanup) status.error().message += "\nStopping the nodes failed too: " + cleanup.error().message;
    return tl::unexpected(status.error());
  }
  host.get_status() = FTA_TRY(get_cluster_status(plan.directory));
  if (!previous || previous->get_status().admin_token != host.get_status().admin_token) {
    FTA_TRY(update_new_admin_token(host));
  }
  FTA_TRY(host.save_status());
  if (was_running) FTA_TRY(copy_member_certificates(*previous));
  if (!deferred_changes.empty()) {
    return make_error(ErrorCode::precondition_failed,
                      "these changes are not applied, because this machine's nodes are running:\n  {}\n"
                      "To apply them to this cluster directory, stop it first: fta cluster down --dir {}",
                      fmt::join(deferred_changes, "\n  "), plan.directory.string());
  }
  if (is_local) FTA_TRY(save_config_file_keys(options));
  return host.get_status();
}

}  // namespace fta::launcher
