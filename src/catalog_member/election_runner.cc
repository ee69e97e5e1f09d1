#include "catalog_member/election_runner.h"

#include <spdlog/spdlog.h>

#include <random>

#include "catalog_member/postgresql.h"
#include "common/clock.h"

namespace fta::catalog_member {
namespace {

constexpr const char* kStateFile = "election.json";
constexpr double kMessageIntervalS = 0.1;
constexpr double kCandidateMessageIntervalS = 0.005;  // Its confirmation needs a new round trip.
constexpr double kTickIntervalS = 0.025;
constexpr double kMaxTimeStepS = 0.1;  // A longer gap means that this process did not run.
constexpr double kProbeIntervalS = 1;
constexpr double kProbeGapS = 3;

// The message makes the commit wait for a quorum (R1). The position is read in a later transaction.
constexpr const char* kProbeSql =
    "BEGIN; SET LOCAL synchronous_commit = on; SELECT pg_logical_emit_message(true, 'fta', ''); "
    "COMMIT; SELECT pg_current_wal_flush_lsn() - '0/0'";

int64_t generate_incarnation() {
  std::random_device random;
  return std::uniform_int_distribution<int64_t>(1, int64_t{1} << 62)(random);
}

}  // namespace

struct ElectionRunner::StateFile {
  int format_version = 1;
  DurableState state;
  AddressBook addresses;
  std::string cluster_id;  // Earlier releases did not save it.
  bool operator==(const StateFile&) const = default;
  FTA_FIELDS(StateFile, format_version, state, addresses, cluster_id)
};

ElectionRunner::ElectionRunner(Members& members, const NodeConfig& node, const MemberDirectory& directory,
                               const catalog::MemberHistory& history, const StateFile& file,
                               const std::vector<std::string>& configured_names)
    : members_(members),
      node_(node),
      directory_(directory),
      history_(history),
      election_(node.name, generate_incarnation(), file.state, members.get_settings().catalog_election_timeout_s,
                configured_names),
      addresses_(file.addresses),
      configured_names_(members.get_sorted_names()) {
  configured_names_.insert(configured_names_.end(), configured_names.begin(), configured_names.end());
}

Result<std::unique_ptr<ElectionRunner>> ElectionRunner::start(Members& members, const NodeConfig& node,
                                                              const MemberDirectory& directory,
                                                              const catalog::MemberHistory& history, bool is_new,
                                                              std::function<void(const ElectionStatus&)> on_change) {
  // A missing or unreadable file is an old disk, which the election tolerates.
  StateFile file = read_file(directory.get_path(kStateFile)).and_then(parse_json<StateFile>).value_or(StateFile());
  if (file.format_version != StateFile().format_version) {
    return make_error(ErrorCode::invalid_argument, "{} has the unknown format_version {}", kStateFile,
                      file.format_version);
  }
  const MemberList configured{.names = members.get_sorted_names()};
  const auto is_known = [&](const std::string& name) { return file.addresses.contains(name); };
  const bool is_foreign = file.cluster_id.empty()
                              ? !file.addresses.empty() && std::ranges::none_of(configured.names, is_known)
                              : file.cluster_id != members.get_secrets().cluster_id;
  if (is_foreign) file = {};
  for (const NodeConfig& member : members.get_nodes()) file.addresses[member.name] = {member.host, member.port};
  if (is_new || file.state.members.term == 0) file.state.members = configured;
  // Rule 13: the inventory can be as old as the disk. A restored or new member has no list that could be old.
  std::vector<std::string> configured_names = configured.names;
  const AddressBook recorded_members = FTA_TRY(history.read_members());
  const size_t saved_count = file.state.members.names.size();
  if (file.state.members.term > 0 && saved_count < 3 && recorded_members.size() > saved_count &&
      recorded_members.size() >= configured_names.size()) {
    configured_names.clear();
    for (const auto& [name, address] : recorded_members) configured_names.push_back(name);
    file.addresses.insert(recorded_members.begin(), recorded_members.end());
  }

  std::unique_ptr<ElectionRunner> runner(new ElectionRunner(members, node, directory, history, file, configured_names));
  ElectionRunner* self = runner.get();
  self->on_change_ = std::move(on_change);
  const bool is_excluded = is_foreign && !is_new;  // R7.
  if (is_excluded) {
    self->election_.exclude_member(
        "its directory belongs to another cluster; stop it, and mount the right disk or empty the directory");
  }
  self->threads_.push_back(run_periodically(kTickIntervalS, [self](const auto&) {
    const std::lock_guard lock(self->mutex_);
    self->advance_election();
  }));
  if (is_excluded) return runner;
  self->threads_.emplace_back(std::bind_front(&ElectionRunner::save_states, self));
  self->threads_.emplace_back(std::bind_front(&ElectionRunner::commit_probes, self));
  return runner;
}

ElectionRunner::~ElectionRunner() {
  const std::lock_guard lock(mutex_);
  is_stopping_ = true;
}

void ElectionRunner::advance_election() {
  const double now_s = get_monotonic_s();
  election_time_s_ += std::min(now_s - std::exchange(advanced_at_s_, now_s), kMaxTimeStepS);
  election_.advance(election_time_s_);

  ElectionStatus status = election_.get_status();
  if (!status.is_fenced) status.position = {};  // It changes all the time, and can wait for the next message.
  std::vector<std::string> names = status.members.names;
  names.push_back(node_.name);
  for (const ElectionStatus& peer : election_.list_live_peers()) names.push_back(peer.name);
  AddressBook addresses = addresses_;
  std::erase_if(addresses, [&](const auto& entry) { return std::ranges::count(names, entry.first) == 0; });
  const bool has_new_addresses = std::exchange(active_addresses_, addresses) != addresses;
  const bool has_new_order = std::exchange(announced_order_id_, election_.get_order().id) != election_.get_order().id;
  if (is_stopping_ || (status == announced_status_ && !has_new_addresses && !has_new_order)) return;

  if (has_new_addresses) {
    std::vector<NodeConfig> nodes;
    for (const auto& [name, address] : addresses) {
      nodes.push_back({.name = name, .role = Role::catalog, .host = address.host, .port = address.port});
    }
    members_.set_nodes(nodes);
  }
  // All members of its saved list can have been replaced since.
  if (!status.is_caught_up) names.insert(names.end(), configured_names_.begin(), configured_names_.end());
  std::erase_if(names, [&](const std::string& name) { return name == node_.name || !addresses_.contains(name); });
  recipient_names_ = {names.begin(), names.end()};
  for (const std::string& name : names)
    senders_.try_emplace(name, std::bind_front(&ElectionRunner::send_messages, this, name));
  const bool has_new_role = status.term != announced_status_.term || status.role != announced_status_.role;
  if (has_new_role) spdlog::info("term={}: this member is {}", status.term, get_name(status.role));
  const bool has_new_members = status.members.names != announced_status_.members.names;
  if (has_new_members) {
    spdlog::info("the members are {}", fmt::join(status.members.names, ", "));
  }
  if (status.is_caught_up && !announced_status_.is_caught_up) spdlog::info("caught up in term {}", status.term);
  if (has_new_role || has_new_members || has_new_addresses) on_change_(status);
  announced_status_ = status;
  primary_term_ = status.role == ElectionRole::primary ? status.term : 0;
  ++change_count_;
  changed_.notify_all();
}

ElectionEnvelope ElectionRunner::make_envelope(const std::string& recipient) {
  return {election_.make_message(recipient), active_addresses_};
}

void ElectionRunner::receive_envelope(const ElectionEnvelope& envelope) {
  for (const auto& [name, address] : envelope.addresses) {
    if (!addresses_.contains(name) || (name == envelope.message.status.name && name != node_.name))
      addresses_[name] = address;
  }
  election_.receive_message(envelope.message);
  advance_election();
}

ElectionEnvelope ElectionRunner::exchange_messages(const ElectionEnvelope& request) {
  const std::lock_guard lock(mutex_);
  receive_envelope(request);
  if (announced_status_.role == ElectionRole::candidate && request.message.status.is_fenced &&
      request.message.status.role == ElectionRole::follower) {
    ++change_count_;  // Starts the round trip that confirms this report.
    changed_.notify_all();
  }
  return make_envelope(request.message.status.name);
}

void ElectionRunner::send_messages(const std::string& recipient, const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  while (changed_.wait(lock, stop, [&] { return recipient_names_.contains(recipient); }) && !stop.stop_requested()) {
    const MemberAddress address = addresses_.at(recipient);
    const ElectionEnvelope request = make_envelope(recipient);
    const int64_t sent_change_count = change_count_;
    lock.unlock();
    const auto response =
        members_.call<ElectionEnvelope>({.host = address.host, .port = address.port}, "/election", to_json(request));
    lock.lock();
    if (response) receive_envelope(*response);
    const bool is_confirming = response && response->message.status.is_fenced && announced_status_.is_fenced &&
                               announced_status_.role == ElectionRole::candidate &&
                               response->message.status.position <= announced_status_.position;
    changed_.wait_for(lock, stop, Seconds(is_confirming ? kCandidateMessageIntervalS : kMessageIntervalS),
                      [&] { return change_count_ != sent_change_count; });
  }
}

AddressBook ElectionRunner::list_current_members() const {
  AddressBook addresses = addresses_;
  std::erase_if(addresses, [&](const auto& entry) {
    return !announced_status_.is_caught_up || std::ranges::count(announced_status_.members.names, entry.first) == 0;
  });
  return addresses;
}

void ElectionRunner::save_states(const std::stop_token& stop) {
  std::tuple<StateFile, int64_t, AddressBook> saved;
  std::unique_lock lock(mutex_);
  // Each incarnation saves the file again, because its disk can be an older one.
  const auto get_current = [&] {
    return std::tuple(StateFile{.state = election_.get_durable_state(),
                                .addresses = addresses_,
                                .cluster_id = members_.get_secrets().cluster_id},
                      announced_status_.incarnation, list_current_members());
  };
  while (changed_.wait(lock, stop, [&] { return get_current() != saved; }) && !stop.stop_requested()) {
    const auto [file, incarnation, current_members] = get_current();
    lock.unlock();
    if (const Status status = current_members.empty() ? Status() : history_.record_members(current_members); !status) {
      spdlog::warn("the member list is not recorded: {}", status.error().message);
    }
    const Status status = directory_.write(kStateFile, format_json(file));
    if (!status) spdlog::error("this member cannot vote: {}", status.error().message);
    if (!status) sleep_for(kProbeIntervalS, stop);
    lock.lock();
    if (!status) continue;
    saved = {file, incarnation, current_members};
    election_.record_saved_state(file.state);
    advance_election();
  }
}

void ElectionRunner::commit_probes(const std::stop_token& stop) {
  std::unique_ptr<catalog::Connection> connection;
  int64_t connection_term = 0;
  std::unique_lock lock(mutex_);
  while (!stop.stop_requested()) {
    changed_.wait_for(lock, stop, Seconds(kProbeIntervalS), [&] { return election_.is_probe_awaited(); });
    const std::optional<ProbeTicket> ticket = election_.begin_probe();
    if (!ticket || std::exchange(connection_term, ticket->term) != ticket->term) connection.reset();
    if (!ticket) continue;
    lock.unlock();
    const auto lsn = [&]() -> Result<std::string> {
      if (!connection) connection = FTA_TRY(connect_as_superuser(members_, node_));
      // An abandoned commit would keep its WAL sender slot for as long as it waits.
      return connection->execute_sql(kProbeSql, {},
                                     [&] { return stop.stop_requested() || primary_term_ != ticket->term; });
    }();
    if (!lsn) connection.reset();
    if (!lsn) sleep_for(kMessageIntervalS, stop);
    lock.lock();
    if (!lsn) continue;
    if (get_monotonic_s() > committed_at_s_ + kProbeGapS) committing_since_s_ = get_monotonic_s();
    committed_at_s_ = get_monotonic_s();
    election_.record_probe_commit(*ticket, std::stoll(*lsn));
    ++change_count_;
    changed_.notify_all();
  }
}

Order ElectionRunner::wait_for_order(int64_t known_id, double timeout_s, const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  if (timeout_s > 0)
    changed_.wait_for(lock, stop, Seconds(timeout_s), [&] { return election_.get_order().id != known_id; });
  return election_.get_order();
}

double ElectionRunner::get_committing_duration_s() const {
  return get_monotonic_s() > committed_at_s_ + kProbeGapS ? 0 : get_monotonic_s() - committing_since_s_;
}

bool ElectionRunner::has_recent_commit() const {
  return get_monotonic_s() < committed_at_s_ + Election::kResignTimeoutS;
}

}  // namespace fta::catalog_member
