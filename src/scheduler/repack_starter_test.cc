#include <gmock/gmock.h>

#include "scheduler/test_support.h"

namespace fta::scheduler {
namespace {

using catalog::QueueKind;
using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class ReclaimProgressTest : public testing::Test, protected TestCluster {
 protected:
  ReclaimProgressTest() { settings.reclaim_deadline_s = 1000; }

  catalog::TapeInfo& add_due_tape(int64_t library = 1) {
    catalog::TapeInfo& tape = add_written_tape(1, library);
    delete_bytes(tape, 0.02, 700);
    return tape;
  }

  // Decides now and elapsed_s later, with one policy.
  catalog::ApplyDecisions decide_after(double elapsed_s) {
    ClusterState state(settings);
    Policy policy;
    state.buffer = buffer;
    state.apply_view(view);
    policy.decide_mounts(state);
    catalog::SchedulerView later_view = view;
    later_view.is_snapshot = false;
    later_view.now_s += elapsed_s;
    state.apply_view(later_view);
    catalog::ApplyDecisions decisions = policy.decide_mounts(state);
    alarms = policy.get_alarms();
    return decisions;
  }
};

TEST_F(ReclaimProgressTest, RequestedRepacksShareOneSpareTapeInTurn) {
  add_drives(8);
  for (int index = 0; index < 5; ++index) add_written_tape().is_repack_requested = true;
  add_scratch_tapes(1);
  EXPECT_THAT(decide_mounts().repack_tape_ids, ElementsAre(TapeId{1}));
  const TapeId due_tape_id = add_due_tape().tape_id;
  EXPECT_THAT(decide_mounts().repack_tape_ids, ElementsAre(due_tape_id));
}

TEST_F(ReclaimProgressTest, RequestedRepackDoesNotWaitForTheCachedPlanToExpire) {
  add_drives(1);
  add_scratch_tapes(10);
  catalog::TapeInfo& tape = add_written_tape();
  ClusterState state(settings);
  Policy policy;
  state.apply_view(view);
  ASSERT_THAT(policy.decide_mounts(state).repack_tape_ids, IsEmpty());
  view.is_snapshot = false;
  tape.is_repack_requested = true;
  state.apply_view(view);
  EXPECT_THAT(policy.decide_mounts(state).repack_tape_ids, ElementsAre(tape.tape_id));
  state.apply_view(view);
  EXPECT_THAT(policy.decide_mounts(state).repack_tape_ids, IsEmpty());
}

TEST_F(ReclaimProgressTest, RepackOfADisabledTapeLeavesASpareTape) {
  add_drives(2);
  catalog::TapeInfo& tape = add_written_tape();
  tape.is_repack_requested = tape.is_disabled = true;
  add_written_tape();
  add_scratch_tapes(1);
  EXPECT_THAT(decide_mounts().repack_tape_ids, IsEmpty());
  EXPECT_THAT(alarms, Contains(HasSubstr("fta tape add")));
  add_scratch_tapes(1);
  EXPECT_THAT(decide_mounts().repack_tape_ids, ElementsAre(tape.tape_id));
}

TEST_F(ReclaimProgressTest, SuspendsTheLongerRepacksThatDoNotFit) {
  add_drives(2);
  add_written_tape(0.9).is_repacking = true;
  add_written_tape(0.6).is_repacking = true;
  add_scratch_tapes(1);
  EXPECT_THAT(decide_mounts().suspended_tape_ids, ElementsAre(TapeId{1}));
  add_scratch_tapes(1);
  EXPECT_THAT(decide_mounts().suspended_tape_ids, IsEmpty());
}

TEST_F(ReclaimProgressTest, PoolWithNoUsableDriveStartsNoRepackAndStalls) {
  add_drives(2);
  add_drives(1, 2);
  view.drives.back().is_usable = false;
  const TapeId tape_id = add_due_tape().tape_id;
  add_due_tape(2);
  for (const int library : {1, 2}) add_scratch_tapes(10, library);
  EXPECT_THAT(decide_mounts().repack_tape_ids, ElementsAre(tape_id));
  EXPECT_THAT(decide_after(5).stalled_pool_ids, IsEmpty());
  EXPECT_THAT(decide_after(30).stalled_pool_ids, ElementsAre(PoolId{2}));
  view.pools = {{.pool_id = PoolId{2}, .is_stalled = true}};
  EXPECT_THAT(decide_mounts().stalled_pool_ids, ElementsAre(PoolId{2}));
  view.drives.back().is_usable = true;
  EXPECT_THAT(decide_mounts().stalled_pool_ids, IsEmpty());
}

TEST_F(ReclaimProgressTest, AlarmPredictsNoFinishWithoutProgress) {
  add_drives(2);
  add_scratch_tapes(10);
  add_due_tape().is_repacking = true;
  decide_after(300);
  EXPECT_THAT(alarms, ElementsAre(HasSubstr("it has made no progress for 300 s")));
}

TEST_F(ReclaimProgressTest, UrgentEraseTakesItsTapeFromRecalls) {
  add_drives(2);
  add_scratch_tapes(10);
  const TapeId tape_id = add_recalls("a", 1);
  catalog::TapeInfo& tape = view.tapes.back();
  const MountId mount_id = add_mount(0, MountKind::read, tape_id, 10);
  tape.tail_since_s = view.now_s - 100;
  EXPECT_THAT(decide_mounts().stopped_mount_ids, IsEmpty());
  tape.tail_since_s = view.now_s - 700;
  EXPECT_THAT(decide_mounts().stopped_mount_ids, ElementsAre(mount_id));
  view.drives[0].mount.reset();
  EXPECT_THAT(decide_tapes(MountKind::erase), ElementsAre(tape_id));
  tape.failed_drive_id = view.drives[1].drive_id;
  EXPECT_THAT(decide_tapes(MountKind::read), ElementsAre(tape_id));
}

TEST_F(ReclaimProgressTest, RepacksOfLostFilesHoldNoSlotAndNoTapeSpace) {
  add_drives(1);
  add_scratch_tapes(1);
  for (int index = 0; index < 4; ++index) {
    catalog::TapeInfo& tape = add_due_tape();
    tape.is_repacking = true;
    tape.lost_bytes = tape.live_bytes;
  }
  const TapeId tape_id = add_due_tape().tape_id;
  EXPECT_THAT(decide_after(200).repack_tape_ids, ElementsAre(tape_id));
  EXPECT_THAT(alarms, Contains(HasSubstr("`fta lost`")));
}

TEST_F(ReclaimProgressTest, IngestLeavesASpareTapeThatHoldsTheLargestFile) {
  add_drives(1);
  add_written_tape().max_file_bytes = kDriveSecondBytes;
  add_scratch_tapes(1);
  for (int index = 0; index < 150; ++index) add_scratch_tapes(1).capacity_bytes = kDriveSecondBytes - 1;
  add_queue(QueueKind::archive, 1, "", 1, 100);
  EXPECT_THAT(decide_tapes(MountKind::write), IsEmpty());
  EXPECT_THAT(alarms, ElementsAre(HasSubstr("no tape for new files of")));
  add_scratch_tapes(1);
  EXPECT_THAT(decide_tapes(MountKind::write), ElementsAre(TapeId{2}));
  EXPECT_THAT(alarms, IsEmpty());
}

TEST_F(ReclaimProgressTest, IngestLeavesSpaceToRepackATapeThatExceedsAllOthersTogether) {
  add_drives(1);
  catalog::TapeInfo& large_tape = add_written_tape(0.25);
  for (int index = 0; index < 3; ++index) add_scratch_tapes(1).capacity_bytes /= 10;
  add_queue(QueueKind::archive, 1, "", 1, 100);
  EXPECT_THAT(decide_tapes(MountKind::write), IsEmpty());
  EXPECT_THAT(alarms, ElementsAre(HasSubstr(fmt::format("second tape of {} bytes", large_tape.capacity_bytes))));
  large_tape.live_bytes = large_tape.end_position = large_tape.live_file_count = 0;
  large_tape.is_scratch = true;
  EXPECT_THAT(decide_tapes(MountKind::write), ElementsAre(TapeId{2}));
  EXPECT_THAT(alarms, IsEmpty());
  view.queues[0].min_file_bytes = view.queues[0].max_file_bytes = large_tape.capacity_bytes / 5;
  EXPECT_THAT(decide_tapes(MountKind::write), IsEmpty());
  EXPECT_THAT(alarms, ElementsAre(HasSubstr("no tape for new files of")));
}

}  // namespace
}  // namespace fta::scheduler
