#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <algorithm>

#include "scheduler/test_support.h"

namespace fta::scheduler {
namespace {

using catalog::QueueKind;

int draw_integer(int minimum, int maximum) { return *rc::gen::resize(100, rc::gen::inRange(minimum, maximum + 1)); }

bool draw_one_in(int count) { return draw_integer(1, count) == 1; }

void add_random_tape(TestCluster& cluster, int library) {
  catalog::TapeInfo& tape = draw_one_in(3) ? cluster.add_scratch_tapes(1, library)
                                           : cluster.add_written_tape(draw_integer(1, 4) / 4.0, library);
  tape.is_disabled = draw_one_in(10);
  if (draw_one_in(10)) tape.retry_at_s = cluster.view.now_s + draw_integer(-5, 5);
  if (draw_one_in(10)) tape.tail_since_s = cluster.view.now_s;
  if (tape.is_scratch) return;
  tape.is_repacking = draw_one_in(8);
  if (draw_one_in(3)) cluster.delete_bytes(tape, draw_integer(1, 9) / 10.0, draw_integer(0, 1000));
  for (const char* user : {"", "a", "b"}) {
    if (draw_one_in(3))
      cluster.add_queue(QueueKind::recall, tape.tape_id.value, user, draw_integer(1, 40), draw_integer(0, 99));
  }
}

void add_random_library(TestCluster& cluster, int library) {
  const size_t first_tape_index = cluster.view.tapes.size();
  for (int count = draw_integer(0, 20); count > 0; --count) add_random_tape(cluster, library);
  for (size_t index = 0, count = draw_integer(0, 12); index < count; ++index) {
    cluster.add_drives(1, library);
    DriveInfo& drive = cluster.view.drives.back();
    drive.is_usable = !draw_one_in(8);
    if (first_tape_index + index >= cluster.view.tapes.size() || draw_one_in(3)) continue;
    drive.loaded_tape_id = cluster.view.tapes[first_tape_index + index].tape_id;
    if (draw_one_in(2)) continue;
    cluster.add_mount(cluster.view.drives.size() - 1, MountKind{draw_integer(0, 4)}, drive.loaded_tape_id,
                      draw_integer(0, 99));
  }
  for (const QueueKind kind : {QueueKind::archive, QueueKind::repack_archive}) {
    if (draw_one_in(2)) cluster.add_queue(kind, library, "", draw_integer(1, 50), draw_integer(0, 99));
  }
}

void randomize_cluster(TestCluster& cluster) {
  cluster.settings.reclaim_deadline_s = draw_integer(1, 2000);
  for (const int library : {1, 2}) add_random_library(cluster, library);
}

RC_GTEST_PROP(PolicyProperty, OrdersOnlyPossibleMounts, ()) {
  TestCluster cluster;
  cluster.settings.scheduling_policy = SchedulingPolicy{draw_integer(0, 2)};
  randomize_cluster(cluster);
  std::set<DriveId> drive_ids;
  std::set<TapeId> tape_ids;
  for (const catalog::MountDecision& mount : cluster.decide_mounts().mounts) {
    const DriveInfo& drive = cluster.view.drives.at(mount.drive_id.value - 1);
    const catalog::TapeInfo& tape = cluster.view.tapes.at(mount.tape_id.value - 1);
    RC_ASSERT(drive_ids.insert(mount.drive_id).second && tape_ids.insert(mount.tape_id).second);
    RC_ASSERT(!drive.mount.has_value() && drive.library_id.value == tape.library_id.value);
    const auto holder = std::ranges::find(cluster.view.drives, mount.tape_id, &DriveInfo::loaded_tape_id);
    RC_ASSERT(bool{holder == cluster.view.drives.end() ? mount.kind != MountKind::unload : &*holder == &drive});
    if (mount.kind == MountKind::unload) continue;
    RC_ASSERT(drive.is_usable && !tape.is_disabled && tape.retry_at_s.value_or(0) <= cluster.view.now_s);
    RC_ASSERT(bool{mount.kind != MountKind::write || (!tape.is_full && !tape.is_repacking)});
  }
}

// A recall may wait for a drive that is being emptied, but only beside idle drives that would have to unload too.
RC_GTEST_PROP(PolicyProperty, LeavesNoDriveIdleWhileItCouldServeARecall, ()) {
  TestCluster cluster;
  randomize_cluster(cluster);
  const std::vector<catalog::MountDecision> mounts = cluster.decide_mounts().mounts;
  std::map<LibraryId, int> idle_counts;
  std::map<LibraryId, int> empty_counts;
  std::map<LibraryId, int> unloading_counts;
  std::set<TapeId> held_tape_ids;
  for (const DriveInfo& drive : cluster.view.drives) {
    const auto order = std::ranges::find(mounts, drive.drive_id, &catalog::MountDecision::drive_id);
    std::optional<catalog::MountInfo> mount = drive.mount;
    if (order != mounts.end())
      mount = {.kind = order->kind, .tape_id = order->tape_id, .created_at_s = cluster.view.now_s};
    if (mount) held_tape_ids.insert(mount->tape_id);
    if (mount || !drive.is_usable) held_tape_ids.insert(drive.loaded_tape_id);
    if (!drive.is_usable) continue;
    idle_counts[drive.library_id] += !mount;
    empty_counts[drive.library_id] += !mount && !drive.loaded_tape_id;
    unloading_counts[drive.library_id] += mount && mount->kind == MountKind::unload &&
                                          cluster.view.now_s - mount->created_at_s < cluster.settings.get_cycle_s();
  }
  for (const QueueSummary& queue : cluster.view.queues) {
    if (queue.kind != QueueKind::recall || queue.user.empty()) continue;
    const catalog::TapeInfo& tape = cluster.view.tapes.at(queue.key - 1);
    if (tape.is_disabled || tape.retry_at_s || !held_tape_ids.insert(tape.tape_id).second) continue;
    RC_ASSERT(empty_counts[tape.library_id] == 0);
    if (unloading_counts[tape.library_id]-- <= 0) RC_ASSERT(idle_counts[tape.library_id] == 0);
  }
}

RC_GTEST_PROP(PolicyProperty, IncrementalViewsEqualASnapshot, ()) {
  TestCluster before;
  TestCluster after;
  randomize_cluster(before);
  after.settings = before.settings;
  after.view = before.view;
  catalog::SchedulerView changes{.now_s = before.view.now_s, .drives = before.view.drives};
  for (QueueSummary& queue : after.view.queues) {
    if (queue.kind != QueueKind::recall || draw_one_in(2)) continue;
    queue.job_count = draw_integer(0, 2);
    queue.byte_count = queue.job_count * kDriveSecondBytes;
    changes.queues.push_back(queue);
  }
  std::erase_if(after.view.queues, [](const QueueSummary& queue) { return queue.job_count == 0; });
  ClusterState state(before.settings);
  state.apply_view(before.view);
  state.apply_view(changes);
  ClusterState snapshot(after.settings);
  snapshot.apply_view(after.view);
  state.user_drive_count = snapshot.user_drive_count;  // A moving average, which depends on the earlier views.
  state.buffer = before.buffer;
  std::set<TapeId> actual_ids;
  std::set<TapeId> expected_ids;
  for (const auto& mount : Policy().decide_mounts(state).mounts) actual_ids.insert(mount.tape_id);
  for (const auto& mount : after.decide_mounts().mounts) expected_ids.insert(mount.tape_id);
  RC_ASSERT(bool{actual_ids == expected_ids});
}

}  // namespace
}  // namespace fta::scheduler
