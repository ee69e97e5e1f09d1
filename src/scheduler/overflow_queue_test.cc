#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "scheduler/test_support.h"

namespace fta::scheduler {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// Three nodes, whose recall shares take three files each. The pins of one user leave half a file on each.
class OverflowQueueTest : public testing::Test, public TestCluster {
 protected:
  OverflowQueueTest() {
    add_drives(4);
    node.buffer = {.capacity_bytes = 10 * kDriveSecondBytes,
                   .recall_bytes = 5 * kDriveSecondBytes / 2,
                   .recall_available_bytes = kDriveSecondBytes / 2,
                   .recall_limit_bytes = 3 * kDriveSecondBytes,
                   .max_recall_file_bytes = kDriveSecondBytes / 2,
                   .max_repack_file_bytes = kDriveSecondBytes};
    update_buffer();
    pins.byte_count = 3 * node.buffer.recall_bytes;
  }

  void update_buffer() { buffer = sum_buffer_reports({node, node, node}); }

  catalog::NodeInfo node{.role = Role::buffer, .is_alive = true, .is_ready = true};
  QueueSummary& pins = add_queue(catalog::QueueKind::pin, 0, "greedy", 1);
};

TEST_F(OverflowQueueTest, ReadsOnlyForTheUserWithoutPinsWhoHasWaitedLongest) {
  add_recalls("greedy", 1, 30);
  add_recalls("newer", 1, 10);
  const TapeId tape_id = add_recalls("older", 1, 20);
  EXPECT_EQ(decide_mounts().overflow_user, "older");
  EXPECT_EQ(decide_mounts().overflow_tape_id, tape_id);
  EXPECT_THAT(decide_tapes(MountKind::read), ElementsAre(tape_id));
}

TEST_F(OverflowQueueTest, SkipsADisabledTape) {
  add_recalls("older", 1, 20);
  view.tapes.back().is_disabled = true;
  const TapeId tape_id = add_recalls("newer", 1, 10);
  EXPECT_THAT(decide_tapes(MountKind::read), ElementsAre(tape_id));
}

TEST_F(OverflowQueueTest, ReadsNothingOnceThePinsFillTheShare) {
  add_recalls("other", 1);
  pins.byte_count = buffer.recall_limit_bytes;
  EXPECT_THAT(decide_tapes(MountKind::read), IsEmpty());
}

TEST_F(OverflowQueueTest, ReadsNothingIfRunningReadsHoldTheSpace) {
  add_recalls("other", 1);
  pins.byte_count = 6 * kDriveSecondBytes;
  EXPECT_THAT(decide_tapes(MountKind::read), IsEmpty());
}

TEST_F(OverflowQueueTest, ReadsNothingIfUploadsHoldTheSpace) {
  add_recalls("other", 1);
  node.buffer.recall_bytes = 2 * kDriveSecondBytes;
  update_buffer();
  EXPECT_THAT(decide_tapes(MountKind::read), IsEmpty());
}

}  // namespace
}  // namespace fta::scheduler
