// The role of the primary in the election: its probes, its resignation, and changes of the member list.
#include <algorithm>

#include "catalog_member/election.h"

namespace fta::catalog_member {

constexpr double kResignedS = 10;  // For this long, a primary that has resigned leaves the election to the others.
constexpr double kUnreachableTimeoutS = 10;  // While its open connections still commit.

Order Election::advance_primary() {
  wait_reason_.clear();
  if (order_.kind != OrderKind::lead) {
    state_.members.term = state_.term;  // Rule 9.
    is_caught_up_ = true;
    has_committed_ = false;
    reachable_at_s_ = now_s_;
    requested_names_.clear();
    for (auto& [name, peer] : peers_) peer.probed_incarnation = -1;
    return {OrderKind::lead, "", state_.term, state_.members.names};
  }
  if (role_ == ElectionRole::elected || has_primary_progress()) progress_at_s_ = now_s_;
  if (is_order_in(OrderKind::lead, OrderProgress::done)) role_ = ElectionRole::primary;
  change_members();

  const auto is_requested = [&](const std::string& name) {
    return requested_names_.empty() || std::ranges::count(requested_names_, name) > 0;
  };
  const Statuses successors = select_members([&](const ElectionStatus& member) {
    return member.name != name_ && member.is_eligible && member.is_caught_up && is_requested(member.name);
  });
  if (is_reachable()) reachable_at_s_ = now_s_;
  // An impaired primary still commits, but may be unable to vote or to supply its WAL after it has resigned.
  const bool is_impaired =
      server_.is_disk_full || server_.has_unreadable_wal || now_s_ > reachable_at_s_ + kUnreachableTimeoutS;
  const auto is_other_voter = [&](const ElectionStatus& member) {
    return member.name != name_ && member.is_caught_up && member.is_running;
  };
  const bool needs_successor =
      !server_.is_verified || !is_requested(name_) || (is_impaired && is_quorum(select_members(is_other_voter)));
  if (is_order_in(OrderKind::lead, OrderProgress::failed) || server_.is_stalled ||
      now_s_ > progress_at_s_ + kResignTimeoutS || (!successors.empty() && needs_successor)) {
    step_down(successors.empty() ? 0 : kResignedS);
    return {};
  }
  return {OrderKind::lead, "", state_.term, saved_ == state_ ? state_.members.names : order_.member_names};
}

// A probe can wait long behind bulk WAL, or for a member that is cloned or restarted. Another primary would wait too.
bool Election::has_primary_progress() {
  Statuses followers =
      select_members([&](const auto& member) { return member.term == state_.term && member.has_learned_term; });
  if (followers.size() < get_majority()) return false;
  std::erase_if(followers, [&](const ElectionStatus& member) {
    return member.name != name_ &&
           !(member.is_caught_up && member.is_running && member.position.timeline == state_.term);
  });
  if (followers.size() < get_majority()) return server_.is_running && is_reachable();
  std::ranges::sort(followers, std::greater(), &ElectionStatus::position);
  const WalPosition position = followers[get_majority() - 1].position;
  return position > std::exchange(replicated_position_, std::max(replicated_position_, position));
}

Status Election::request_members(std::vector<std::string> names) {
  if (role_ != ElectionRole::primary) return make_error(ErrorCode::unavailable, "{} is not the primary", name_);
  // Two members cannot outvote an old disk that has forgotten the change.
  if (names.size() < 3 && !std::ranges::includes(names, state_.members.names)) {
    return make_error(ErrorCode::invalid_argument, "a removal must leave at least three members");
  }
  requested_names_ = std::move(names);
  return {};
}

// Rule 9. Additions come first, and wait until the new member has caught up, so that no commit waits for its clone.
void Election::change_members() {
  if (requested_names_.empty() || committed_members_ != state_.members) return;
  // PostgreSQL applies a list asynchronously, so it can have confirmed that commit under the previous one.
  const WalPosition commit_position{state_.term, members_committed_at_lsn_};
  const Statuses holders = select_members([&](const ElectionStatus& member) {
    return member.term == state_.term && member.members == state_.members && member.is_saved &&
           member.has_learned_term && member.position >= commit_position;
  });
  if (holders.size() < get_majority()) return;
  std::vector<std::string>& names = state_.members.names;
  const auto is_requested = [&](const std::string& name) { return std::ranges::count(requested_names_, name) > 0; };
  for (const ElectionStatus& peer : list_live_peers()) {
    if (is_member(peer.name) || !is_requested(peer.name) || !peer.is_caught_up || peer.is_empty) continue;
    if (names.size() == 1) state_.members.growth_term = state_.term;
    names.insert(std::ranges::upper_bound(names, peer.name), peer.name);
    ++state_.members.version;
    return;
  }
  if (!std::ranges::all_of(requested_names_, [&](const std::string& name) { return is_member(name); })) return;
  // Absent members go first, so that the live ones remain a majority.
  for (const bool is_live : {false, true}) {
    const auto removed = std::ranges::find_if(names, [&](const std::string& name) {
      return name != name_ && !is_requested(name) &&
             (std::ranges::count(holders, name, &ElectionStatus::name) > 0) == is_live;
    });
    if (removed == names.end() || (is_live && 2 * (holders.size() - 1) <= names.size() - 1)) continue;
    names.erase(removed);
    ++state_.members.version;
    return;
  }
}

std::optional<ProbeTicket> Election::begin_probe() const {
  if (role_ != ElectionRole::primary) return {};
  ProbeTicket ticket{state_.term};
  if (order_.member_names == state_.members.names && is_order_in(OrderKind::lead, OrderProgress::done)) {
    ticket.members = state_.members;
  }
  for (const auto& [name, peer] : peers_) ticket.incarnations[name] = peer.received_incarnation;
  return ticket;
}

void Election::record_probe_commit(const ProbeTicket& ticket, int64_t lsn) {
  if (role_ != ElectionRole::primary || ticket.term != state_.term) return;
  has_committed_ = true;
  progress_at_s_ = now_s_;
  if (ticket.members && std::exchange(committed_members_, ticket.members) != ticket.members)
    members_committed_at_lsn_ = lsn;
  for (const auto& [name, incarnation] : ticket.incarnations) {
    Peer& peer = peers_[name];
    if (std::exchange(peer.probed_incarnation, incarnation) != incarnation) peer.probed_lsn = lsn;
  }
}

bool Election::is_probe_awaited() const {
  if (role_ != ElectionRole::primary) return false;
  return committed_members_ != state_.members || std::ranges::any_of(peers_, [](const auto& entry) {
           return entry.second.probed_incarnation != entry.second.received_incarnation;
         });
}

bool Election::is_established_primary() const {
  return role_ == ElectionRole::primary && has_committed_ &&
         select_members([&](const auto& member) { return member.term == state_.term; }).size() >= get_majority();
}

}  // namespace fta::catalog_member
