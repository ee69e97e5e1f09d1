#include "scheduler/verify_selection.h"

#include <algorithm>

namespace fta::scheduler {

bool needs_verify(const ClusterState& state, const TapeState& tape) {
  if (tape.has_read_backs) return true;
  const double interval_s = state.settings.tape_verify_interval_s;
  return interval_s > 0 && tape.live_file_count > 0 && !tape.is_being_reclaimed() &&
         state.get_age_s(tape.verified_at_s) >= interval_s;
}

std::vector<TapeId> select_verify_tapes(const ClusterState& state) {
  std::vector<std::tuple<bool, bool, double, TapeId>> due_tapes;
  int read_back_count = 0;
  for (const auto& [tape_id, tape] : state.tapes) {
    if (!needs_verify(state, tape) || !state.is_mountable(tape)) continue;
    const bool is_running = tape.has_mount() && tape.drive->mount->kind == MountKind::verify;
    if (!is_running && tape.has_mount()) continue;
    due_tapes.emplace_back(!tape.has_read_backs, !is_running, tape.verified_at_s, tape_id);
    read_back_count += tape.has_read_backs;
  }
  std::ranges::sort(due_tapes);
  const int max_count =
      std::clamp(read_back_count, 1 + state.usable_drive_count / 20, 1 + state.usable_drive_count / 4);
  due_tapes.resize(std::min<size_t>(due_tapes.size(), max_count));
  std::vector<TapeId> tape_ids;
  tape_ids.reserve(due_tapes.size());
  for (const auto& due_tape : due_tapes) tape_ids.push_back(std::get<TapeId>(due_tape));
  return tape_ids;
}

}  // namespace fta::scheduler
