#include <gmock/gmock.h>

#include "scheduler/test_support.h"

namespace fta::scheduler {
namespace {

using catalog::QueueKind;
using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::SizeIs;
using testing::UnorderedElementsAre;

class PolicyTest : public testing::Test, protected TestCluster {};

TEST_F(PolicyTest, StartsOneWriteMountAtOnceForOneFile) {
  add_drives(4);
  add_scratch_tapes(10);
  add_queue(QueueKind::archive, 1, "", 1);
  EXPECT_THAT(decide_tapes(MountKind::write), SizeIs(1));
}

TEST_F(PolicyTest, WritesToAPoolThatHasALibraryWithoutDrives) {
  add_scratch_tapes(5, 1);
  add_scratch_tapes(5, 2);
  for (catalog::TapeInfo& tape : view.tapes) tape.pool_id = PoolId{1};
  add_drives(1, 2);
  add_queue(QueueKind::archive, 1, "", 1);
  EXPECT_THAT(decide_tapes(MountKind::write), ElementsAre(TapeId{6}));
}

TEST_F(PolicyTest, GivesEachLibraryOfAPoolOneWriteMountForLocalArchival) {
  for (int library = 1; library <= 3; ++library) {
    add_drives(2, library);
    add_scratch_tapes(20, library);
  }
  for (catalog::TapeInfo& tape : view.tapes) tape.pool_id = PoolId{1};
  add_queue(QueueKind::archive, 1, "", 1);
  EXPECT_THAT(decide_tapes(MountKind::write), SizeIs(1));
  settings.local_archive_wait_s = 10;
  std::multiset<int64_t> libraries;
  for (const TapeId id : decide_tapes(MountKind::write)) libraries.insert(view.tapes[id.value - 1].library_id.value);
  EXPECT_THAT(libraries, testing::ElementsAre(1, 2, 3));
}

TEST_F(PolicyTest, SizesWriteMountsFromTheIngestRate) {
  add_drives(100);
  add_scratch_tapes(200);
  ClusterState state(settings, {.write_start_priority = 0});
  state.apply_view(view);
  QueueSummary& held = add_queue(QueueKind::held_archive, 1, "", 0);
  add_queue(QueueKind::archive, 1, "", 100).byte_count = 100;
  view.is_snapshot = false;
  for (int tick = 0; tick < 1000; ++tick) {  // 20 drives' worth arrives, and is claimed at once.
    view.now_s += 0.05;
    held.byte_count += kDriveSecondBytes;
    state.apply_view(view);
  }
  EXPECT_NEAR(Policy().decide_mounts(state).mounts.size(), 20, 1);
}

TEST_F(PolicyTest, SizesWriteMountsFromTheObservedDriveRate) {
  add_drives(100);
  add_scratch_tapes(200);
  catalog::TapeInfo& tape = add_written_tape(0.01);
  add_mount(0, MountKind::write, tape.tape_id, 1);
  add_queue(QueueKind::archive, 1, "", 40);
  const auto count_mounts = [&](catalog::DriveActivity activity) {
    view.is_snapshot = true;
    view.drives[0].activity = activity;
    ClusterState state(settings);
    state.apply_view(view);
    view.is_snapshot = false;
    for (int tick = 1; tick <= 400; ++tick) {  // Every 4 s the mount records 1 s of nominal transfer.
      view.now_s += 0.1;
      tape.end_position += tick % 40 == 0 ? kDriveSecondBytes : 0;
      state.apply_view(view);
    }
    return 1 + Policy().decide_mounts(state).mounts.size();
  };
  EXPECT_NEAR(count_mounts(catalog::DriveActivity::idle), 13, 1);
  EXPECT_NEAR(count_mounts(catalog::DriveActivity::wait_for_data), 40, 2);
}

TEST_F(PolicyTest, CountsRecordedBytesAsIngestOnlyUnderAWriteMount) {
  add_drives(1);
  add_mount(0, MountKind::write, add_scratch_tapes(2).tape_id, 1);
  ClusterState state(settings);
  state.apply_view(view);
  view.is_snapshot = false;
  view.tapes[0].end_position = view.tapes[0].live_bytes = kDriveSecondBytes;
  state.apply_view(view);
  EXPECT_EQ(state.pools.at(PoolId{1}).ingest_bytes_per_s, 0);
  view.tapes[1].end_position = view.tapes[1].live_bytes = kDriveSecondBytes;
  state.apply_view(view);
  EXPECT_GT(state.pools.at(PoolId{1}).ingest_bytes_per_s, 0);
}

TEST_F(PolicyTest, PrefersLoadedThenPartlyWrittenTapesWithSpace) {
  add_drives(3);
  const TapeId scratch_id = add_scratch_tapes(10).tape_id;
  add_written_tape(0.999);
  const TapeId partial_id = add_written_tape(0.5).tape_id;
  const TapeId loaded_id = view.drives[1].loaded_tape_id = add_written_tape(0.1).tape_id;
  add_queue(QueueKind::archive, 1, "", 100);
  EXPECT_THAT(decide_tapes(MountKind::write), ElementsAre(loaded_id, partial_id, testing::Le(scratch_id)));
  EXPECT_EQ(decide_mounts().mounts.front().drive_id, view.drives[1].drive_id);
}

TEST_F(PolicyTest, KeepsTheSpareTapeForRepack) {
  add_drives(2);
  add_written_tape();
  add_scratch_tapes(1);
  add_queue(QueueKind::archive, 1, "", 5);
  view.pools = {{PoolId{1}, "raw"}};
  EXPECT_THAT(decide_mounts().mounts, IsEmpty());
  EXPECT_THAT(alarms, Contains(HasSubstr("pool raw has no scratch tape")));
  add_queue(QueueKind::repack_archive, 1, "", 5);
  EXPECT_THAT(decide_mounts().mounts, ElementsAre(testing::Field(&catalog::MountDecision::is_repack, true)));
}

TEST_F(PolicyTest, KeepsASpareThatARepairHasWrittenTo) {
  add_drives(2);
  add_written_tape();
  const TapeId tape_id = add_written_tape(0.01).tape_id;
  add_queue(QueueKind::archive, 1, "", 5);
  EXPECT_THAT(decide_mounts().mounts, IsEmpty());
  delete_bytes(view.tapes.front(), 0.02, 100);
  EXPECT_THAT(decide_mounts().repack_tape_ids, ElementsAre(TapeId{1}));
  const MountId mount_id = add_mount(0, MountKind::write, tape_id, 1);
  EXPECT_THAT(decide_mounts().stopped_mount_ids, ElementsAre(mount_id));
}

TEST_F(PolicyTest, KeepsALargeTapeIfTheOtherSparesAreSmall) {
  add_drives(4);
  add_written_tape();
  add_scratch_tapes(1);
  for (int index = 0; index < 3; ++index) add_scratch_tapes(1).capacity_bytes /= 10;
  add_queue(QueueKind::archive, 1, "", 500);
  EXPECT_THAT(decide_tapes(MountKind::write), ElementsAre(TapeId{3}, TapeId{4}, TapeId{5}));
  EXPECT_THAT(alarms, Contains(HasSubstr("no scratch tape")));
}

TEST_F(PolicyTest, ServesANewSmallRequestBeforeAnOldCampaign) {
  add_drives(2);
  add_mount(0, MountKind::read, add_recalls("a", 50, 1e4), 1);
  add_recalls("a", 50, 1e4);
  const TapeId tape_id = add_recalls("b", 1);
  EXPECT_THAT(decide_tapes(MountKind::read), ElementsAre(tape_id));
}

TEST_F(PolicyTest, DividesDrivesEquallyBetweenCampaigns) {
  add_drives(8);
  for (int index = 0; index < 100; ++index) add_recalls("a", 50, 1e4);
  const TapeId first_id = add_recalls("b", 50, 100);
  for (int index = 0; index < 9; ++index) add_recalls("b", 50, 100);
  EXPECT_EQ(std::ranges::count_if(decide_tapes(MountKind::read), [&](TapeId id) { return id >= first_id; }), 4);
}

TEST_F(PolicyTest, PreemptsOneLongMountAfterItsQuantum) {
  add_drives(2);
  add_mount(0, MountKind::read, add_recalls("a", 50), 0.1);
  add_mount(1, MountKind::read, add_recalls("a", 50), 0.1);
  add_recalls("b", 1, 10);
  EXPECT_THAT(decide_mounts().stopped_mount_ids, IsEmpty());
  view.now_s += 20;
  EXPECT_THAT(decide_mounts().stopped_mount_ids, SizeIs(1));
  view.drives[0].mount->should_stop = true;
  EXPECT_THAT(decide_mounts().stopped_mount_ids, IsEmpty());
}

TEST_F(PolicyTest, InterruptsAWriteForAReadOfItsTape) {
  add_drives(2);
  const TapeId tape_id = add_written_tape(0.5).tape_id;
  const MountId mount_id = add_mount(0, MountKind::write, tape_id, 60);
  add_queue(QueueKind::archive, 1, "", 1);
  add_queue(QueueKind::recall, tape_id.value, "a", 1);
  EXPECT_THAT(decide_mounts().stopped_mount_ids, ElementsAre(mount_id));
}

TEST_F(PolicyTest, ExpeditesASmallRequestOnATapeWithALongQueue) {
  add_drives(1);
  const TapeId tape_id = add_recalls("a", 40);
  add_mount(0, MountKind::read, tape_id, 1);
  EXPECT_THAT(decide_mounts().expedited_tape_ids, IsEmpty());
  add_queue(QueueKind::recall, tape_id.value, "b", 1);
  EXPECT_THAT(decide_mounts().expedited_tape_ids, ElementsAre(tape_id));
}

TEST_F(PolicyTest, ChoosesTheNextTapeOnlyWhenADriveIsEmpty) {
  add_drives(1);
  const TapeId old_tape_id = view.drives[0].loaded_tape_id = add_written_tape().tape_id;
  add_recalls("campaign", 1000);
  EXPECT_THAT(decide_tapes(MountKind::unload), ElementsAre(old_tape_id));
  const TapeId urgent_tape_id = add_recalls("analyst", 1, 5);
  view.drives[0].loaded_tape_id = {};
  EXPECT_THAT(decide_tapes(MountKind::read), ElementsAre(urgent_tape_id));
}

TEST_F(PolicyTest, UnloadsOneDriveForOneDemand) {
  add_drives(2);
  add_mount(0, MountKind::unload, add_written_tape().tape_id, 0);
  view.drives[1].loaded_tape_id = add_written_tape().tape_id;
  add_recalls("a", 1);
  EXPECT_THAT(decide_mounts().mounts, IsEmpty());
}

TEST_F(PolicyTest, OneMoreFileInARequestDoesNotOutweighItsAge) {
  for (int file_count = 1; file_count < 200; ++file_count) {
    TestCluster cluster;
    cluster.add_drives(100);
    for (int index = 1; index < 100; ++index) {
      cluster.add_mount(index, MountKind::verify, cluster.add_written_tape().tape_id, 0);
    }
    cluster.add_recalls("a", file_count, 1);
    const TapeId older_tape_id = cluster.add_recalls("b", file_count + 1, 2);
    EXPECT_THAT(cluster.decide_tapes(MountKind::read), ElementsAre(older_tape_id)) << file_count;
  }
}

TEST_F(PolicyTest, MovesTheMostUrgentRecallToALibraryWithLessUrgentWork) {
  for (const int library : {1, 2}) {
    add_drives(1, library);
    add_mount(library - 1, MountKind::read, add_recalls("a", 100, 0, library), 0);
  }
  const TapeId tape_id = add_recalls("b", 1, 3);
  EXPECT_THAT(decide_mounts().rerouted_tape_ids, ElementsAre(tape_id));
  add_recalls("c", 1, 3, 2);
  EXPECT_THAT(decide_mounts().rerouted_tape_ids, IsEmpty());
}

TEST_F(PolicyTest, AFullBufferLeavesAnEighthOfTheDrivesToOverdueSmallRequests) {
  add_drives(12);
  for (int index = 0; index < 12; ++index) add_mount(index, MountKind::write, add_written_tape(0.1).tape_id, 100);
  add_scratch_tapes(20);
  add_queue(QueueKind::archive, 1, "", 5000, 100);
  buffer.ingest_bytes = std::exchange(buffer.ingest_available_bytes, 0);
  add_recalls("campaign", 1000, 100);
  add_recalls("a", 1, 1);
  EXPECT_THAT(decide_mounts().stopped_mount_ids, IsEmpty());
  for (const char* user : {"b", "c"}) add_recalls(user, 1, 20);
  EXPECT_THAT(decide_mounts().stopped_mount_ids, SizeIs(1));
}

TEST_F(PolicyTest, WritesBatchesOnlyWithoutSpareDrivesAndWithBufferSpace) {
  add_drives(1);
  EXPECT_FALSE(decide_mounts().library_costs.at(0).writes_batches);
  add_mount(0, MountKind::write, add_written_tape(0.1).tape_id, 1);
  ClusterState state(settings);
  state.apply_view(view);
  state.buffer = buffer;
  state.pools.at(PoolId{1}).ingest_bytes_per_s = kDriveSecondBytes;
  EXPECT_TRUE(Policy().decide_mounts(state).library_costs.at(0).writes_batches);
  state.buffer.ingest_available_bytes = 5 * kDriveSecondBytes;
  EXPECT_FALSE(Policy().decide_mounts(state).library_costs.at(0).writes_batches);
}

TEST_F(PolicyTest, MountsNothingThatCannotLand) {
  add_drives(4);
  for (int index = 0; index < 4; ++index) add_recalls("a", 1);
  buffer.max_recall_file_bytes = buffer.recall_available_bytes = 2 * kDriveSecondBytes;
  EXPECT_THAT(decide_mounts().mounts, SizeIs(2));
  buffer.max_recall_file_bytes = kDriveSecondBytes - 1;
  EXPECT_THAT(decide_mounts().mounts, IsEmpty());
}

TEST_F(PolicyTest, MountsATapeOnlyIfItsSmallestQueuedFileFits) {
  add_drives(4);
  const TapeId tape_id = add_written_tape().tape_id;
  QueueSummary& queue = add_queue(QueueKind::recall, tape_id.value, "", 2);
  catalog::NodeInfo node{.role = Role::buffer};
  node.is_alive = node.is_ready = true;
  for (const bool is_repack : {false, true}) {
    queue.user = is_repack ? "" : "a";
    catalog::BufferReport& report = node.buffer = {.capacity_bytes = 1000};
    (is_repack ? report.max_repack_file_bytes : report.max_recall_file_bytes) = 100;
    (is_repack ? report.repack_limit_bytes : report.recall_limit_bytes) = 300;
    (is_repack ? report.max_oversize_repack_bytes : report.max_oversize_recall_bytes) = 800;
    buffer = sum_buffer_reports({node});
    for (const auto& [size, mount_count] : {std::pair{100, 1}, {101, 0}, {300, 0}, {301, 1}, {800, 1}, {801, 0}}) {
      queue.min_file_bytes = size;
      EXPECT_THAT(decide_tapes(MountKind::read), SizeIs(mount_count)) << size << " bytes, is_repack " << is_repack;
    }
  }
}

TEST_F(PolicyTest, BlocksAUserWhosePinsFillTheShareWhileOthersWait) {
  add_drives(2);
  const MountId mount_id = add_mount(0, MountKind::read, add_recalls("a", 50), 1);
  add_queue(QueueKind::pin, 0, "a", 1).byte_count = 0.8 * buffer.recall_limit_bytes;
  buffer.recall_available_bytes = 0.2 * buffer.recall_limit_bytes;
  EXPECT_THAT(*decide_mounts().blocked_users, IsEmpty());
  const TapeId tape_id = add_recalls("b", 1);
  EXPECT_THAT(*decide_mounts().blocked_users, ElementsAre("a"));
  EXPECT_THAT(decide_mounts().stopped_mount_ids, ElementsAre(mount_id));
  EXPECT_THAT(decide_tapes(MountKind::read), ElementsAre(tape_id));
}

TEST_F(PolicyTest, ReroutesRecallsOfUnusableTapesAndLibraries) {
  add_drives(1);
  add_drives(1, 2);
  view.drives[1].is_usable = false;
  const TapeId disabled_id = add_recalls("a", 1);
  view.tapes.back().is_disabled = true;
  const TapeId failed_id = add_recalls("a", 1);
  view.tapes.back().retry_at_s = view.now_s + 5;
  const TapeId unreachable_id = add_recalls("a", 1, 0, 2);
  const catalog::ApplyDecisions decisions = decide_mounts();
  EXPECT_THAT(decisions.mounts, IsEmpty());
  EXPECT_THAT(decisions.rerouted_tape_ids, ElementsAre(disabled_id, failed_id, unreachable_id));
  EXPECT_GE(decisions.library_costs.at(1).read_cost, 1000);
}

TEST_F(PolicyTest, ReroutesEveryUnusableTapeAlthoughNoQueueMoves) {
  add_drives(1);
  for (int index = 0; index < 400; ++index) {
    add_recalls("a", 1);
    view.tapes.back().is_disabled = true;
  }
  ClusterState state(settings);
  state.apply_view(view);
  Policy policy;
  std::set<TapeId> tape_ids;
  for (int tick = 0; tick < 100; ++tick, state.now_s += 0.05) {
    for (const TapeId tape_id : policy.decide_mounts(state).rerouted_tape_ids) tape_ids.insert(tape_id);
  }
  EXPECT_THAT(tape_ids, SizeIs(400));
}

TEST_F(PolicyTest, MovesATapeOutOfAFailedOrDownDrive) {
  add_drives(2);
  const TapeId tape_id = view.drives[0].loaded_tape_id = add_recalls("a", 1);
  view.tapes.back().failed_drive_id = view.drives[0].drive_id;
  EXPECT_THAT(decide_tapes(MountKind::unload), ElementsAre(tape_id));
  view.drives[0].is_usable = false;
  EXPECT_THAT(decide_tapes(MountKind::unload), ElementsAre(tape_id));
  view.drives[0].is_usable = true;
  view.drives[0].loaded_tape_id = {};
  EXPECT_EQ(decide_mounts().mounts.at(0).drive_id, view.drives[1].drive_id);
}

TEST_F(PolicyTest, RepacksBothCopiesTogetherInTimeForTheDeadline) {
  settings.reclaim_deadline_s = 1000;
  for (const int64_t library : {1, 2}) {
    add_drives(4, library);
    delete_bytes(add_written_tape(1, library), 0.01, 100);
    add_scratch_tapes(10, library);
  }
  EXPECT_THAT(decide_mounts().repack_tape_ids, IsEmpty());
  view.now_s += 650;
  EXPECT_THAT(decide_mounts().repack_tape_ids, UnorderedElementsAre(TapeId{1}, TapeId{12}));
  EXPECT_THAT(alarms, IsEmpty());
  view.now_s += 100;
  decide_mounts();
  EXPECT_THAT(alarms, Contains(HasSubstr("reclaim_deadline_s is at risk for 2 tapes")));
}

TEST_F(PolicyTest, RepacksEarlyWhenMostlyDeadOrShortOfScratch) {
  add_drives(16);
  catalog::TapeInfo& tape = add_written_tape();
  delete_bytes(tape, 0.3, 100);
  add_scratch_tapes(2);
  EXPECT_THAT(decide_mounts().repack_tape_ids, ElementsAre(tape.tape_id));
  add_scratch_tapes(10);
  EXPECT_THAT(decide_mounts().repack_tape_ids, IsEmpty());
  std::swap(tape.live_bytes, tape.dead_bytes);
  EXPECT_THAT(decide_mounts().repack_tape_ids, ElementsAre(tape.tape_id));
}

TEST_F(PolicyTest, OnlyARepackThatIsNotNeededWaitsForThePurge) {
  add_drives(16);
  catalog::TapeInfo& tape = add_written_tape();
  delete_bytes(tape, 0.7, 100);
  view.purge_lag_s = 100;
  add_scratch_tapes(2);
  EXPECT_THAT(decide_mounts().repack_tape_ids, ElementsAre(tape.tape_id));
  add_scratch_tapes(10);
  EXPECT_THAT(decide_mounts().repack_tape_ids, IsEmpty());
  tape.oldest_delete_at_s = view.now_s - settings.reclaim_deadline_s;
  EXPECT_THAT(decide_mounts().repack_tape_ids, ElementsAre(tape.tape_id));
}

TEST_F(PolicyTest, LimitsTheEarlyRepacksOfTapesOfEqualSize) {
  for (const int library : {1, 2}) {
    add_drives(10, library);
    add_scratch_tapes(100, library);
  }
  for (int index = 0; index < 40; ++index) delete_bytes(add_written_tape(1, 1 + index % 2), 0.7, 100);
  EXPECT_THAT(decide_mounts().repack_tape_ids, SizeIs(2));
}

TEST_F(PolicyTest, StartsNoEarlyRepackOfATapeThatAwaitsItsTruncation) {
  add_drives(10);
  add_scratch_tapes(100);
  catalog::TapeInfo& tape = add_written_tape();
  delete_bytes(tape, 0.7, 100);
  tape.intact_length = tape.live_bytes;
  EXPECT_THAT(decide_mounts().repack_tape_ids, IsEmpty());
}

TEST_F(PolicyTest, StartsNoMoreRepacksThanTheFreeSpaceHolds) {
  add_drives(16);
  for (int index = 0; index < 5; ++index) delete_bytes(add_written_tape(), 0.3, settings.reclaim_deadline_s);
  add_scratch_tapes(1);
  EXPECT_THAT(decide_mounts().repack_tape_ids, SizeIs(1));
}

TEST_F(PolicyTest, DoesNotCountTheTapesOfIngestMountsAsRepackSpace) {
  add_drives(16);
  for (int index = 0; index < 5; ++index) delete_bytes(add_written_tape(), 0.3, settings.reclaim_deadline_s);
  add_scratch_tapes(1);
  for (size_t index = 0; index < 2; ++index) add_mount(index, MountKind::write, add_scratch_tapes(1).tape_id, 1);
  EXPECT_THAT(decide_mounts().repack_tape_ids, SizeIs(1));
}

TEST_F(PolicyTest, CountsFramingAsRepackSpace) {
  add_drives(16);
  for (int index = 0; index < 10; ++index) {
    catalog::TapeInfo& tape = add_written_tape();
    tape.live_bytes /= 2;
    delete_bytes(tape, 0.2, settings.reclaim_deadline_s);
  }
  add_scratch_tapes(3);
  EXPECT_THAT(decide_mounts().repack_tape_ids, SizeIs(2));
}

TEST_F(PolicyTest, ReservesSpaceForDetachedCopies) {
  add_drives(16);
  catalog::TapeInfo& tape = add_written_tape();
  delete_bytes(tape, 0.3, settings.reclaim_deadline_s);
  tape.detached_bytes = 3 * tape.capacity_bytes / 2;
  add_scratch_tapes(2);
  add_queue(QueueKind::archive, 1, "", 500);
  EXPECT_THAT(decide_mounts().repack_tape_ids, IsEmpty());
  EXPECT_THAT(decide_tapes(MountKind::write), IsEmpty());
}

TEST_F(PolicyTest, RepacksInTheSpaceThatDetachedCopiesLeave) {
  add_drives(16);
  catalog::TapeInfo& tape = add_written_tape();
  delete_bytes(tape, 0.5, settings.reclaim_deadline_s);
  tape.detached_bytes = 100;
  add_scratch_tapes(1);
  EXPECT_THAT(decide_mounts().repack_tape_ids, SizeIs(1));
}

TEST_F(PolicyTest, LeavesOneFileOfEachTargetTapeAsMarginBesideDetachedCopies) {
  add_drives(16);
  catalog::TapeInfo& tape = add_written_tape();
  delete_bytes(tape, 0.3, settings.reclaim_deadline_s);
  tape.detached_bytes = 22 * tape.capacity_bytes / 10;
  tape.max_file_bytes = tape.capacity_bytes / 10;
  add_scratch_tapes(3);
  EXPECT_THAT(decide_mounts().repack_tape_ids, IsEmpty());
}

TEST_F(PolicyTest, MergesPartlyWrittenTapesBeforeARepackThatMayNotFit) {
  add_drives(16);
  catalog::TapeInfo& tape = add_written_tape();
  delete_bytes(tape, 0.01, settings.reclaim_deadline_s);
  tape.max_file_bytes = tape.capacity_bytes / 3;
  add_written_tape(0.59);
  const TapeId shortest_id = add_written_tape(0.39).tape_id;
  EXPECT_THAT(decide_mounts().repack_tape_ids, ElementsAre(shortest_id));
}

TEST_F(PolicyTest, StartsTheSmallestRepackThatMayFitIfNoneIsCertain) {
  add_drives(16);
  delete_bytes(add_written_tape(), 0.2, settings.reclaim_deadline_s);
  catalog::TapeInfo& tape = add_written_tape();
  delete_bytes(tape, 0.4, settings.reclaim_deadline_s);
  tape.max_file_bytes = tape.capacity_bytes / 3;
  const TapeId smallest_id = tape.tape_id;
  for (int index = 0; index < 3; ++index) add_written_tape(0.7);
  EXPECT_THAT(decide_mounts().repack_tape_ids, ElementsAre(smallest_id));
}

TEST_F(PolicyTest, StartsNoRepackOnTheOnlyTapeWhileCopiesAreRewrittenToIt) {
  add_drives(16);
  delete_bytes(add_written_tape(), 0.5, settings.reclaim_deadline_s);
  add_mount(0, MountKind::write, add_written_tape(0.1).tape_id, 1);
  view.drives[0].mount->is_repack = true;
  EXPECT_THAT(decide_mounts().repack_tape_ids, IsEmpty());
}

TEST_F(PolicyTest, StartsNoIngestMountOnTheSpaceOfNewRepacks) {
  add_drives(16);
  for (int index = 0; index < 5; ++index) delete_bytes(add_written_tape(), 0.3, settings.reclaim_deadline_s);
  add_scratch_tapes(4);
  add_queue(QueueKind::archive, 1, "", 500);
  EXPECT_THAT(decide_mounts().repack_tape_ids, SizeIs(4));
  EXPECT_THAT(decide_tapes(MountKind::write), IsEmpty());
}

TEST_F(PolicyTest, StopsAWriteBeforeItsTapeIsTooLongToRepack) {
  add_drives(1);
  add_scratch_tapes(10);
  const MountId mount_id = add_mount(0, MountKind::write, add_written_tape(0.8).tape_id, 40);
  EXPECT_THAT(decide_mounts().stopped_mount_ids, IsEmpty());
  settings.reclaim_deadline_s = 60;
  EXPECT_THAT(decide_mounts().stopped_mount_ids, ElementsAre(mount_id));
}

TEST_F(PolicyTest, ErasesReclaimedTapesAndTails) {
  add_drives(4);
  catalog::TapeInfo& reclaimed = add_scratch_tapes(5);
  reclaimed.dead_bytes = 1;
  reclaimed.oldest_delete_at_s = view.now_s;
  catalog::TapeInfo& torn = add_written_tape(0.5);
  torn.tail_since_s = view.now_s;
  EXPECT_THAT(decide_tapes(MountKind::erase), UnorderedElementsAre(reclaimed.tape_id, torn.tape_id));
  for (int index = 0; index < 10; ++index) add_recalls("a", 50);
  EXPECT_THAT(decide_tapes(MountKind::erase), IsEmpty());
  reclaimed.oldest_delete_at_s = view.now_s - 0.8 * settings.reclaim_deadline_s;
  EXPECT_THAT(decide_tapes(MountKind::erase), ElementsAre(reclaimed.tape_id));
}

TEST_F(PolicyTest, ErasesAfterTheGracePeriodOrForAnOlderDelete) {
  add_drives(1);
  catalog::TapeInfo& tape = add_scratch_tapes(5);
  tape.dead_bytes = 1;
  tape.oldest_delete_uptime_s = tape.last_purge_uptime_s = view.uptime_s;
  view.uptime_s += settings.reclaim_deadline_s / 12 - 1;
  EXPECT_THAT(decide_tapes(MountKind::erase), IsEmpty());
  view.uptime_s += 2;
  EXPECT_THAT(decide_tapes(MountKind::erase), ElementsAre(tape.tape_id));
  tape.last_purge_uptime_s = view.uptime_s;
  EXPECT_THAT(decide_tapes(MountKind::erase), IsEmpty());
  tape.oldest_delete_uptime_s = view.uptime_s - 0.7 * settings.reclaim_deadline_s;
  EXPECT_THAT(decide_tapes(MountKind::erase), ElementsAre(tape.tape_id));
}

TEST_F(PolicyTest, MigrationReadsYieldToARepackThatIsDue) {
  add_drives(1);
  add_scratch_tapes(20);
  add_queue(catalog::QueueKind::recall, add_written_tape().tape_id.value, "", 50, 1000).min_request_file_count =
      catalog::kMigrationFileCount;
  catalog::TapeInfo& tape = add_written_tape();
  delete_bytes(tape, 0.5, 0.93 * settings.reclaim_deadline_s);
  tape.is_repacking = true;
  add_queue(catalog::QueueKind::recall, tape.tape_id.value, "", 20);
  EXPECT_THAT(decide_tapes(MountKind::read), ElementsAre(tape.tape_id));
}

TEST_F(PolicyTest, SmallBufferLimitsRepackReadsByTheLengthOfTheirQueues) {
  add_drives(40);
  add_scratch_tapes(200);
  buffer.capacity_bytes = 10 * kDriveSecondBytes;  // Repack's share is less than one drive reads in a cycle.
  for (int index = 0; index < 10; ++index) {
    catalog::TapeInfo& tape = add_written_tape();
    delete_bytes(tape, 0.5, 0.5 * settings.reclaim_deadline_s);
    tape.is_repacking = true;
    tape.live_bytes = kDriveSecondBytes / 100;
    QueueSummary& queue = add_queue(catalog::QueueKind::recall, tape.tape_id.value, "", 1);
    queue.byte_count = queue.min_file_bytes = queue.max_file_bytes = tape.live_bytes;
  }
  EXPECT_THAT(decide_tapes(MountKind::read), SizeIs(10));
  for (QueueSummary& queue : view.queues) queue.byte_count = 20 * kDriveSecondBytes;
  EXPECT_THAT(decide_tapes(MountKind::read), SizeIs(1));
}

TEST_F(PolicyTest, VerifiesAfterTheIntervalAndYieldsToUsers) {
  add_drives(1);
  const TapeId tape_id = add_written_tape().tape_id;
  EXPECT_THAT(decide_mounts().mounts, IsEmpty());
  view.now_s += settings.tape_verify_interval_s;
  EXPECT_THAT(decide_tapes(MountKind::verify), ElementsAre(tape_id));
  const MountId mount_id = add_mount(0, MountKind::verify, tape_id, 10);
  add_recalls("a", 50);
  EXPECT_THAT(decide_mounts().stopped_mount_ids, ElementsAre(mount_id));
}

TEST_F(PolicyTest, BaselinesFollowTheirRules) {
  add_drives(1);
  add_scratch_tapes(5);
  const TapeId oldest_id = add_recalls("a", 50, 100);
  add_queue(QueueKind::archive, 1, "", 1, 50);
  settings.scheduling_policy = SchedulingPolicy::fifo;
  EXPECT_THAT(decide_tapes(MountKind::read), ElementsAre(oldest_id));
  settings.scheduling_policy = SchedulingPolicy::cta;
  EXPECT_THAT(decide_tapes(MountKind::write), SizeIs(1));
  view.queues.back().oldest_at_s = view.now_s;  // Now under both of its thresholds.
  EXPECT_THAT(decide_tapes(MountKind::read), ElementsAre(oldest_id));
}

}  // namespace
}  // namespace fta::scheduler
