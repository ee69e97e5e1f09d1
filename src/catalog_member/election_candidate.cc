// The role of a candidate in the election.
#include <algorithm>

#include "catalog_member/election.h"

namespace fta::catalog_member {

// How long a quorum waits for the remaining live members. One that is ahead of the winner would need a rewind.
constexpr double kReportGraceS = 0.05;
constexpr double kOwnReportTimeoutCount = 3;
constexpr double kNewTermTimeoutCount = 5;  // A stuck candidate has stepped down by then.

void Election::propose_term() {
  adopt_term(state_.term + 1);
  role_ = ElectionRole::candidate;
  vote_ = name_;
  proposed_at_s_ = now_s_;
  is_switchover_ = false;
  confirmation_.reset();
}

Status Election::request_switchover() {
  if (role_ != ElectionRole::follower) return {};
  const auto refuse = [&](std::string_view reason, ErrorCode code = ErrorCode::precondition_failed) {
    return make_error(code, "{} may not lead: {}", name_, reason);
  };
  if (!is_member(name_)) return refuse("it is not in the member list");
  if (!is_caught_up_ || !is_order_in(OrderKind::follow, OrderProgress::done)) return refuse("it has not caught up");
  if (!server_.is_verified) return refuse("it is not verified");
  if (server_.is_disk_full) return refuse("its disk is full");
  // Retryable, because their last attempt can precede a restart.
  if (!is_reachable()) return refuse("the other members cannot connect to its PostgreSQL", ErrorCode::unavailable);
  if (!is_quorum(select_members([](const auto& member) { return member.is_caught_up && member.is_running; }))) {
    return refuse("no majority of the members has caught up");
  }
  ineligible_until_s_ = now_s_;
  propose_term();
  is_switchover_ = true;
  return {};
}

Order Election::advance_candidate() {
  const auto is_rival = [&](const ElectionStatus& member) {
    return member.term == state_.term && member.role == ElectionRole::candidate;
  };
  if (const Statuses rivals = select_members(is_rival); rivals.size() > 1 && rivals.front().name == name_)
    propose_term();
  // If its voters cannot elect it, those who have promised this term to another member need a new one.
  const auto has_other_vote = [&](const ElectionStatus& member) {
    return member.term == state_.term && member.has_learned_term && member.vote != name_;
  };
  if (now_s_ > proposed_at_s_ + kNewTermTimeoutCount * get_timeout_s() && order_.kind == OrderKind::fence &&
      !select_members(has_other_vote).empty()) {
    propose_term();
  }
  const Statuses voters = select_members([&](const ElectionStatus& member) {
    return member.term == state_.term && member.vote == name_ && member.has_learned_term;
  });
  // A candidate whose own disk or fence hangs must make way for another.
  const ElectionStatus own = get_status();
  const bool is_stuck = now_s_ > proposed_at_s_ + kOwnReportTimeoutCount * get_timeout_s() &&
                        !(own.is_saved && (own.is_fenced || order_.kind == OrderKind::mirror));
  if (is_eligible() && !is_stuck && is_quorum(voters)) progress_at_s_ = now_s_;
  const bool has_lost = std::ranges::any_of(list_live_peers(), [&](const ElectionStatus& peer) {
    return peer.term == state_.term && peer.role >= ElectionRole::elected;
  });
  if (has_lost || now_s_ > progress_at_s_ + get_timeout_s() || server_.position.timeline >= state_.term) {
    step_down(is_stuck ? kOwnReportTimeoutCount * get_timeout_s() : 0);
    return {};
  }

  // Rules 3, 4 and 9.
  Statuses reports = voters;
  std::erase_if(reports, [&](const auto& voter) {
    return !voter.is_saved || !voter.is_fenced || voter.members != state_.members;
  });
  wait_reason_ = fmt::format("waiting for the WAL positions of the members: {} have reported", reports.size());
  const bool has_own_report = std::ranges::count(reports, name_, &ElectionStatus::name) > 0;
  if (!has_own_report && order_.kind != OrderKind::mirror) return {};
  const size_t live_count = select_members(&ElectionStatus::is_running).size();
  if (has_own_report && reports.size() < live_count && now_s_ < proposed_at_s_ + kReportGraceS) return {};

  // Rule 7.
  Statuses higher_reports = reports;
  std::erase_if(higher_reports, [&](const auto& report) { return report.position <= server_.position; });
  std::erase_if(reports, [&](const auto& report) { return report.position > server_.position; });
  const auto highest = std::ranges::max_element(higher_reports, {}, [](const ElectionStatus& report) {
    return std::tuple(report.is_running, !report.is_empty, report.position, report.is_eligible);
  });
  if (highest != higher_reports.end() && highest->is_eligible && !is_switchover_) {
    step_down(0);
    successor_ = highest->name;
  } else if (has_own_report && is_eligible() && is_quorum(reports)) {
    if (is_confirmed(reports)) role_ = ElectionRole::elected;
  } else if (highest != higher_reports.end() && !highest->is_empty) {
    return mirror_member(highest->name);
  } else if (highest != higher_reports.end()) {
    wait_reason_ = highest->name + " has more WAL, but its PostgreSQL cannot start";
  }
  return {};
}

// Rule 6.
bool Election::is_confirmed(const Statuses& reports) {
  Statuses confirmed = reports;
  std::erase_if(confirmed, [&](const ElectionStatus& report) {
    return !confirmation_ || confirmation_->incarnations[report.name] != report.incarnation;
  });
  if (!is_quorum(confirmed)) {
    confirmation_ = Confirmation{sequence_number_};
    for (const ElectionStatus& report : reports) confirmation_->incarnations[report.name] = report.incarnation;
    confirmed = reports;
  }
  std::erase_if(confirmed, [&](const ElectionStatus& report) {
    return report.name != name_ &&
           peers_.at(report.name).message->echoed_sequence_number <= confirmation_->sequence_number;
  });
  return is_quorum(confirmed);
}

}  // namespace fta::catalog_member
