#include <gmock/gmock.h>

#include "scheduler/test_support.h"

namespace fta::scheduler {
namespace {

using testing::ElementsAre;

struct TapeFailuresTest : testing::Test, TestCluster {};

TEST_F(TapeFailuresTest, WritesToScratchRatherThanToAFailedOrLockedTape) {
  add_drives(2);
  add_written_tape(0.5).write_failure_count = 1;
  add_written_tape(0.5).failed_drive_ids = {DriveId{2}};
  view.drives[1].is_usable = false;
  view.drives[1].locked_tape_id = add_written_tape(0.5).tape_id;
  add_scratch_tapes(3);
  add_queue(catalog::QueueKind::archive, 1, "", 1);
  EXPECT_THAT(decide_tapes(MountKind::write), ElementsAre(TapeId{4}));
}

TEST_F(TapeFailuresTest, WritesToAFailedTapeIfThePoolHasNoOther) {
  add_drives(1);
  add_written_tape(0.5).write_failure_count = 100;
  add_scratch_tapes(1);
  add_queue(catalog::QueueKind::archive, 1, "", 1);
  EXPECT_THAT(decide_tapes(MountKind::write), ElementsAre(TapeId{1}));
}

TEST_F(TapeFailuresTest, OverdueEraseOfALockedTapeLeavesTheDriveToOtherWork) {
  add_drives(2);
  add_scratch_tapes(3);
  add_queue(catalog::QueueKind::archive, 1, "", 1);
  catalog::TapeInfo& tape = add_written_tape(0.5);
  tape.tail_since_s = view.now_s - 1e9;
  tape.retry_at_s = view.now_s - 1;
  view.drives[1].is_usable = false;
  view.drives[1].locked_tape_id = tape.tape_id;
  EXPECT_THAT(decide_tapes(MountKind::erase), ElementsAre(tape.tape_id));  // The server may be dead, and not paused.

  tape.failed_drive_ids = {DriveId{1}, DriveId{1}};
  EXPECT_THAT(decide_tapes(MountKind::write), ElementsAre(TapeId{1}));

  tape.retry_at_s = view.now_s - 1e6;
  EXPECT_THAT(decide_tapes(MountKind::erase), ElementsAre(tape.tape_id));

  tape.retry_at_s = view.now_s - 1;
  view.drives[1].locked_tape_id = {};
  EXPECT_THAT(decide_tapes(MountKind::erase), ElementsAre(tape.tape_id));
}

TEST_F(TapeFailuresTest, TriesEveryDriveBeforeOneThatHasFailed) {
  add_drives(3);
  add_recalls("a", 1);
  catalog::TapeInfo& tape = view.tapes.back();
  for (int attempt = 0; attempt < 3; ++attempt) {
    tape.failed_drive_id = decide_mounts().mounts.at(0).drive_id;
    tape.failed_drive_ids.insert(tape.failed_drive_ids.begin(), tape.failed_drive_id);
  }
  EXPECT_THAT(tape.failed_drive_ids, testing::UnorderedElementsAre(DriveId{1}, DriveId{2}, DriveId{3}));
  EXPECT_EQ(decide_mounts().mounts.at(0).drive_id, tape.failed_drive_ids.back());
}

}  // namespace
}  // namespace fta::scheduler
