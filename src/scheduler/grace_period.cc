#include "scheduler/grace_period.h"

#include <algorithm>

#include "scheduler/reclaim_forecast.h"

namespace fta::scheduler {
namespace {

// The fraction of reclaim_deadline_s that a grace period leaves for the erase.
constexpr double kGraceMargin = 1.0 / 3;

// True if a reclaim or a truncation has moved the end of data back, and no mount has erased what follows.
bool has_dead_tail(const TapeState& tape) {
  return tape.is_scratch || (tape.repack_position > 0 && !tape.is_repacking) ||
         (tape.tail_since_s && std::ranges::count(tape.truncated_lengths, tape.end_position) > 0);
}

}  // namespace

double get_grace_period_s(const ClusterState& state, const TapeState& tape) {
  const double deadline_s = state.settings.reclaim_deadline_s;
  const double period_s = state.settings.delete_grace_fraction * deadline_s;
  if (!tape.last_purge_uptime_s) return period_s;
  const double oldest_age_s = state.uptime_s - std::min(tape.oldest_delete_uptime_s.value_or(state.uptime_s),
                                                        tape.tail_since_uptime_s.value_or(state.uptime_s));
  const double slack_s =
      get_time_left_s(state, state.now_s + deadline_s - oldest_age_s) - 2 * kEraseCycles * state.model.cycle_s;
  const double max_left_s = std::min((1 - kGraceMargin) * deadline_s - oldest_age_s, slack_s);
  return std::clamp(state.uptime_s + max_left_s - *tape.last_purge_uptime_s, 0.0, period_s);
}

double get_grace_left_s(const ClusterState& state, const TapeState& tape) {
  if (!tape.last_purge_uptime_s || !has_dead_tail(tape)) return 0;
  return std::max(0.0, get_grace_period_s(state, tape) - std::max(0.0, state.uptime_s - *tape.last_purge_uptime_s));
}

bool should_repack_before_erase(const ClusterState& state, const TapeState& tape) {
  if (!tape.prefix_delete_at_s || get_grace_left_s(state, tape) == 0) return false;
  if (tape.lost_bytes > 0) return false;  // That repack could not finish, and a repacking tape is not erased.
  // The extended repack gets the deadline of the oldest delete, so a much later one has more time after the erase.
  const double deadline_s = state.settings.reclaim_deadline_s;
  const double start_at_s = *tape.prefix_delete_at_s + (kLatestStartFraction - kGraceMargin) * deadline_s;
  return start_at_s <= state.now_s &&
         state.now_s < tape.oldest_delete_at_s.value_or(state.now_s) + kLatestStartFraction * deadline_s;
}

}  // namespace fta::scheduler
