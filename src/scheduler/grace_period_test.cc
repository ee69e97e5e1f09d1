#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "scheduler/test_support.h"

namespace fta::scheduler {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::Not;

class GracePeriodTest : public testing::Test, public TestCluster {
 protected:
  void record_purge(catalog::TapeInfo& tape) const {
    tape.dead_bytes += 1000;
    tape.last_purge_at_s = view.now_s;
    tape.last_purge_uptime_s = view.uptime_s;
    tape.oldest_delete_at_s = tape.oldest_delete_at_s.value_or(view.now_s);
    tape.oldest_delete_uptime_s = tape.oldest_delete_uptime_s.value_or(view.uptime_s);
  }

  catalog::TapeInfo& add_emptied_tape() {
    record_purge(add_scratch_tapes(1));
    return view.tapes.back();
  }

  // A repack has truncated it after one delete, and a second delete has followed in its prefix.
  catalog::TapeInfo& add_tape_with_prefix_delete() {
    catalog::TapeInfo& tape = add_written_tape(0.5);
    record_purge(tape);
    tape.repack_position = tape.end_position;
    tape.tail_since_s = view.now_s;
    tape.tail_since_uptime_s = view.uptime_s;
    advance_time(0.01);
    record_purge(tape);
    tape.prefix_delete_at_s = view.now_s;
    return tape;
  }

  // Library 1 has only emptied tapes, of which the first is returned, and library 2 has blank ones.
  TapeId add_pool_in_two_libraries() {
    add_drives(4, 1);
    add_drives(4, 2);
    for (int index = 0; index < 6; ++index) add_scratch_tapes(1, 2).pool_id = PoolId{1};
    add_queue(catalog::QueueKind::archive, 1, "", 5000, 100);
    const TapeId tape_id = add_emptied_tape().tape_id;
    add_emptied_tape();  // The last ranked tape is held back as the spare.
    return tape_id;
  }

