// The messages of the election, and the role of a follower.
#include "catalog_member/election.h"

#include <algorithm>
#include <cmath>

namespace fta::catalog_member {
namespace {

constexpr double kTermDecayS = 3;     // Each term counts as recent for this long.
constexpr double kFreeTermCount = 2;  // A failover can take two terms.
constexpr double kMaxDoublingCount = 4;
constexpr double kMirrorRetryDelayS = 5;

// Rule 13: true if `member` has led alone after the catalog grew to `list`. No list shrinks below three members.
bool has_diverged(const ElectionStatus& member, const MemberList& list) {
  return member.members.names.size() == 1 && list.names.size() >= 3 && list.term > 0 &&
         (member.role >= ElectionRole::elected ||
          member.members.term > (list.growth_term > 0 ? list.growth_term : list.term));
}

}  // namespace

Election::Election(std::string name, int64_t incarnation, DurableState saved, double timeout_s,
                   std::vector<std::string> configured_names)
    : name_(std::move(name)),
      base_timeout_s_(timeout_s),
      configured_names_(std::move(configured_names)),
      incarnation_(incarnation),
      state_(saved),
      saved_(std::move(saved)) {}

double Election::get_timeout_s() const {
  return base_timeout_s_ * std::exp2(std::clamp(recent_term_count_ - kFreeTermCount, 0.0, kMaxDoublingCount));
}

bool Election::is_member(const std::string& name) const { return std::ranges::count(state_.members.names, name) > 0; }

bool Election::is_order_in(OrderKind kind, OrderProgress progress) const {
  return order_.kind == kind && server_.order_id == order_.id && server_.progress == progress;
}

bool Election::is_eligible() const {
  return has_learned_term_ && server_.is_verified && server_.is_running && !server_.is_empty && is_member(name_) &&
         !server_.is_disk_full && now_s_ >= ineligible_until_s_ && is_reachable();
}

bool Election::is_reachable() const {
  Statuses peers = list_live_peers();
  std::erase_if(peers, [&](const ElectionStatus& peer) { return !is_member(peer.name); });
  const size_t failed_count = std::erase_if(
      peers, [&](const ElectionStatus& peer) { return std::ranges::count(peer.unreachable_names, name_) > 0; });
  return failed_count == 0 || peers.size() + 1 >= get_majority();
}

bool Election::has_leader() const {
  if (role_ != ElectionRole::follower || !successor_.empty()) return true;
  // It has heard of the term before it has heard from the candidate.
  if (has_learned_term_ && vote_.empty() && now_s_ < progress_at_s_ + get_timeout_s() / 2) return true;
  return std::ranges::any_of(list_live_peers(), [&](const ElectionStatus& peer) {
    return peer.term == state_.term && (peer.role != ElectionRole::follower || !peer.successor.empty());
  });
}

ElectionStatus Election::get_status() const {
  return {.name = name_,
          .incarnation = incarnation_,
          .term = state_.term,
          .members = state_.members,
          .role = role_,
          .vote = vote_,
          .successor = successor_,
          .is_saved = saved_ == state_,
          .has_learned_term = has_learned_term_,
          .is_caught_up = is_caught_up_,
          .has_leader = has_leader(),
          .is_eligible = is_eligible(),
          .is_forced = now_s_ < forced_until_s_,
          .is_running = server_.is_running,
          .is_empty = server_.is_empty,
          .forbids_creation = server_.forbids_creation,
          .is_fenced = is_order_in(OrderKind::fence, OrderProgress::done),
          .position = server_.position,
          .unreachable_names = server_.unreachable_names};
}

std::vector<ElectionStatus> Election::list_live_peers() const {
  Statuses statuses;
  const double oldest_s = now_s_ - get_timeout_s();
  for (const auto& [name, peer] : peers_) {
    if (peer.message && peer.heard_at_s > oldest_s) statuses.push_back(peer.message->status);
  }
  return statuses;
}

Election::Statuses Election::select_members(const Predicate& is_selected) const {
  Statuses statuses = list_live_peers();
  statuses.insert(std::ranges::upper_bound(statuses, name_, {}, &ElectionStatus::name), get_status());
  std::erase_if(statuses,
                [&](const ElectionStatus& status) { return !is_member(status.name) || !is_selected(status); });
  return statuses;
}

// Rule 5.
bool Election::is_quorum(const Statuses& members) const {
  const size_t caught_up_count = std::ranges::count(members, true, &ElectionStatus::is_caught_up);
  const size_t empty_count = std::ranges::count(members, true, &ElectionStatus::is_empty);
  return caught_up_count >= get_majority() || members.size() == state_.members.names.size() ||
         members.size() - empty_count + std::min<size_t>(empty_count, 1) > get_majority() ||
         (std::ranges::any_of(members, &ElectionStatus::is_forced) && members.size() >= get_majority());
}

bool Election::is_held_by_others(const WalPosition& position) const {
  const Statuses holders = select_members([&](const ElectionStatus& member) {
    return member.name != name_ && member.is_running && !member.is_empty && member.position.timeline == state_.term &&
           member.position >= position;
  });
  return holders.size() >= get_majority();
}

ElectionMessage Election::make_message(const std::string& recipient) {
  const Peer& peer = peers_[recipient];
  ElectionMessage message{get_status(), ++sequence_number_, peer.received_incarnation, peer.received_sequence_number};
  if (role_ == ElectionRole::primary && peer.probed_incarnation == peer.received_incarnation) {
    message.catch_up_lsn = peer.probed_lsn;
  }
  return message;
}

void Election::receive_message(const ElectionMessage& message) {
  const ElectionStatus& status = message.status;
  if (status.name == name_ || !exclusion_reason_.empty()) return;
  Peer& peer = peers_[status.name];
  if (status.incarnation == peer.received_incarnation && message.sequence_number <= peer.received_sequence_number)
    return;
  peer.received_incarnation = status.incarnation;
  peer.received_sequence_number = message.sequence_number;

  if (message.echoed_incarnation != incarnation_) return;
  const bool is_same_incarnation = peer.message && peer.message->status.incarnation == status.incarnation;
  const int64_t previous_echo = peer.message ? peer.message->echoed_sequence_number : 0;
  if (message.echoed_sequence_number < previous_echo) return;
  if (is_same_incarnation && message.sequence_number <= peer.message->sequence_number) return;
  if (state_.members.names.size() == 1 && has_diverged(get_status(), status.members)) {
    return exclude_member(
        "it has led alone with a disk from before the catalog grew; stop it, empty its directory, and start it with "
        "the current inventory");
  }
  if (has_diverged(status, state_.members)) return;
  if (message.echoed_sequence_number > previous_echo) peer.heard_at_s = now_s_;
  peer.message = message;

  if (status.term > state_.term) {
    adopt_term(status.term);
    // Rules 2 and 3: this is its only chance to vote in the term. Without a known candidate, the vote stays open.
    vote_ = has_learned_term_ ? "" : name_;
  }
  if (status.term == state_.term && status.role == ElectionRole::candidate && has_learned_term_ && vote_.empty()) {
    vote_ = status.name;
  }
  if (std::pair(status.members.term, status.members.version) > std::pair(state_.members.term, state_.members.version)) {
    // Rule 2: those that it has heard under the inventory's list can all be machines that have yet to join.
    if (state_.members.term == 0 && status.members.names != state_.members.names) {
      has_learned_term_ = false;
      step_down(0);
    }
    state_.members = status.members;
    confirmation_.reset();
  }
}

void Election::record_server_state(const ServerState& state) {
  const bool has_lost_wal = state.wal_loss_count != server_.wal_loss_count;
  if (has_lost_wal || state.copy_number != server_.copy_number) ++incarnation_;
  if (has_lost_wal) is_caught_up_ = false;  // Rule 12.
  // Rule 10: a copy that is rewound or cloned leaves its position behind, but one that has vanished does not.
  if (state.is_empty && state.position == WalPosition()) is_caught_up_ = false;
  server_ = state;
  // After a restore or an upgrade, or when a mirrored member has moved on.
  if (state.position.timeline > state_.term) {
    adopt_term(state.position.timeline);
    vote_ = name_;
  }
}

void Election::exclude_member(std::string reason) {
  exclusion_reason_ = std::move(reason);
  has_learned_term_ = is_caught_up_ = false;
  step_down(0);
}

void Election::adopt_term(int64_t term) {
  state_.term = term;
  recent_term_count_ = std::min(recent_term_count_ + 1, kFreeTermCount + kMaxDoublingCount);
  successor_.clear();
  step_down(0);
}

void Election::step_down(double ineligible_s) {
  role_ = ElectionRole::follower;
  progress_at_s_ = now_s_;
  leaderless_since_s_.reset();
  ineligible_until_s_ = std::max(ineligible_until_s_, now_s_ + ineligible_s);
}

bool Election::has_heard_majority(const std::vector<std::string>& names) {
  const size_t heard_count = std::ranges::count_if(
      peers_, [&](const auto& entry) { return entry.second.message && std::ranges::count(names, entry.first) > 0; });
  const size_t other_count = names.size() - std::ranges::count(names, name_);
  const size_t required_count = std::min(other_count, names.size() / 2 + (has_forced_member() ? 0 : 1));
  if (heard_count < required_count) {
    wait_reason_ =
        fmt::format("waiting for {} other members after its start: {} have answered", required_count, heard_count);
    return false;
  }
  return true;
}

// Rule 2. A vote for itself, without being a candidate, is no vote.
void Election::learn_term() {
  if (!exclusion_reason_.empty()) {
    wait_reason_ = exclusion_reason_;
    return;
  }
  // Rule 13: so short a list has no majority that must know of a later one.
  const bool may_have_grown = state_.members.names.size() < 3;
  if (!has_heard_majority(state_.members.names) || (may_have_grown && !has_heard_majority(configured_names_))) return;
  has_learned_term_ = true;
  vote_ = name_;
}

void Election::advance(double now_s) {
  recent_term_count_ = std::max(recent_term_count_ - (now_s - now_s_) / kTermDecayS, 0.0);
  now_s_ = now_s;
  wait_reason_.clear();
  if (!has_learned_term_) learn_term();
  Order order;
  if (role_ == ElectionRole::follower && has_learned_term_) order = advance_follower();
  if (role_ == ElectionRole::candidate) order = advance_candidate();
  if (role_ == ElectionRole::elected || role_ == ElectionRole::primary) order = advance_primary();
  order.id = order_.id;
  if (order != order_) ++order.id;
  order_ = order;
}

Order Election::advance_follower() {
  if (now_s_ > progress_at_s_ + get_timeout_s()) successor_.clear();
  const Statuses voters =
      select_members([](const auto& member) { return member.has_learned_term && !member.has_leader; });
  if (!has_leader() && is_quorum(voters)) return advance_without_leader(voters);
  leaderless_since_s_.reset();
  if (!has_leader()) {
    wait_reason_ =
        fmt::format("waiting for a quorum: {} of {} members lack a primary, of which {} have caught up", voters.size(),
                    state_.members.names.size(), std::ranges::count(voters, true, &ElectionStatus::is_caught_up));
  }
  // It keeps following a silent primary until a quorum has lost it.
  for (const auto& [name, peer] : peers_) {
    if (!peer.message || peer.message->status.term != state_.term) continue;
    if (peer.message->status.successor == name_ && is_eligible() && peer.heard_at_s > now_s_ - get_timeout_s()) {
      propose_term();
      return {};
    }
    if (peer.message->status.role != ElectionRole::primary || saved_.term != state_.term) continue;
    const std::optional<int64_t> lsn = peer.message->catch_up_lsn;
    is_caught_up_ |= lsn && peer.message->echoed_incarnation == incarnation_ && order_.term == state_.term &&
                     is_order_in(OrderKind::follow, OrderProgress::done) &&
                     server_.position >= WalPosition{state_.term, *lsn};
    return {OrderKind::follow, name, state_.term};
  }
  return {};
}

Order Election::advance_without_leader(const Statuses& voters) {
  if (!leaderless_since_s_) leaderless_since_s_ = now_s_;
  if (is_eligible()) {
    const auto rank =
        std::ranges::count_if(voters, [&](const auto& voter) { return voter.is_eligible && voter.name < name_; });
    if (now_s_ >= *leaderless_since_s_ + static_cast<double>(rank) * get_timeout_s() / 2) propose_term();
    return {};
  }
  const size_t empty_count = std::ranges::count_if(voters, [&](const auto& voter) {
    return voter.is_empty && voter.position == WalPosition() && (voter.is_fenced || voter.name == name_);
  });
  if (empty_count == state_.members.names.size() && std::ranges::any_of(voters, &ElectionStatus::forbids_creation)) {
    wait_reason_ = kCreationForbiddenReason;
    return {};
  }
  if (empty_count == state_.members.names.size() && name_ == state_.members.names.front()) return {OrderKind::create};
  if (std::ranges::any_of(voters, &ElectionStatus::is_eligible)) return {};
  // Members can be compared only at the same position.
  wait_reason_ = server_.is_disk_full ? "its disk is full" : "waiting for the comparison of the members";
  if (!is_reachable()) wait_reason_ = "the other members cannot connect to its PostgreSQL";
  const ElectionStatus& highest = *std::ranges::max_element(
      voters, {}, [](const auto& voter) { return voter.is_running ? voter.position : WalPosition(); });
  const bool can_mirror = !server_.is_empty || order_.kind == OrderKind::mirror;  // It is empty during a rewind.
  const bool is_behind = can_mirror && highest.is_running && highest.position > server_.position;
  return is_behind ? mirror_member(highest.name) : Order();
}

// A copy that has forked from the other member's, or lacks too much WAL, leaves the election to the others for a while.
Order Election::mirror_member(const std::string& name) {
  if (is_order_in(OrderKind::mirror, OrderProgress::failed)) step_down(kMirrorRetryDelayS);
  return now_s_ < ineligible_until_s_ ? Order() : Order{OrderKind::mirror, name};
}

}  // namespace fta::catalog_member
