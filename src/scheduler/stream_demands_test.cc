#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "scheduler/test_support.h"

namespace fta::scheduler {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

struct StreamDemands : testing::Test {
  StreamDemands() {
    cluster.add_scratch_tapes(10);
    cluster.buffer.node_count = 2;
    cluster.buffer.max_unheld_repack_bytes = cluster.buffer.max_repack_file_bytes = kDriveSecondBytes - 1;
  }

  TapeId add_repack(double deadline_fraction) {
    catalog::TapeInfo& tape = cluster.add_written_tape();
    cluster.delete_bytes(tape, 0.5, deadline_fraction * cluster.settings.reclaim_deadline_s);
    tape.is_repacking = true;
    cluster.add_queue(catalog::QueueKind::recall, tape.tape_id.value, "", 2);
    return tape.tape_id;
  }

  std::vector<TapeId> decide_streams() {
    std::vector<TapeId> tape_ids;
    for (const catalog::MountDecision& mount : cluster.decide_mounts().mounts) {
      if (mount.kind == MountKind::read && mount.is_repack) tape_ids.push_back(mount.tape_id);
    }
    return tape_ids;
  }

  TestCluster cluster;
};

TEST_F(StreamDemands, EachStreamLeavesADriveToItsWriteMount) {
  add_repack(0.7);
  const TapeId earliest_id = add_repack(0.8);
  cluster.add_drives(1);
  EXPECT_THAT(decide_streams(), IsEmpty());
  cluster.add_drives(2);
  EXPECT_THAT(decide_streams(), ElementsAre(earliest_id));
}

TEST_F(StreamDemands, EarlyRepackWaitsForBufferSpace) {
  cluster.add_drives(4);
  add_repack(0.1);
  EXPECT_THAT(decide_streams(), IsEmpty());
}

TEST_F(StreamDemands, RepackWaitsForTheSpaceOfPendingRewrites) {
  cluster.add_drives(4);
  add_repack(0.8);
  cluster.buffer.max_unheld_repack_bytes = kDriveSecondBytes;
  EXPECT_THAT(decide_streams(), IsEmpty());
}

TEST_F(StreamDemands, StreamStopsForARecallThatHasSpace) {
  cluster.add_drives(4);
  const TapeId tape_id = add_repack(0.8);
  const MountId mount_id = cluster.add_mount(0, MountKind::read, tape_id, 1);
  cluster.view.drives[0].mount->is_repack = true;
  EXPECT_THAT(cluster.decide_mounts().stopped_mount_ids, IsEmpty());
  cluster.add_queue(catalog::QueueKind::recall, tape_id.value, "alice", 1);
  EXPECT_THAT(cluster.decide_mounts().stopped_mount_ids, ElementsAre(mount_id));
}

TEST_F(StreamDemands, OnlyDriveOfALibraryStreamsOnlyToATapeOfAnother) {
  cluster.add_drives(1);
  cluster.add_drives(1, 2);
  const TapeId tape_id = add_repack(0.8);
  catalog::TapeInfo& target = cluster.add_scratch_tapes(1, 2);
  target.pool_id = PoolId{1};
  EXPECT_THAT(decide_streams(), ElementsAre(tape_id));
  target.is_disabled = true;
  EXPECT_THAT(decide_streams(), IsEmpty());
}

TEST_F(StreamDemands, OnlyDriveOfALibraryLeavesTheRewriteToAnotherAndYieldsToRecalls) {
  cluster.add_drives(1);
  cluster.add_drives(1, 2);
  for (int index = 0; index < 8; ++index) cluster.add_written_tape(0.1);
  catalog::TapeInfo& target = cluster.add_scratch_tapes(1, 2);
  target.pool_id = PoolId{1};
  const MountId mount_id = cluster.add_mount(0, MountKind::read, add_repack(0.8), 1);
  cluster.view.drives[0].mount->is_repack = true;
  cluster.add_queue(catalog::QueueKind::repack_archive, 1, "", 1);
  EXPECT_THAT(cluster.decide_tapes(MountKind::write), ElementsAre(target.tape_id));
  EXPECT_THAT(cluster.decide_mounts().stopped_mount_ids, IsEmpty());
  cluster.add_recalls("alice", 1);
  EXPECT_THAT(cluster.decide_mounts().stopped_mount_ids, ElementsAre(mount_id));
}

}  // namespace
}  // namespace fta::scheduler
