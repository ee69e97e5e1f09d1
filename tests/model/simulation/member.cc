#include "member.h"

#include <algorithm>
#include <boost/describe/enum_to_string.hpp>

namespace fta::election_simulation {

using namespace catalog_member;

constexpr double kElectionTimeoutS = 0.6;
constexpr double kTimerIntervalS = 0.1;
constexpr double kMaxTimeStepS = 0.1;
constexpr double kProbeIntervalS = 1;
constexpr double kAwaitedProbeIntervalS = 0.01;
constexpr double kLatencyS = 0.001;
constexpr double kSaveS = 0.01;
constexpr double kVerificationS = 0.15;

void Member::start_supervisor() {
  if (is_up()) return;
  environment_.trace_event("{} starts", name_);
  DurableState state = saved_state_;
  if (state.members.term == 0) state.members.names = configured_names;
  const auto incarnation = static_cast<int64_t>(1 + environment_.draw_index(size_t{1} << 62));
  supervisor_ = std::make_unique<Supervisor>(
      Supervisor{Election(name_, incarnation, state, kElectionTimeoutS, configured_names),
                 Executor(server_, previous_copy_, history_), history_.get_last_commits()});
  run_timer();
}

void Member::crash_machine() {
  environment_.trace_event("{} crashes", name_);
  process_.cancel_events();
  server_.kill_process();
  supervisor_.reset();
  status_ = {};
}

void Member::revoke_verification(double duration_s) {
  if (!is_up()) return;
  supervisor_->is_verified = false;
  supervisor_->verifiable_at_s = environment_.get_time_s() + duration_s;
}

void Member::replace_disk(const Disk& disk) {
  environment_.trace_event("{} gets a disk with term {} and {} records", name_, disk.state.term, disk.wal.size());
  saved_state_ = disk.state;
  previous_copy_ = disk.previous_copy;
  server_.wal = disk.wal;
}

void Member::post_input(double delay_s, std::function<void(Election&)> function) {
  // An input that is under way reaches whichever incarnation runs when it arrives.
  environment_.schedule_event(delay_s, [this, function = std::move(function)]() mutable {
    if (!is_up()) return;
    process_.schedule_event(0, [this, function = std::move(function)] {
      function(supervisor_->election);
      advance_election();
    });
  });
}

std::string Member::describe_state() const {
  if (!is_up()) return name_ + " is down";
  std::string flags;
  for (const auto& [is_set, label] : {std::pair(status_.is_saved, " saved"),
                                      {status_.has_learned_term, " learned"},
                                      {status_.is_caught_up, " caught_up"},
                                      {status_.has_leader, " has_leader"},
                                      {status_.is_eligible, " eligible"},
                                      {status_.is_running, " running"},
                                      {status_.is_empty, " empty"},
                                      {status_.is_fenced, " fenced"}}) {
    if (is_set) flags += label;
  }
  const Order& order = supervisor_->election.get_order();
  return fmt::format("{} {} term={} vote={} successor={} list={}.{}:{} position={}/{} order={}{}{} {}", name_,
                     boost::describe::enum_to_string(status_.role, ""), status_.term, status_.vote, status_.successor,
                     status_.members.term, status_.members.version, fmt::join(status_.members.names, ""),
                     status_.position.timeline, status_.position.lsn, static_cast<int>(order.kind), order.upstream,
                     flags, supervisor_->election.get_wait_reason());
}

void Member::run_timer() {
  process_.schedule_event(kTimerIntervalS, [this] { run_timer(); });
  verify_copy();
  if (supervisor_->is_executing) {
    advance_election();
  } else {
    execute_step();
  }
  send_messages();
}

void Member::advance_election() {
  Supervisor& supervisor = *supervisor_;
  const double now_s = environment_.get_time_s();
  supervisor.election_time_s += std::min(now_s - std::exchange(supervisor.advanced_at_s, now_s), kMaxTimeStepS);
  supervisor.election.advance(supervisor.election_time_s);

  ElectionStatus previous = std::exchange(status_, supervisor.election.get_status());
  if (!status_.is_fenced) previous.position = status_.position;
  if (previous != status_) {
    if (environment_.is_tracing()) environment_.trace_event("{}", describe_state());
    if (!std::exchange(supervisor.is_sending, true)) process_.schedule_event(kLatencyS, [this] { send_messages(); });
    if (status_.is_caught_up && !previous.is_caught_up)
      history_.check_caught_up_copy(supervisor.earlier_commits, status_.term, server_.wal);
    on_change_(*this, previous);
  }
  const Order& order = supervisor.election.get_order();
  if (order.id != supervisor.executor.get_order().id && !std::exchange(supervisor.is_executing, true)) {
    process_.schedule_event(environment_.draw_duration_s(kLatencyS), [this] { execute_step(); });
  }
  save_state();
  commit_probe();
}

void Member::send_messages() {
  supervisor_->is_sending = false;
  for (auto& [name, member] : members_) {
    if (name != name_) send_message(member);
  }
}

void Member::send_message(Member& recipient) {
  if (!environment_.can_send(name_, recipient.name_) || environment_.draw_boolean(environment_.loss_probability))
    return;
  auto deliver = [this, &recipient, message = supervisor_->election.make_message(recipient.name_)](Election& election) {
    election.receive_message(message);
    // The runner answers every message. Only a candidate needs the answer before the next periodic one.
    if (message.status.role != ElectionRole::candidate || recipient.status_.role == ElectionRole::candidate) return;
    recipient.advance_election();
    recipient.send_message(*this);
  };
  if (environment_.draw_boolean(environment_.duplication_probability)) {
    recipient.post_input(environment_.draw_log_uniform(kLatencyS, Environment::kMaxDelayS), deliver);
  }
  recipient.post_input(environment_.draw_duration_s(kLatencyS), std::move(deliver));
}

void Member::save_state() {
  const DurableState& state = supervisor_->election.get_durable_state();
  if (state == saved_state_ || is_disk_full || std::exchange(supervisor_->is_saving, true)) return;
  process_.schedule_event(environment_.draw_duration_s(kSaveS), [this, state] {
    saved_state_ = state;
    supervisor_->is_saving = false;
    supervisor_->election.record_saved_state(state);
    advance_election();
  });
}

void Member::execute_step() {
  Executor& executor = supervisor_->executor;
  std::optional<double> duration_s = executor.execute_step(supervisor_->election);
  ServerState state = executor.get_state();
  supervisor_->is_verified &= !state.is_empty;
  state.is_verified = supervisor_->is_verified;
  supervisor_->election.record_server_state(state);
  supervisor_->is_executing = true;
  advance_election();
  if (const Order& order = supervisor_->election.get_order(); order.id != executor.get_order().id) {
    executor.accept_order(order, order.upstream.empty() ? nullptr : &members_.at(order.upstream).server_);
    duration_s = kLatencyS;
  }
  supervisor_->is_executing = duration_s.has_value();
  if (duration_s) process_.schedule_event(environment_.draw_duration_s(*duration_s), [this] { execute_step(); });
}

void Member::commit_probe() {
  if (!server_.is_primary() || !server_.is_answering() || server_.has_probe()) return;
  const double now_s = environment_.get_time_s();
  if (now_s <
      supervisor_->probed_at_s + (supervisor_->election.is_probe_awaited() ? kAwaitedProbeIntervalS : kProbeIntervalS))
    return;
  const std::optional<ProbeTicket> ticket = supervisor_->election.begin_probe();
  if (!ticket) return;
  supervisor_->probed_at_s = now_s;
  server_.commit_probe([this, ticket = *ticket](int64_t lsn) {
    process_.schedule_event(environment_.draw_duration_s(kLatencyS), [this, ticket, lsn] {
      supervisor_->election.record_probe_commit(ticket, lsn);
      advance_election();
    });
  });
}

// As in Supervisor::report_state, a copy can be compared only while it is not behind.
void Member::verify_copy() {
  Supervisor& supervisor = *supervisor_;
  if (supervisor.executor.get_order().kind == OrderKind::follow) {
    supervisor.is_comparable = status_.is_caught_up && status_.position.timeline == status_.term;
  } else {
    supervisor.is_comparable =
        status_.role == ElectionRole::primary ||
        std::ranges::none_of(supervisor.election.list_live_peers(), [&](const ElectionStatus& peer) {
          return peer.is_running && peer.position > status_.position &&
                 std::ranges::count(status_.members.names, peer.name) > 0;
        });
  }
  supervisor.is_comparable &= status_.is_running;
  if (supervisor.is_verified) return;
  const double now_s = environment_.get_time_s();
  if (supervisor.is_comparable && has_witness()) {
    supervisor.is_verified = now_s >= supervisor.verifiable_at_s;
  } else {
    supervisor.verifiable_at_s = std::max(supervisor.verifiable_at_s, now_s + kVerificationS);
  }
}

// True if another copy is comparable, or all others are known to be unusable.
bool Member::has_witness() const {
  bool is_sole_copy = true;
  for (const std::string& name : status_.members.names) {
    const Member& other = members_.at(name);
    if (name == name_) continue;
    const bool is_reachable = other.is_up() && environment_.can_connect(name_, name);
    if (is_reachable && other.supervisor_->is_comparable) return true;
    is_sole_copy &= is_reachable ? other.status_.is_empty || other.supervisor_->executor.is_unable_to_catch_up()
                                 : supervisor_->election.has_forced_member();
  }
  return is_sole_copy;
}

}  // namespace fta::election_simulation
