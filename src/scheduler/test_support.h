// Builds cluster states for the policy's tests.
#pragma once

#include "scheduler/policy.h"

namespace fta::scheduler {

inline Settings make_test_settings() {
  Settings settings;
  settings.mount_s = 1;
  return settings;
}

// With the default settings a mount cycle takes 4 s, and a drive transfers kDriveSecondBytes each second.
constexpr int64_t kDriveSecondBytes = 400'000'000;

// One pool per library. Ids count from 1 in the order of creation; references stay valid.
struct TestCluster {
  TestCluster() {
    view.is_snapshot = true;
    view.now_s = 1000;
    view.drives.reserve(1000);
    view.tapes.reserve(20'000);
    view.queues.reserve(20'000);
    buffer.capacity_bytes = 10'000 * kDriveSecondBytes;
    buffer.recall_limit_bytes = buffer.ingest_available_bytes = buffer.recall_available_bytes =
        buffer.repack_available_bytes = buffer.max_recall_file_bytes = buffer.max_repack_file_bytes =
            buffer.capacity_bytes / 2;
  }

  void add_drives(int count, int64_t library = 1) {
    for (int index = 0; index < count; ++index) {
      view.drives.push_back({DriveId{std::ssize(view.drives) + 1}, LibraryId{library}, true});
    }
  }

  catalog::TapeInfo& add_scratch_tapes(int count, int64_t library = 1) {
    for (int index = 0; index < count; ++index) {
      view.tapes.push_back({.tape_id = TapeId{std::ssize(view.tapes) + 1},
                            .library_id = LibraryId{library},
                            .pool_id = PoolId{library},
                            .capacity_bytes = settings.tape_capacity_bytes,
                            .is_scratch = true,
                            .verified_at_s = view.now_s});
    }
    return view.tapes.back();
  }

  catalog::TapeInfo& add_written_tape(double fill = 1, int64_t library = 1) {
    catalog::TapeInfo& tape = add_scratch_tapes(1, library);
    tape.is_scratch = false;
    tape.is_full = fill == 1;
    tape.live_bytes = tape.end_position = fill * tape.capacity_bytes;
    tape.live_file_count = 100;
    return tape;
  }

  void delete_bytes(catalog::TapeInfo& tape, double fraction, double age_s) const {
    tape.dead_bytes = fraction * tape.live_bytes;
    tape.live_bytes -= tape.dead_bytes;
    tape.oldest_delete_at_s = view.now_s - age_s;
  }

  // Each file takes one drive-second. Recalls come from one request.
  QueueSummary& add_queue(catalog::QueueKind kind, int64_t key, const std::string& user, int64_t file_count,
                          double age_s = 0) {
    return view.queues.emplace_back(QueueSummary{kind, key, user, file_count, file_count * kDriveSecondBytes,
                                                 view.now_s - age_s, kDriveSecondBytes, 0, 0, file_count,
                                                 kDriveSecondBytes});
  }

  TapeId add_recalls(const std::string& user, int64_t file_count, double age_s = 0, int64_t library = 1) {
    const TapeId tape_id = add_written_tape(1, library).tape_id;
    add_queue(catalog::QueueKind::recall, tape_id.value, user, file_count, age_s);
    return tape_id;
  }

  MountId add_mount(size_t drive_index, MountKind kind, TapeId tape_id, double age_s) {
    DriveInfo& drive = view.drives.at(drive_index);
    drive.loaded_tape_id = tape_id;
    drive.mount = {MountId{drive.drive_id.value}, kind, tape_id, false, false, view.now_s - age_s};
    return drive.mount->mount_id;
  }

  catalog::ApplyDecisions decide_mounts() {
    ClusterState state(settings);
    state.apply_view(view);
    state.buffer = buffer;
    Policy policy;
    catalog::ApplyDecisions decisions = policy.decide_mounts(state);
    alarms = policy.get_alarms();
    return decisions;
  }

  std::vector<TapeId> decide_tapes(MountKind kind) {
    std::vector<TapeId> tape_ids;
    for (const catalog::MountDecision& mount : decide_mounts().mounts) {
      if (mount.kind == kind) tape_ids.push_back(mount.tape_id);
    }
    return tape_ids;
  }

  Settings settings = make_test_settings();
  catalog::SchedulerView view;
  BufferState buffer;
  std::vector<std::string> alarms;
};

}  // namespace fta::scheduler
