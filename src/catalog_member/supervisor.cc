#include "catalog_member/supervisor.h"

#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include "auth/crypto.h"
#include "catalog_member/copy_replacement.h"
#include "catalog_member/member_certificates.h"
#include "catalog_member/member_process.h"
#include "catalog_member/order_executor.h"
#include "catalog_member/server_log.h"
#include "catalog_member/server_watchdog.h"
#include "catalog_member/wal_transfer.h"
#include "catalog_server/liveness.h"
#include "catalog_server/server.h"
#include "common/clock.h"
#include "common/fault_point.h"
#include "http/server.h"

namespace fta::catalog_member {
namespace {

constexpr size_t kMaxRequestBytes = 1 << 16;
constexpr double kUnreachableTimeoutS = 10;

using MemberStates = std::map<std::string, MemberState>;

VerifierOptions make_verifier_options(const Members& members, const NodeConfig& node, const MemberDirectory& directory,
                                      const std::function<void(const MemberStates&)>& observe_states) {
  VerifierOptions options{.name = node.name,
                          .data_directory = directory.get_path(Postgresql::kDataDirectory),
                          .interval_s = members.get_settings().catalog_verify_interval_s};
  options.get_members = [&members] {
    std::map<std::string, ConnectionParameters> parameters;
    for (const NodeConfig& member : members.get_nodes()) {
      parameters[member.name] = make_superuser_parameters(members, member);
      parameters[member.name]["dbname"] = "fta";
    }
    return parameters;
  };
  options.get_peer_states = [&members, observe_states] {
    const MemberStates member_states = members.get_states();
    observe_states(member_states);
    PeerStates states;
    for (const auto& [name, state] : member_states) states[name] = state.verification;
    return states;
  };
  return options;
}

// Connects the election, its executor and the verifier, and answers the requests of other members and of operators.
class Supervisor {
 public:
  Supervisor(const ClusterConfig& config, Members& members, const NodeConfig& node, const MemberDirectory& directory,
             const catalog::MemberHistory& history)
      : config_(config),
        members_(members),
        node_(node),
        directory_(directory),
        history_(history),
        verifier_(
            make_verifier_options(members, node, directory, std::bind_front(&Supervisor::check_reachability, this))) {}

  Status supervise_member(const std::stop_token& stop);

 private:
  Status handle_request(http::Exchange& exchange);
  void announce_role(const ElectionStatus& status);
  void check_reachability(const MemberStates& states);
  bool has_catalog_existed() const;
  void report_state(ServerLog& log, const ExecutorState& state);
  MemberState get_member_state();
  bool should_replace_copy(const std::string& primary, int stall_count);

