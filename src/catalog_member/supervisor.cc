#include "catalog_member/supervisor.h"

#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <csignal>

#include "auth/crypto.h"
#include "catalog_member/election.h"
#include "catalog_member/etcd_member.h"
#include "catalog_member/member_process.h"
#include "catalog_member/patroni.h"
#include "catalog_member/server_log.h"
#include "catalog_member/stall_detector.h"
#include "common/clock.h"
#include "common/process.h"
#include "http/server.h"

namespace fta::catalog_member {
namespace {

constexpr double kUnstableIntervalS = 0.1;
constexpr double kStableIntervalS = 1;
constexpr double kSynchronousStandbyPriorityS = 2;  // Its exclusive time to take an absent leader key.
constexpr double kStateLifetimeS = 4;               // After a pause, the last state is not reported.
constexpr double kProgressSampleIntervalS = 1;
constexpr int kMinStallTimeoutS = 10;
constexpr int kRebuildStallCount = 2;  // The first stall only restarts the member.
constexpr int kMaxDeferredStallCount = 4;
constexpr const char* kSystemIdLabel = "Database system identifier";

VerifierOptions make_verifier_options(const Members& members, const NodeConfig& node,
                                      const MemberDirectory& directory) {
  VerifierOptions options{.name = node.name,
                          .data_directory = directory.get_path(Postgresql::kDataDirectory),
                          .interval_s = members.get_settings().catalog_verify_interval_s};
  for (const NodeConfig& member : members.get_nodes()) {
    options.members[member.name] = make_superuser_parameters(members, member);
    options.members[member.name]["dbname"] = "fta";
  }
  options.get_peer_states = [&members] {
    PeerStates states;
    for (const auto& [name, state] : members.get_states()) states[name] = state.verification;
    return states;
  };
  return options;
}

class Supervisor {
 public:
  Supervisor(const Members& members, const NodeConfig& node, const MemberDirectory& directory)
      : members_(members),
        node_(node),
        directory_(directory),
        postgresql_(members, node, directory),
        etcd_(members, node, directory),
        verifier_(make_verifier_options(members, node, directory)),
        election_(members, node, postgresql_, etcd_.get_client(), verifier_),
        // After a refused promotion, Patroni waits for the lifetime of the leader key.
        stall_detector_(std::max(kMinStallTimeoutS, 2 * members.get_settings().catalog_leader_ttl_s)) {}

  Status handle_request(http::Exchange& exchange);
  Status supervise_member(const std::stop_token& stop);

 private:
  Status run_programs(const std::stop_token& stop);
  Result<bool> initialize_if_all_empty();
  Status prepare_etcd_keys();
  Status monitor_member(const std::stop_token& stop);
  Status reconcile_with_leader(const EtcdEntry& leader, const EtcdEntry& sync_entry);
  Status replace_damaged_copy(const NodeConfig& primary);
  Status follow_primary(const NodeConfig& primary, const std::optional<WalState>& own);
  Status run_election(const EtcdEntry& sync_entry, const std::optional<WalState>& own, bool has_sync_standby);
  Status check_progress(bool is_in_expected_state, const std::optional<WalState>& own, std::string_view problem);
  Result<const NodeConfig*> find_other_primary();
  bool can_discard_data(const NodeConfig& primary);
  void update_state(const std::function<void(MemberState&)>& update);
  void set_message(const std::string& message);

  const Members& members_;
  const NodeConfig& node_;
  const MemberDirectory& directory_;
  Postgresql postgresql_;
  EtcdMember etcd_;
  Verifier verifier_;
  std::unique_ptr<ServerLog> server_log_;
  Election election_;
  StallDetector stall_detector_;
  pid_t patroni_pid_ = 0;
  double leader_seen_at_s_ = 0;
  std::optional<WalState> catch_up_target_;
  double next_sample_at_s_ = 0;
  std::atomic<double> checked_at_s_ = 0;

