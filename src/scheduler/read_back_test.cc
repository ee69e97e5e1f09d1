#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "scheduler/test_support.h"

namespace fta::scheduler {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class ReadBackTest : public testing::Test, public TestCluster {
 protected:
  TapeId add_tape_with_recalls_and_read_backs() {
    settings.tape_capacity_bytes = 1000 * kDriveSecondBytes;
    add_drives(2);
    const TapeId tape_id = add_recalls("alice", 100, 1000);
    view.tapes.back().has_read_backs = true;
    return tape_id;
  }
};

TEST_F(ReadBackTest, StopsOnlyALongReadMountOfItsTape) {
  const TapeId tape_id = add_tape_with_recalls_and_read_backs();
  add_mount(0, MountKind::read, tape_id, 0);
  EXPECT_THAT(decide_mounts().stopped_mount_ids, IsEmpty());
  const MountId mount_id = add_mount(0, MountKind::read, tape_id, 10'000);
  EXPECT_THAT(decide_mounts().stopped_mount_ids, ElementsAre(mount_id));
}

TEST_F(ReadBackTest, StopsALongWriteMountOfItsTape) {
  add_drives(1);
  add_scratch_tapes(20);
  catalog::TapeInfo& tape = add_written_tape(0.1);
  tape.has_read_backs = true;
  add_queue(catalog::QueueKind::archive, 1, "", 1);
  const MountId mount_id = add_mount(0, MountKind::write, tape.tape_id, 10'000);
  EXPECT_THAT(decide_mounts().stopped_mount_ids, ElementsAre(mount_id));
}

TEST_F(ReadBackTest, AlternatesWithTheRecallsOfItsTape) {
  const TapeId tape_id = add_tape_with_recalls_and_read_backs();
  view.drives[0].loaded_tape_id = tape_id;
  EXPECT_THAT(decide_tapes(MountKind::verify), ElementsAre(tape_id));
  add_mount(0, MountKind::verify, tape_id, 0);
  EXPECT_THAT(decide_mounts().stopped_mount_ids, IsEmpty());
  const MountId mount_id = add_mount(0, MountKind::verify, tape_id, 10'000);
  EXPECT_THAT(decide_mounts().stopped_mount_ids, ElementsAre(mount_id));

  ClusterState state(settings);
  state.buffer = buffer;
  state.apply_view(view);
  view.is_snapshot = false;
  view.drives[0].mount.reset();
  state.apply_view(view);
  const std::vector<catalog::MountDecision> mounts = Policy().decide_mounts(state).mounts;
  ASSERT_EQ(mounts.size(), 1);
  EXPECT_EQ(mounts[0].kind, MountKind::read);
}

}  // namespace
}  // namespace fta::scheduler
