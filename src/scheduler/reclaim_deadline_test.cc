#include <gmock/gmock.h>

#include "scheduler/test_support.h"

namespace fta::scheduler {
namespace {

using catalog::QueueKind;
using testing::Contains;
using testing::ContainsRegex;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::SizeIs;

class ReclaimDeadlineTest : public testing::Test, protected TestCluster {
 protected:
  ReclaimDeadlineTest() { settings.reclaim_deadline_s = 1000; }

  catalog::TapeInfo& add_dirty_tape(double age_s) {
    catalog::TapeInfo& tape = add_written_tape();
    delete_bytes(tape, 0.02, age_s);
    return tape;
  }

  TapeId add_repack(double age_s, const std::string& user = "") {
    catalog::TapeInfo& tape = add_dirty_tape(age_s);
    tape.is_repacking = true;
    tape.first_dead_position = 0;
    add_queue(QueueKind::recall, tape.tape_id.value, user, 49);
    return tape.tape_id;
  }

  std::vector<std::string> list_alarms() {
    decide_mounts();
    return alarms;
  }
};

TEST_F(ReclaimDeadlineTest, RepackPreemptsOverdueUsersOnlyWhenItHasNoSlack) {
  add_drives(1);
  add_scratch_tapes(10);
  const TapeId tape_id = add_repack(100);
  add_recalls("a", 1, 1e4);
  add_queue(QueueKind::archive, 1, "", 500, 1e4);
  buffer.ingest_bytes = std::exchange(buffer.ingest_available_bytes, 0);
  const MountId mount_id = add_mount(0, MountKind::write, add_written_tape(0.1).tape_id, 100);
  EXPECT_THAT(decide_mounts().stopped_mount_ids, IsEmpty());
  view.now_s += 700;
  EXPECT_THAT(decide_mounts().stopped_mount_ids, ElementsAre(mount_id));
  view.drives[0].mount.reset();
  EXPECT_THAT(decide_tapes(MountKind::read), ElementsAre(tape_id));
}

TEST_F(ReclaimDeadlineTest, KeepsThePrefixUnlessThePoolIsShortOfScratchTapes) {
  add_drives(2);
  catalog::TapeInfo& tape = add_dirty_tape(600);
  tape.first_dead_position = tape.end_position / 2;
  add_scratch_tapes(2);
  EXPECT_THAT(decide_mounts().repack_tape_ids, ElementsAre(tape.tape_id));
  EXPECT_THAT(decide_mounts().suffix_repack_tape_ids, IsEmpty());
  add_scratch_tapes(8);
  EXPECT_THAT(decide_mounts().suffix_repack_tape_ids, ElementsAre(tape.tape_id));
}

TEST_F(ReclaimDeadlineTest, ErasesATruncatedTapeInTimeForTheRepackOfItsPrefix) {
  add_drives(1);
  add_scratch_tapes(10);
  add_recalls("a", 1, 1e4);
  catalog::TapeInfo& tape = add_dirty_tape(500);
  tape.first_dead_position = tape.repack_position = tape.end_position;
  tape.tail_since_s = view.now_s;
  EXPECT_THAT(decide_tapes(MountKind::erase), IsEmpty());
  tape.first_dead_position = 0;
  tape.prefix_delete_at_s = view.now_s - 480;
  EXPECT_THAT(decide_tapes(MountKind::erase), ElementsAre(tape.tape_id));
  EXPECT_THAT(decide_mounts().repack_tape_ids, IsEmpty());
}

TEST_F(ReclaimDeadlineTest, GivesRepackAnEvenShareAheadOfCampaignsThatHaveSlack) {
  add_drives(20);
  add_scratch_tapes(100);
  std::set<TapeId> repack_tape_ids;
  for (int index = 0; index < 28; ++index) repack_tape_ids.insert(add_repack(0));  // Four drives until the margin.
  const auto count_repack_reads = [&] {
    return std::ranges::count_if(decide_tapes(MountKind::read),
                                 [&](TapeId id) { return repack_tape_ids.contains(id); });
  };
  for (int index = 0; index < 20; ++index) add_recalls("campaign", 100);
  EXPECT_EQ(count_repack_reads(), 2);
  for (int index = 0; index < 20; ++index) add_recalls(fmt::format("analyst{}", index), 1, 5);
  EXPECT_EQ(count_repack_reads(), 0);
}

TEST_F(ReclaimDeadlineTest, ReadsIntoTheRecallSpaceOnlyIfNoRewriteWillFreeRepackSpace) {
  add_drives(2);
  add_scratch_tapes(1);
  const TapeId tape_id = add_repack(0);
  EXPECT_THAT(decide_mounts().borrowing_tape_ids, IsEmpty());
  buffer.repack_available_bytes = buffer.max_repack_file_bytes = 0;
  EXPECT_THAT(decide_mounts().borrowing_tape_ids, ElementsAre(tape_id));
  EXPECT_THAT(decide_tapes(MountKind::read), ElementsAre(tape_id));
  add_queue(QueueKind::repack_archive, 1, "", 1);
  EXPECT_THAT(decide_mounts().borrowing_tape_ids, IsEmpty());
}

TEST_F(ReclaimDeadlineTest, StartsEarlierIfPollsCouldTakeMuchOfTheDeadline) {
  settings.reclaim_deadline_s = 60;
  settings.mount_s = settings.unmount_s = settings.full_locate_s = 0;
  add_drives(10);
  add_scratch_tapes(10);
  catalog::TapeInfo& tape = add_written_tape(0.001);
  delete_bytes(tape, 0.1, 20);
  EXPECT_THAT(decide_mounts().repack_tape_ids, IsEmpty());
  view.now_s += 4;
  EXPECT_THAT(decide_mounts().repack_tape_ids, ElementsAre(tape.tape_id));
}

TEST_F(ReclaimDeadlineTest, StartsNoMoreRepackReadsThanDrivesCanRewrite) {
  add_drives(10);
  add_scratch_tapes(40);
  for (int index = 0; index < 10; ++index) add_repack(600);
  EXPECT_THAT(decide_tapes(MountKind::read), SizeIs(5));
}

TEST_F(ReclaimDeadlineTest, ReadsTheJobsOfABlockedUserOnlyForARepack) {
  add_drives(2);
  add_scratch_tapes(10);
  add_recalls("a", 5);
  const TapeId tape_id = add_repack(600, "a");
  EXPECT_THAT(decide_mounts().unblocked_tape_ids, IsEmpty());
  view.over_budget_users = {"a"};
  EXPECT_THAT(decide_mounts().unblocked_tape_ids, ElementsAre(tape_id));
  EXPECT_THAT(decide_tapes(MountKind::read), ElementsAre(tape_id));
  add_mount(0, MountKind::read, tape_id, 1);
  EXPECT_THAT(decide_mounts().stopped_mount_ids, IsEmpty());
}

TEST_F(ReclaimDeadlineTest, ReadsTheJobsOfAnyUserIntoTheRepackSpaceOnceARepackIsLate) {
  add_drives(2);
  add_scratch_tapes(10);
  const TapeId tape_id = add_repack(910, "a");
  EXPECT_THAT(decide_mounts().unblocked_tape_ids, ElementsAre(tape_id));
}

TEST_F(ReclaimDeadlineTest, PredictsAMissAtOnceOnlyIfAllDrivesAreTooFew) {
  add_drives(4);
  add_scratch_tapes(100);
  for (int index = 0; index < 30; ++index) add_dirty_tape(0);  // Each takes about 104 drive-seconds.
  EXPECT_THAT(list_alarms(), IsEmpty());
  for (int index = 0; index < 30; ++index) add_dirty_tape(0);
  EXPECT_THAT(list_alarms(), ElementsAre(ContainsRegex("in 1000 s, and its predicted finish is in 15[0-9][0-9] s")));
}

TEST_F(ReclaimDeadlineTest, ReportsAtOnceAPoolInWhichNoRepackFits) {
  add_drives(2);
  add_dirty_tape(0);
  add_written_tape(0.1);
  EXPECT_THAT(list_alarms(), Contains(HasSubstr("its pool has no space for any repack")));
}

TEST_F(ReclaimDeadlineTest, ReportsAnOutageOnceItUsesUpTheSlack) {
  add_drives(1);
  view.drives[0].is_usable = false;
  add_scratch_tapes(10);
  add_dirty_tape(0);
  EXPECT_THAT(list_alarms(), IsEmpty());
  view.now_s += 800;
  EXPECT_THAT(list_alarms(), ElementsAre(HasSubstr("its library has no usable drive")));
}

TEST_F(ReclaimDeadlineTest, LeavesTheLastDriveToUsersAtTheStartOfAnOutage) {
  add_drives(20);
  for (size_t index = 1; index < view.drives.size(); ++index) view.drives[index].is_usable = false;
  add_scratch_tapes(100);
  for (int index = 0; index < 20; ++index) add_repack(0);
  add_queue(QueueKind::archive, 1, "", 5, 100);
  EXPECT_THAT(decide_tapes(MountKind::write), SizeIs(1));
  EXPECT_THAT(alarms, ElementsAre(HasSubstr("its predicted finish")));
}

TEST_F(ReclaimDeadlineTest, RestoresASpareThatASmallRepairHasUsed) {
  add_drives(2);
  catalog::TapeInfo& tape = add_written_tape();
  delete_bytes(tape, 0.002, 0);
  add_written_tape(0.001);
  EXPECT_THAT(decide_mounts().repack_tape_ids, ElementsAre(tape.tape_id));
}

TEST_F(ReclaimDeadlineTest, NeitherWritesNorReclaimsDisputedTapes) {
  add_drives(4);
  add_scratch_tapes(10);
  add_dirty_tape(2000).is_disputed = true;
  catalog::TapeInfo& tape = add_written_tape(0.1);
  tape.is_disputed = true;
  tape.tail_since_s = view.now_s;
  add_queue(QueueKind::archive, 1, "", 1);
  EXPECT_THAT(decide_mounts().repack_tape_ids, IsEmpty());
  EXPECT_THAT(decide_tapes(MountKind::erase), IsEmpty());
  EXPECT_THAT(decide_tapes(MountKind::write), ElementsAre(testing::Ne(tape.tape_id)));
  EXPECT_THAT(alarms, IsEmpty());
}

}  // namespace
}  // namespace fta::scheduler