  void advance_time(double deadline_fraction) {
    view.now_s += deadline_fraction * settings.reclaim_deadline_s;
    view.uptime_s += deadline_fraction * settings.reclaim_deadline_s;
  }
};

TEST_F(GracePeriodTest, CachedPlanDoesNotEraseAfterANewDelete) {
  add_drives(1);
  catalog::TapeInfo& tape = add_scratch_tapes(5);
  tape.tail_since_s = view.now_s;
  ClusterState state(settings);
  Policy policy;
  state.apply_view(view);
  ASSERT_EQ(policy.decide_mounts(state).mounts.size(), 1);
  tape.tail_since_s.reset();
  record_purge(tape);
  state.apply_view(view);
  EXPECT_THAT(policy.decide_mounts(state).mounts, IsEmpty());
}

TEST_F(GracePeriodTest, DeleteTimestampAfterItsPurgeKeepsTheGracePeriod) {
  add_drives(1);
  add_emptied_tape().oldest_delete_at_s = view.now_s + 0.001;
  EXPECT_THAT(decide_tapes(MountKind::erase), IsEmpty());
}

TEST_F(GracePeriodTest, ClockStepDoesNotEndIt) {
  add_drives(1);
  add_emptied_tape();
  view.now_s += 2 * settings.reclaim_deadline_s;
  EXPECT_THAT(decide_tapes(MountKind::erase), IsEmpty());
}

TEST_F(GracePeriodTest, CatalogWithoutServiceTimesDoesNotEndIt) {
  add_drives(1);
  catalog::TapeInfo& tape = add_emptied_tape();
  tape.last_purge_uptime_s = tape.oldest_delete_uptime_s = std::nullopt;
  EXPECT_THAT(decide_tapes(MountKind::erase), IsEmpty());
}

TEST_F(GracePeriodTest, RetiredTapeKeepsItWithoutDeadBytes) {
  add_drives(1);
  catalog::TapeInfo& tape = add_emptied_tape();
  tape.is_retired = tape.is_full = true;
  tape.dead_bytes = 0;
  tape.tail_since_s = std::exchange(tape.oldest_delete_at_s, {});
  tape.tail_since_uptime_s = std::exchange(tape.oldest_delete_uptime_s, {});
  EXPECT_THAT(decide_tapes(MountKind::erase), IsEmpty());
  advance_time(0.09);
  EXPECT_THAT(decide_tapes(MountKind::erase), ElementsAre(tape.tape_id));
}

TEST_F(GracePeriodTest, PrefixDeleteDoesNotShortenIt) {
  settings.delete_grace_fraction = 0.5;
  add_drives(1);
  add_scratch_tapes(20);
  const TapeId tape_id = add_tape_with_prefix_delete().tape_id;
  EXPECT_THAT(decide_mounts().repack_tape_ids, IsEmpty());
  advance_time(0.4);
  EXPECT_THAT(decide_tapes(MountKind::erase), IsEmpty());
  EXPECT_THAT(decide_mounts().repack_tape_ids, ElementsAre(tape_id));
}

TEST_F(GracePeriodTest, WritesUseBlankTapesOfAnotherLibrary) {
  const TapeId tape_id = add_pool_in_two_libraries();
  EXPECT_THAT(decide_tapes(MountKind::write), testing::AllOf(testing::SizeIs(4), Not(Contains(tape_id))));
}

TEST_F(GracePeriodTest, WritesWaitOnlyForAShortLibraryOutage) {
  const TapeId tape_id = add_pool_in_two_libraries();
  for (DriveInfo& drive : view.drives) drive.is_usable = drive.library_id == LibraryId{1};
  ClusterState state(settings);
  state.apply_view(view);
  EXPECT_THAT(Policy().decide_mounts(state).mounts, IsEmpty());
  view.uptime_s += 3600;
  state.apply_view(view);
  const std::vector<catalog::MountDecision> mounts = Policy().decide_mounts(state).mounts;
  ASSERT_EQ(mounts.size(), 2);
  EXPECT_EQ(mounts[0].tape_id, tape_id);
  EXPECT_EQ(mounts[0].grace_period_s, 0);
}

TEST_F(GracePeriodTest, FurtherWriteMountEndsItOnlyForALongQueue) {
  settings.tape_capacity_bytes = 1000 * kDriveSecondBytes;
  add_drives(4);
  for (int index = 0; index < 3; ++index) add_emptied_tape();
  add_mount(0, MountKind::write, add_written_tape(0.1).tape_id, 1);
  QueueSummary& queue = add_queue(catalog::QueueKind::archive, 1, "", 200);
  EXPECT_THAT(decide_tapes(MountKind::write), IsEmpty());
  queue.oldest_at_s -= 3600;
  EXPECT_THAT(decide_tapes(MountKind::write), Not(IsEmpty()));
}

TEST_F(GracePeriodTest, WriteFailuresOfAPastOutageDoNotEndIt) {
  add_drives(1);
  catalog::TapeInfo& failed_tape = add_scratch_tapes(1);
  failed_tape.write_failure_count = 8;
  failed_tape.retry_at_s = view.now_s - 900;
  for (int index = 0; index < 2; ++index) add_emptied_tape();
  add_queue(catalog::QueueKind::archive, 1, "", 1);
  ClusterState state(settings);
  const auto decide_write_tape = [&] {
    view.now_s += 1;
    state.apply_view(view);
    view.is_snapshot = false;
    return Policy().decide_mounts(state).mounts.at(0).tape_id;
  };
  catalog::TapeInfo& full_tape = add_written_tape(0.9);
  full_tape.is_full = true;
  EXPECT_EQ(decide_write_tape(), failed_tape.tape_id);
  failed_tape.retry_at_s = view.now_s;  // It fails again.
  EXPECT_EQ(decide_write_tape(), TapeId{2});
  full_tape.end_position += 1000;  // The pool can be written again.
  EXPECT_EQ(decide_write_tape(), failed_tape.tape_id);
}

TEST_F(GracePeriodTest, WritesWaitOnlyBrieflyForTheRetryOfAnotherTape) {
  add_drives(1);
  add_scratch_tapes(1).retry_at_s = view.now_s + 1;
  for (int index = 0; index < 2; ++index) add_emptied_tape();
  QueueSummary& queue = add_queue(catalog::QueueKind::archive, 1, "", 1);
  EXPECT_THAT(decide_tapes(MountKind::write), IsEmpty());
  queue.oldest_at_s -= 3600;
  EXPECT_THAT(decide_tapes(MountKind::write), ElementsAre(TapeId{2}));
}

TEST_F(GracePeriodTest, WriteDecisionCarriesItsPreconditions) {
  add_drives(1);
  add_scratch_tapes(20);
  add_written_tape(0.1).generation = 7;
  add_queue(catalog::QueueKind::archive, 1, "", 1);
  const std::vector<catalog::MountDecision> mounts = decide_mounts().mounts;
  ASSERT_EQ(mounts.size(), 1);
  EXPECT_EQ(mounts[0].generation, 7);
  EXPECT_DOUBLE_EQ(mounts[0].grace_period_s, settings.reclaim_deadline_s / 12);
}

TEST_F(GracePeriodTest, RequestedRepackOfOnlyLostFilesWaitsForTheErase) {
  add_drives(4);
  add_scratch_tapes(10);
  catalog::TapeInfo& tape = add_tape_with_prefix_delete();
  tape.is_repack_requested = true;
  tape.lost_bytes = tape.live_bytes - 1;
  EXPECT_THAT(decide_mounts().repack_tape_ids, ElementsAre(tape.tape_id));
  tape.lost_bytes = tape.live_bytes;
  EXPECT_THAT(decide_mounts().repack_tape_ids, IsEmpty());
  advance_time(0.6);
  EXPECT_THAT(decide_mounts().repack_tape_ids, IsEmpty());
  EXPECT_THAT(decide_tapes(MountKind::erase), ElementsAre(tape.tape_id));
}

TEST_F(GracePeriodTest, TapeWithLostFilesIsErasedBeforeItsNextRepack) {
  add_drives(4);
  add_scratch_tapes(10);
  catalog::TapeInfo& tape = add_tape_with_prefix_delete();
  advance_time(0.3);
  tape.last_purge_uptime_s = view.uptime_s;
  EXPECT_THAT(decide_mounts().repack_tape_ids, ElementsAre(tape.tape_id));
  tape.lost_bytes = 1;
  EXPECT_THAT(decide_mounts().repack_tape_ids, IsEmpty());
  advance_time(0.3);
  EXPECT_THAT(decide_tapes(MountKind::erase), ElementsAre(tape.tape_id));
}

}  // namespace
}  // namespace fta::scheduler
