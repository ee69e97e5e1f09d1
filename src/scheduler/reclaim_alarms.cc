#include "scheduler/reclaim_alarms.h"

#include <algorithm>
#include <functional>

namespace fta::scheduler {
namespace {

constexpr double kWarningMargin = 0.15;  // Of reclaim_deadline_s: the time that an alarm leaves the operator.

// An outage of drives or a disabled tape may end in time, so it counts only from when it uses up the warning margin.
// A repack that runs is planned to end as late as the smaller safety margin.
bool is_at_risk(const ClusterState& state, const ReclaimTask& task) {
  const double deadline_s = state.settings.reclaim_deadline_s;
  if (!task.obstacle.empty())
    return task.obstacle == kNoSpaceObstacle || task.finish_at_s >= task.deadline_at_s - kWarningMargin * deadline_s;
  const double margin = needs_repack(*task.tape) && !task.tape->is_repacking ? kWarningMargin : kSafetyMargin;
  return task.finish_at_s > task.deadline_at_s || state.now_s >= task.deadline_at_s - margin * deadline_s;
}

// A repack that has not started waits for the other work of its pool.
double get_idle_time_s(const ClusterState& state, const std::vector<ReclaimTask>& tasks, const TapeState& tape) {
  double idle_s = state.get_age_s(tape.progressed_at_s);
  if (tape.is_repacking || !needs_repack(tape)) return idle_s;
  for (const ReclaimTask& task : tasks) {
    if (task.tape->pool_id == tape.pool_id && (task.tape->is_repacking || needs_erase(*task.tape)))
      idle_s = std::min(idle_s, state.get_age_s(task.tape->progressed_at_s));
  }
  return idle_s;
}

std::string describe_outlook(const ClusterState& state, const std::vector<ReclaimTask>& tasks,
                             const ReclaimTask& task) {
  const TapeState& tape = *task.tape;
  if (task.obstacle == kNoSpaceObstacle) {
    const std::string library_name = tape.name.substr(0, tape.name.rfind('-'));  // See add_tapes in SQL.
    return fmt::format(
        "it cannot be reclaimed while {}; run `fta tape add --library {} --pool {} --count 1 --capacity {}`",
        task.obstacle, library_name, state.pools.at(tape.pool_id).name, tape.capacity_bytes);
  }
  if (!task.obstacle.empty()) return fmt::format("it cannot be reclaimed while {}", task.obstacle);
  const double idle_s = get_idle_time_s(state, tasks, tape);
  const double file_latency_s = get_repack_latency_s(state, state.model.get_transfer_s(tape.max_file_bytes));
  if (idle_s <= 2 * file_latency_s)
    return fmt::format("its predicted finish is in {:.0f} s", task.finish_at_s - state.now_s);
  const bool lacks_buffer_space = tape.is_repacking && !state.buffer.can_store_file(tape.max_file_bytes, true);
  return fmt::format("it has made no progress for {:.0f} s{}", idle_s,
                     lacks_buffer_space ? "; no buffer node has space for its largest file, so run `fta tape add` if "
                                          "new files wait for a tape"
                                        : "");
}

}  // namespace

void add_deadline_alarms(const ClusterState& state, const std::vector<ReclaimTask>& tasks,
                         std::vector<std::string>& alarms) {
  if (state.purge_lag_s > (1 - kWarningMargin) * state.settings.reclaim_deadline_s)
    alarms.push_back(fmt::format("reclaim_deadline_s is at risk: the purge is {:.0f} s behind", state.purge_lag_s));
  std::vector<ReclaimTask> late_tasks;
  std::ranges::copy_if(tasks, std::back_inserter(late_tasks), std::bind_front(is_at_risk, std::cref(state)));
  if (late_tasks.empty()) return;
  const ReclaimTask& latest = *std::ranges::max_element(late_tasks, {}, [](const ReclaimTask& task) {
    return std::pair(!task.obstacle.empty(), task.finish_at_s - task.deadline_at_s);
  });
  alarms.push_back(fmt::format(
      "reclaim_deadline_s is at risk for {} tapes; the deadline of tape {} is in {:.0f} s, and {}", late_tasks.size(),
      latest.tape->name, latest.deadline_at_s - state.now_s, describe_outlook(state, tasks, latest)));
}

}  // namespace fta::scheduler