  std::mutex mutex_;
  MemberState state_;  // The fields that are not about etcd.
};

Status Supervisor::handle_request(http::Exchange& exchange) {
  const std::string expected = "Bearer " + members_.get_secrets().supervisor_token;
  const std::string_view actual = exchange.get_request().headers.get("Authorization");
  if (!auth::equals_in_constant_time(actual, expected)) {
    return make_error(ErrorCode::unauthenticated, "the supervisor token is missing or wrong");
  }
  const std::string body = FTA_TRY(exchange.read_body(4096));
  const std::string& path = exchange.get_request().path;
  if (path == "/report") return exchange.respond_json(election_.make_report());
  if (path == "/promote") {
    FTA_TRY(election_.approve_promotion());
  } else if (path == "/reserve") {
    election_.record_reservation(FTA_TRY(parse_json<TimelineReservation>(body)));
  } else if (path == "/force") {
    election_.request_forced_promotion();
    verifier_.ignore_absent_members();
  } else if (path == "/trust") {
    verifier_.trust_member(FTA_TRY(parse_json<std::string>(body)));
  } else if (path != "/state") {
    return make_error(ErrorCode::not_found, "unknown path");
  }
  MemberState state;
  update_state([&](const MemberState& current) { state = current; });
  if (get_monotonic_s() > checked_at_s_ + kStateLifetimeS) state.is_primary = state.is_current = false;
  state.etcd = etcd_.get_state();
  state.verification = verifier_.get_state();
  return exchange.respond_json(state);
}

void Supervisor::update_state(const std::function<void(MemberState&)>& update) {
  const std::lock_guard lock(mutex_);
  update(state_);
}

void Supervisor::set_message(const std::string& message) {
  update_state([&](MemberState& state) {
    if (std::exchange(state.message, message) != message && !message.empty()) spdlog::info("{}", message);
  });
}

Status Supervisor::supervise_member(const std::stop_token& stop) {
  FTA_TRY(postgresql_.check_version());
  server_log_ = FTA_TRY(ServerLog::start(verifier_));
  const ProcessTag tag = get_own_tag();
  do {
    const Error error = run_programs(stop).error();
    if (stop.stop_requested()) {
      if (patroni_pid_ != 0 && is_child_running(patroni_pid_)) ::kill(patroni_pid_, SIGKILL);
      postgresql_.stop();
    } else {
      spdlog::warn("restarting the member: {}", error.message);
    }
    // While another member is down, a restart of etcd would cost the quorum.
    const pid_t etcd_pid = stop.stop_requested() ? 0 : etcd_.get_usable_pid();
    FTA_TRY(kill_processes_except({tag}, etcd_pid));
    if (etcd_pid == 0) etcd_.reset();
    const bool has_stalled = stall_detector_.get_stall_count() > 0;
    verifier_.set_situation(has_stalled ? CopyStatus::absent : CopyStatus::behind, false, false);
    const bool is_transient = error.code == ErrorCode::unavailable || error.code == ErrorCode::timeout;
    update_state([&](MemberState& state) {
      state.is_primary = state.is_protected = state.is_current = false;
      state.failure_count += is_transient ? 0 : 1;
      state.stall_count = stall_detector_.get_stall_count();
      state.message = error.message;
    });
  } while (sleep_for(0.3, stop));
  return {};
}

// Always ends with an error.
Status Supervisor::run_programs(const std::stop_token& stop) {
  Status recovery = postgresql_.start(server_log_->get_descriptor());
  if (postgresql_.is_empty()) election_.set_caught_up(false);
  const bool has_etcd = etcd_.get_usable_pid() != 0;
  FTA_TRY(has_etcd ? etcd_.check_health(etcd_.get_client().get("leader").has_value()) : etcd_.start(stop));
  if (FTA_TRY(initialize_if_all_empty())) recovery = postgresql_.start(server_log_->get_descriptor());
  if (!has_etcd) FTA_TRY(etcd_.wait_until_ready(stop));
  FTA_TRY(prepare_etcd_keys());
  if (recovery) {
    recovery = postgresql_.wait_for_recovery(stop, [&] { return check_progress(false, {}, "crash recovery hangs"); });
  }
  if (!recovery) {
    if (stop.stop_requested()) return recovery;
    FTA_TRY(check_progress(false, {}, recovery.error().message));
    // `cluster up` gives up only on a member that a rebuild has not repaired.
    if (stall_detector_.get_stall_count() < kRebuildStallCount) recovery.error().code = ErrorCode::unavailable;
    return recovery;
  }
  if (!postgresql_.is_empty()) {
    const std::string system_id = FTA_TRY(postgresql_.read_control_value(kSystemIdLabel));
    FTA_TRY(etcd_.get_client().compare_and_set({{"initialize", 0}}, "initialize", system_id));
  }
  // A single member needs no nomination, and after a refused promotion Patroni would wait for the key's lifetime.
  if (members_.get_nodes().size() == 1) verifier_.set_situation(CopyStatus::comparable, false, false);
  while (members_.get_nodes().size() == 1 && !verifier_.get_state().is_verified) {
    if (!sleep_for(kUnstableIntervalS, stop)) return make_error(ErrorCode::cancelled, "stopping");
  }
  patroni_pid_ = FTA_TRY(start_patroni(members_, node_, directory_, server_log_->get_descriptor()));
  return monitor_member(stop);
}

Result<bool> Supervisor::initialize_if_all_empty() {
  if (node_.name != members_.get_nodes().front().name || !postgresql_.is_empty()) return false;
  const auto reports = members_.call_all<MemberReport>("/report");
  const size_t empty_count =
      std::count_if(reports.begin(), reports.end(), [](const auto& entry) { return entry.second.is_empty; });
  if (empty_count < members_.get_nodes().size()) return false;
  FTA_TRY(postgresql_.initialize_data_directory());
  return true;
}

Status Supervisor::prepare_etcd_keys() {
  EtcdClient& etcd = etcd_.get_client();
  FTA_TRY(etcd.compare_and_set({}, "config", make_dynamic_configuration(members_)));
  if (members_.get_nodes().size() > 1)
    FTA_TRY(etcd.compare_and_set({{"sync", 0}}, "sync", format_json(SyncState{"(none)"})));
  // A leader key with this member's name belongs to processes that are dead, so no member need wait for it to expire.
  const EtcdEntry leader = FTA_TRY(etcd.get("leader"));
  if (leader.value == node_.name) FTA_TRY(etcd.compare_and_set({{"leader", leader.revision}}, "leader", std::nullopt));
  return {};
}

Status Supervisor::monitor_member(const std::stop_token& stop) {
  leader_seen_at_s_ = get_monotonic_s();
  catch_up_target_.reset();
  bool is_stable = false;
  do {
    if (!is_child_running(patroni_pid_)) return make_error(ErrorCode::internal, "Patroni has exited");
    const double start_s = get_monotonic_s();
    const auto leader = etcd_.get_client().get("leader");
    const auto sync_entry = leader ? etcd_.get_client().get("sync") : leader;
    FTA_TRY(etcd_.check_health(sync_entry.has_value()));
    if (sync_entry) {
      FTA_TRY(reconcile_with_leader(*leader, *sync_entry));
    } else {
      update_state([](MemberState& state) { state.is_primary = state.is_protected = state.is_current = false; });
      set_message("etcd has no quorum");
    }
    checked_at_s_ = start_s;
    update_state(
        [&](const MemberState& state) { is_stable = state.is_current && (!state.is_primary || state.is_protected); });
  } while (sleep_for(is_stable ? kStableIntervalS : kUnstableIntervalS, stop));
  return make_error(ErrorCode::cancelled, "stopping");
}

Status Supervisor::reconcile_with_leader(const EtcdEntry& leader, const EtcdEntry& sync_entry) {
  std::optional<WalState> own;
  if (const auto state = query_wal_state(members_, node_)) own = *state;
  if (own) election_.set_stall(Stall::none);
  if (postgresql_.is_empty() || (!own && postgresql_.needs_more_wal())) election_.set_caught_up(false);
  const bool has_sync_standby = parse_json<SyncState>(sync_entry.value).value_or(SyncState()).sync_standby.has_value();
  update_state([&](MemberState& state) {
    state.is_primary = leader.value == node_.name && own && own->is_primary;
    state.is_protected = state.is_primary && (has_sync_standby || members_.get_nodes().size() == 1);
    if (!own || leader.revision == 0 || leader.value == node_.name) state.is_current = state.is_primary;
    if (state.is_current) state.failure_count = 0;
  });

  const NodeConfig* primary = members_.find_node(leader.value);
  if (primary == nullptr) return run_election(sync_entry, own, has_sync_standby);
  leader_seen_at_s_ = get_monotonic_s();
  set_message("");
  election_.end_alignment();
  update_state([&](const MemberState& state) {
    const CopyStatus status = state.is_current ? CopyStatus::comparable : CopyStatus::behind;
    verifier_.set_situation(postgresql_.is_empty() ? CopyStatus::absent : status, state.is_primary, true);
  });
  FTA_TRY(replace_damaged_copy(*primary));
  if (primary->name != node_.name) return follow_primary(*primary, own);
  return check_progress(own && own->is_primary, own, "it has the leader key, but is not a primary that answers");
}

// A damaged member still confirms commits and supplies WAL, so it stays until enough verified members can do without
// it: one to lead, and for its data to be discarded, one more to confirm commits. Fails if the member must restart.
Status Supervisor::replace_damaged_copy(const NodeConfig& primary) {
  if (verifier_.get_state().damage.empty()) return {};
  auto states = members_.get_states();
  std::erase_if(states,
                [](const auto& entry) { return !entry.second.is_current || !entry.second.verification.is_verified; });
  if (primary.name == node_.name) {
    return states.empty() ? Status() : make_error(ErrorCode::unavailable, "a damaged member must not lead");
  }
  if (!states.contains(primary.name) || !members_.is_majority(states.size())) return {};
  spdlog::warn("discarding the damaged data, to clone {}", primary.name);
  FTA_TRY(kill_processes_except({get_own_tag()}, etcd_.get_usable_pid()));
  election_.set_caught_up(false);
  FTA_TRY(postgresql_.discard_data());
  return make_error(ErrorCode::unavailable, "the damaged data was discarded");
}

Status Supervisor::run_election(const EtcdEntry& sync_entry, const std::optional<WalState>& own,
                                bool has_sync_standby) {
  if (FTA_TRY(initialize_if_all_empty())) return make_error(ErrorCode::unavailable, "the database is new");
  if (has_sync_standby && get_monotonic_s() < leader_seen_at_s_ + kSynchronousStandbyPriorityS) return {};
  verifier_.set_situation(election_.align_with_highest_member(), false, false);
  const Status nomination = members_.get_nodes().size() == 1 ? Status() : election_.nominate_self(sync_entry);
  if (nomination) return check_progress(false, own, "Patroni does not take the leader key");
  set_message("not leading: " + nomination.error().message);
  const bool is_position_final = own && !own->is_primary && own->is_replay_idle && own->upstreams.empty();
  return check_progress(is_position_final || postgresql_.is_empty(), own, "its WAL position is not final");
}

// A standby is in its expected state whenever it has replayed what the primary had at an earlier check.
Status Supervisor::follow_primary(const NodeConfig& primary, const std::optional<WalState>& own) {
  const auto upstream = query_wal_state(members_, primary);
  if (!upstream || !upstream->is_primary) {
    return own || postgresql_.is_empty() ? Status() : check_progress(false, own, "PostgreSQL does not answer");
  }
  election_.set_stall(Stall::none);
  if (!catch_up_target_ || catch_up_target_->timeline != upstream->timeline) catch_up_target_ = *upstream;
  const bool is_on_timeline = own && !own->is_primary && own->timeline == upstream->timeline;
  const bool has_reached_target = is_on_timeline && own->lsn >= catch_up_target_->lsn;
  if (has_reached_target) {
    if (!election_.is_caught_up()) spdlog::info("caught up with {} on timeline {}", primary.name, own->timeline);
    election_.set_caught_up(true);
    catch_up_target_ = *upstream;
  }
  update_state([&](MemberState& state) { state.is_current = is_on_timeline && election_.is_caught_up(); });
  return check_progress(has_reached_target, own, "it does not follow " + primary.name);
}

// The one rule for a member that is not in its expected state and makes no progress: restart it, and if that does not
// help, rebuild it from the primary. Fails if the member must restart.
Status Supervisor::check_progress(bool is_in_expected_state, const std::optional<WalState>& own,
                                  std::string_view problem) {
  if (is_in_expected_state) {
    stall_detector_.reset();
    update_state([](MemberState& state) { state.stall_count = 0; });
    next_sample_at_s_ = get_monotonic_s() + kProgressSampleIntervalS;
  }
  if (get_monotonic_s() < next_sample_at_s_) return {};
  next_sample_at_s_ = get_monotonic_s() + kProgressSampleIntervalS;
  Activity activity = sample_activity(get_own_tag());
  if (own) activity.positions.push_back(std::to_string(own->lsn));
  if (own && own->is_primary) activity = {};  // It lacks the leader key, so the WAL that it writes is no progress.
  if (!stall_detector_.record_sample(activity)) return {};

  FTA_TRY(kill_processes_except({get_own_tag()}, etcd_.get_usable_pid()));
  const bool is_incomplete = postgresql_.needs_more_wal();
  const NodeConfig* primary = FTA_TRY(find_other_primary());
  if (primary == nullptr) {
    election_.set_stall(is_incomplete ? Stall::incomplete_copy : Stall::complete_copy);
  } else if (is_incomplete || (stall_detector_.get_stall_count() >= kRebuildStallCount && can_discard_data(*primary))) {
    spdlog::warn("discarding the data, to clone {}: {}", primary->name, problem);
    election_.set_caught_up(false);
    FTA_TRY(postgresql_.discard_data());
  }
  return make_error(ErrorCode::unavailable, "the member has stalled: {}", problem);
}

// Returns nullptr unless another member has the leader key and answers as a primary.
Result<const NodeConfig*> Supervisor::find_other_primary() {
  const NodeConfig* leader = members_.find_node(FTA_TRY(etcd_.get_client().get("leader")).value);
  const bool is_primary = leader != nullptr && query_wal_state(members_, *leader).value_or(WalState()).is_primary;
  return is_primary && leader->name != node_.name ? leader : nullptr;
}

// The primary has every acknowledged commit. But this copy can be the only other one until the third member has caught
// up, or can be another catalog's (R7).
bool Supervisor::can_discard_data(const NodeConfig& primary) {
  for (const auto& [name, state] : members_.get_states()) {
    if (name == primary.name && !describe_finding(state.verification).empty()) return false;
    const bool is_catching_up =
        name != node_.name && name != primary.name && !state.is_current && state.stall_count == 0;
    if (is_catching_up && stall_detector_.get_stall_count() < kMaxDeferredStallCount) return false;
  }
  const auto system_id = postgresql_.read_control_value(kSystemIdLabel);
  return !system_id || *system_id == etcd_.get_client().get("initialize").value_or(EtcdEntry()).value;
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
  const MemberDirectory directory = FTA_TRY(MemberDirectory::enter_directory(node->data_directory, config.settings));
  FTA_TRY(configure_member_process(directory));
  node->listen_address = FTA_TRY(resolve_address(node->listen_address));  // etcd binds only numeric addresses.
  std::stop_source stop;
  const std::jthread signal_thread = watch_stop_signals(stop);

  const Members members(config, std::move(secrets));
  Supervisor supervisor(members, *node, directory);
  const auto server =
      FTA_TRY(http::Server::start({.listen_address = node->listen_address,
                                   .port = node->port + kSupervisorPort,
                                   .max_connections = 1024,
                                   .tls_certificate_file = config.settings.tls_certificate_file,
                                   .tls_key_file = config.settings.tls_key_file,
                                   .allow_plaintext = config.settings.allow_plaintext},
                                  [&](http::Exchange& exchange) { return supervisor.handle_request(exchange); }));
  return supervisor.supervise_member(stop.get_token());
}

}  // namespace fta::catalog_member