  const ClusterConfig& config_;
  Members& members_;
  const NodeConfig& node_;
  const MemberDirectory& directory_;
  const catalog::MemberHistory& history_;
  std::atomic<double> unreachable_since_s_ = INFINITY;
  Verifier verifier_;
  std::mutex mutex_;
  ExecutorState executor_state_;
  std::unique_ptr<catalog_server::Server> catalog_server_;
  std::unique_ptr<ElectionRunner> runner_;
  std::optional<ServerWatchdog> watchdog_;
  std::optional<WalTransfer> wal_transfer_;
};

Status Supervisor::supervise_member(const std::stop_token& stop) {
  const auto log = FTA_TRY(ServerLog::start(verifier_));
  Postgresql postgresql(members_, node_, directory_, log->get_descriptor());
  FTA_TRY(postgresql.check_version());
  FTA_TRY(postgresql.prepare_directory());
  catalog_server::ServerOptions server_options{config_, node_, make_superuser_parameters(members_, node_)};
  server_options.create_extension = catalog_server::make_liveness_factory(config_.settings);
  catalog_server_ = FTA_TRY(catalog_server::Server::start(std::move(server_options)));
  runner_ = FTA_TRY(ElectionRunner::start(members_, node_, directory_, history_, postgresql.is_new(),
                                          std::bind_front(&Supervisor::announce_role, this)));
  watchdog_.emplace(members_, node_, *runner_);
  wal_transfer_.emplace(members_, *runner_, postgresql.get_wal_path());
  const Settings& settings = members_.get_settings();
  const auto server = FTA_TRY(http::Server::start({.listen_address = node_.listen_address,
                                                   .port = node_.port + kSupervisorPort,
                                                   .max_connections = 1024,
                                                   .evicts_unauthenticated_connections = true,
                                                   .tls_certificate_file = settings.tls_certificate_file,
                                                   .tls_key_file = settings.tls_key_file,
                                                   .allow_plaintext = settings.allow_plaintext},
                                                  [&](http::Exchange& exchange) { return handle_request(exchange); }));
  const std::jthread tls_watcher =
      watch_tls_copies(directory_, *server, std::bind_front(&Verifier::set_tls_alarm, &verifier_));
  return OrderExecutor(members_, directory_, postgresql, *runner_,
                       {std::bind_front(&Supervisor::report_state, this, std::ref(*log)),
                        std::bind_front(&Supervisor::should_replace_copy, this),
                        [this] {
                          return std::ranges::any_of(members_.get_states(), [](const auto& entry) {
                            return !entry.second.verification.dispute.empty();
                          });
                        },
                        [&] { return log->get_wal_wait_count(); }, [this] { return watchdog_->take_fault(); },
                        std::bind_front(&WalTransfer::fetch_wal_files, &*wal_transfer_)})
      .execute_orders(stop);
}

void Supervisor::announce_role(const ElectionStatus& status) {
  std::vector<NodeConfig> nodes = members_.get_nodes();
  std::erase_if(nodes,
                [&](const NodeConfig& node) { return std::ranges::count(status.members.names, node.name) == 0; });
  catalog_server_->set_role({status.term, status.role == ElectionRole::primary, std::move(nodes)});
}

Status Supervisor::handle_request(http::Exchange& exchange) {
  const std::string expected = "Bearer " + members_.get_secrets().supervisor_token;
  if (!auth::equals_in_constant_time(exchange.get_request().headers.get("Authorization"), expected)) {
    return make_error(ErrorCode::unauthenticated, "the supervisor token is missing or wrong");
  }
  const std::string& path = exchange.get_request().path;
  if (path.starts_with(WalTransfer::kPathPrefix)) {
    std::string content = FTA_TRY(exchange.read_body(WalTransfer::kMaxRequestBytes));
    std::string response = FTA_TRY(wal_transfer_->handle_request(path, std::move(content)));
    return exchange.send_response({200, {}, std::move(response)});
  }
  const std::string body = FTA_TRY(exchange.read_body(kMaxRequestBytes));
  if (path == "/election") {
    return exchange.respond_json(runner_->exchange_messages(FTA_TRY(parse_json<ElectionEnvelope>(body))));
  }
  if (path == "/switchover") {
    FTA_TRY(runner_->update_election(std::mem_fn(&Election::request_switchover)));
  } else if (path == "/members") {
    const auto names = FTA_TRY(parse_json<std::vector<std::string>>(body));
    FTA_TRY(runner_->update_election([&](Election& election) { return election.request_members(names); }));
  } else if (path == "/force") {
    spdlog::warn("an operator allows an election without the absent members");
    runner_->update_election(std::mem_fn(&Election::force_quorum));
  } else if (path == "/trust") {
    verifier_.trust_member(FTA_TRY(parse_json<std::string>(body)));
  } else if (path != "/state") {
    return make_error(ErrorCode::not_found, "unknown path");
  }
  return exchange.respond_json(get_member_state());
}

// Every node connects to every member, so a primary with far fewer clients than a standby is cut off from the others.
void Supervisor::check_reachability(const MemberStates& states) {
  const auto own = states.find(node_.name);
  const auto standby = std::ranges::find_if(states, [&](const auto& entry) {
    return own != states.end() && own->second.is_primary && entry.second.is_current &&
           entry.second.client_count > 2 * own->second.client_count;
  });
  if (standby == states.end()) {
    unreachable_since_s_ = INFINITY;
  } else if (std::isinf(unreachable_since_s_)) {
    spdlog::warn("{} clients reach this primary, but {} reach {}", own->second.client_count,
                 standby->second.client_count, standby->first);
    unreachable_since_s_ = get_monotonic_s();
  }
}

// Members are recorded only after a catalog has elected a primary, so an interrupted first start can still finish.
bool Supervisor::has_catalog_existed() const {
  const Result<AddressBook> recorded_members = history_.read_members();
  return config_.forbids_catalog_creation || !recorded_members || !recorded_members->empty();
}

void Supervisor::report_state(ServerLog& log, const ExecutorState& state) {
  ServerState server = state.server;
  // A server that only waits for a quorum, as during a clone, has not stalled.
  server.is_stalled =
      std::min(catalog_server_->get_stall_s(), runner_->get_committing_duration_s()) > Election::kResignTimeoutS ||
      get_monotonic_s() > unreachable_since_s_ + kUnreachableTimeoutS;
  server.is_disk_full = directory_.is_disk_full();
  if (state.order.kind != OrderKind::lead) log.get_wal_read_errors().clear();
  server.has_unreadable_wal = log.get_wal_read_errors().has_lasting_error();
  server.forbids_creation = server.is_empty && has_catalog_existed();
  server.unreachable_names = watchdog_->list_unreachable_members();
  verifier_.record_copy_number(server.copy_number);
  server.is_verified = verifier_.get_state().is_verified;
  catalog_server_->set_verified(server.is_verified);
  runner_->update_election([&](Election& election) { election.record_server_state(server); });
  {
    const std::lock_guard lock(mutex_);
    executor_state_ = state;
    executor_state_.server = server;
  }
  const ElectionStatus own = runner_->update_election(std::mem_fn(&Election::get_status));
  const auto peers = runner_->update_election(std::mem_fn(&Election::list_live_peers));
  const bool is_primary = own.role == ElectionRole::primary;
  const bool is_following = state.order.kind == OrderKind::follow;
  // The election mirrors only the members in this member's own list, so it must not wait for any other.
  const bool is_behind =
      is_following ? server.progress != OrderProgress::done || !own.is_caught_up || server.position.timeline != own.term
                   : !is_primary && std::ranges::any_of(peers, [&](const ElectionStatus& peer) {
                       return peer.is_running && peer.position > server.position &&
                              std::ranges::count(own.members.names, peer.name) > 0;
                     });
  CopyStatus copy_status = server.is_running && !is_behind ? CopyStatus::comparable : CopyStatus::behind;
  if (server.is_empty || (copy_status == CopyStatus::behind && state.is_unable_to_catch_up))
    copy_status = CopyStatus::absent;
  verifier_.set_situation(copy_status, is_primary, is_primary || is_following);
  if (!is_primary && !is_following && runner_->update_election(std::mem_fn(&Election::has_forced_member))) {
    verifier_.ignore_absent_members();
  }
}

MemberState Supervisor::get_member_state() {
  MemberState state{.verification = verifier_.get_state(), .members = members_.get_nodes()};
  state.client_count = catalog_server_->get_client_count();
  const std::lock_guard lock(mutex_);
  runner_->update_election([&](const Election& election) {
    const ElectionStatus status = election.get_status();
    const Order& order = election.get_order();
    const bool is_following = order.kind == OrderKind::follow && order == executor_state_.order &&
                              executor_state_.server.progress == OrderProgress::done;
    state.term = status.term;
    state.needs_existing_catalog = election.get_wait_reason() == Election::kCreationForbiddenReason;
    state.member_names = status.members.names;
    state.is_primary = election.is_established_primary() && runner_->has_recent_commit();
    state.is_current = state.is_primary || (is_following && status.has_leader && status.is_caught_up &&
                                            status.is_running && status.position.timeline == status.term);
    state.message = executor_state_.problem.empty() ? election.get_wait_reason() : executor_state_.problem;
    if (order.kind == OrderKind::follow && !status.has_leader) state.message = election.get_wait_reason();
    if (order.kind == OrderKind::lead) state.message = state.is_primary ? "" : "elected, waiting for a quorum commit";
  });
  state.failure_count = state.term == 0 ? executor_state_.failure_count : 0;
  state.verification.is_verified &= executor_state_.server.is_verified;  // As the election knows it.
  state.stall_count = executor_state_.stall_count;
  return state;
}

bool Supervisor::should_replace_copy(const std::string& primary, int stall_count) {
  if (!verifier_.is_copy_damaged() && stall_count < kRebuildStallCount) return false;
  return can_discard_copy(node_.name, stall_count, primary, members_.get_states());
}

}  // namespace

Status run_catalog_member(const std::filesystem::path& config_path, const std::string& name) {
  ClusterConfig config = FTA_TRY(load_cluster_config(config_path));
  auth::Secrets secrets = FTA_TRY(auth::read_secrets(config.secrets_directory));
  const auto node = std::find_if(config.nodes.begin(), config.nodes.end(), [&](const NodeConfig& candidate) {
    return candidate.name == name && candidate.role == Role::catalog;
  });
  if (node == config.nodes.end()) return make_error(ErrorCode::not_found, "no catalog member is named {}", name);
  ::umask(077);
  const auto history = FTA_TRY(catalog::MemberHistory::open_file(config));
  const MemberDirectory directory = FTA_TRY(MemberDirectory::enter_directory(*node, config.settings));
  FTA_TRY(configure_member_process(directory));
  set_fault_directory(directory.get_path("faults"));
  std::stop_source stop;
  const std::jthread signal_thread = watch_stop_signals(stop);
  Members members(config, std::move(secrets));
  return Supervisor(config, members, *node, directory, history).supervise_member(stop.get_token());
}

}  // namespace fta::catalog_member
