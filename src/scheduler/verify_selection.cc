#include "scheduler/verify_selection.h"

#include <algorithm>

namespace fta::scheduler {

bool needs_verify(const ClusterState& state, const TapeState& tape) {
  const double interval_s = state.settings.tape_verify_interval_s;
  return interval_s > 0 && tape.live_file_count > 0 && !tape.is_being_reclaimed() &&
         state.get_age_s(tape.verified_at_s) >= interval_s;
}

std::vector<TapeId> select_verify_tapes(const ClusterState& state) {
  std::vector<std::tuple<bool, double, TapeId>> due_tapes;
  for (const auto& [tape_id, tape] : state.tapes) {
    if (!needs_verify(state, tape) || !state.is_mountable(tape)) continue;
    const bool is_running = tape.has_mount() && tape.drive->mount->kind == MountKind::verify;
    if (is_running || !tape.has_mount()) due_tapes.emplace_back(!is_running, tape.verified_at_s, tape_id);
  }
  std::ranges::sort(due_tapes);
  due_tapes.resize(std::min<size_t>(due_tapes.size(), 1 + state.usable_drive_count / 20));
  std::vector<TapeId> tape_ids;
  tape_ids.reserve(due_tapes.size());
  for (const auto& due_tape : due_tapes) tape_ids.push_back(std::get<TapeId>(due_tape));
  return tape_ids;
}

}  // namespace fta::scheduler
