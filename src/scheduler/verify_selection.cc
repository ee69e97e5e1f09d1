#include "scheduler/verify_selection.h"

#include <algorithm>

namespace fta::scheduler {
namespace {

// Above the rank of any other work on a loaded tape, except guaranteed work.
constexpr double kInterleavedPriority = 0.6 * kGuaranteedPriority;

int get_max_read_back_count(const ClusterState& state) { return 1 + state.usable_drive_count / 4; }

}  // namespace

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
  const int max_count = std::clamp(read_back_count, 1 + state.usable_drive_count / 20, get_max_read_back_count(state));
  due_tapes.resize(std::min<size_t>(due_tapes.size(), max_count));
  std::vector<TapeId> tape_ids;
  tape_ids.reserve(due_tapes.size());
  for (const auto& due_tape : due_tapes) tape_ids.push_back(std::get<TapeId>(due_tape));
  return tape_ids;
}

std::vector<MountId> interleave_read_backs(const ClusterState& state, std::vector<Demand>& demands) {
  const auto is_verifying = [](const DriveInfo& drive) {
    return drive.mount && drive.mount->kind == MountKind::verify;
  };
  int64_t free_slot_count = get_max_read_back_count(state) - std::ranges::count_if(state.drives, is_verifying);
  std::vector<MountId> mount_ids;
  for (const DriveInfo& drive : state.drives) {
    if (free_slot_count <= 0) break;
    const TapeState* tape = state.find_tape(drive.loaded_tape_id);
    if (tape == nullptr || tape->drive != &drive || !tape->has_read_backs || !state.is_mountable(*tape)) continue;
    if (tape->last_mount_kind == MountKind::verify) continue;
    if (tape->is_loaded_and_idle()) {
      demands.push_back({.kind = MountKind::verify, .tape = tape, .priority = kInterleavedPriority});
      --free_slot_count;
    } else if (tape->has_mount() && !drive.mount->is_repack && !tape->is_repacking &&
               state.get_age_s(drive.mount->created_at_s) >= state.tuning.long_quantum_cycles * state.model.cycle_s) {
      if (!drive.mount->should_stop) mount_ids.push_back(drive.mount->mount_id);
      --free_slot_count;
    }
  }
  return mount_ids;
}

}  // namespace fta::scheduler
