#include "catalog_member/promotion.h"

#include <algorithm>

namespace fta::catalog_member {
namespace {

// True if the member's position is final: it cannot confirm another commit of an earlier primary.
bool has_final_position(const MemberReport& report, const std::string& candidate) {
  return report.wal && !report.wal->is_primary && report.wal->is_replay_idle &&
         std::all_of(report.wal->upstreams.begin(), report.wal->upstreams.end(),
                     [&](const std::string& upstream) { return upstream == candidate; });
}

// Two members that start the same timeline would make positions incomparable.
Status check_timeline_is_unused(const Candidacy& candidacy, int64_t timeline) {
  for (const auto& [name, report] : candidacy.reports) {
    if (report.reserved_timeline > timeline && report.reserved_for != candidacy.name) {
      return make_error(ErrorCode::unavailable, "{} may have started timeline {}", report.reserved_for,
                        report.reserved_timeline);
    }
  }
  return {};
}

Status check_position(const Candidacy& candidacy) {
  const MemberReport& own = candidacy.reports.at(candidacy.name);
  if (!own.wal || own.wal->is_primary) return make_error(ErrorCode::unavailable, "PostgreSQL is not a running standby");
  if (candidacy.reports.size() <= candidacy.member_count / 2) {
    return make_error(ErrorCode::unavailable, "no majority of the members answers");
  }
  const Status timeline_status = check_timeline_is_unused(candidacy, own.wal->timeline);
  const bool is_complete = candidacy.is_complete_in_etcd && own.is_caught_up && timeline_status;
  if (is_complete && !candidacy.must_win_ties) return {};
  if (!has_final_position(own, candidacy.name))
    return make_error(ErrorCode::unavailable, "its own WAL replay is unfinished");

  const std::pair own_position(own.wal->timeline, own.wal->lsn);
  size_t compared_count = 0;
  size_t caught_up_count = 0;
  Status ranking;
  std::string error_detail;
  for (const auto& [name, report] : candidacy.reports) {
    const auto& wal_end = report.wal_end;
    if (report.is_empty || (wal_end && std::pair(wal_end->timeline, wal_end->lsn) <= own_position)) {
      ++compared_count;
    } else if (has_final_position(report, candidacy.name)) {
      const auto order = std::pair(report.wal->timeline, report.wal->lsn) <=> own_position;
      if (std::is_gt(order) ||
          (std::is_eq(order) && candidacy.must_win_ties && report.may_lead && name < candidacy.name)) {
        ranking = make_error(ErrorCode::unavailable, "{} has at least as much WAL", name);
      }
      ++compared_count;
      if (report.is_caught_up) ++caught_up_count;
    } else if (wal_end) {
      error_detail = fmt::format("; {} has more WAL, but its PostgreSQL cannot start", name);
    }
  }
  if (compared_count == candidacy.member_count || candidacy.is_forced) return ranking;
  // Each commit is on two members, so one member can be absent if none of the others has lost anything.
  if (caught_up_count + 1 >= candidacy.member_count) return ranking ? timeline_status : ranking;
  // No other member passes, so the ranking does not matter.
  if (is_complete) return {};
  return make_error(
      ErrorCode::unavailable,
      "waiting for all {} members: {} have reported their position, and {} have caught up since starting{}",
      candidacy.member_count, compared_count, caught_up_count, error_detail);
}

}  // namespace

Status check_promotion(const Candidacy& candidacy) {
  FTA_TRY(check_position(candidacy));
  if (candidacy.reports.at(candidacy.name).may_lead) return {};
  return make_error(ErrorCode::unavailable, "waiting for the comparison of the members");
}

}  // namespace fta::catalog_member
