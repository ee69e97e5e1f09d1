#include "tape/tape_check.h"

#include <fcntl.h>

#include "tape/cartridge_writer.h"
#include "tape/drive_health.h"
#include "tape/test_support.h"

namespace fta::tape {
namespace {

using Kind = TapeFinding::Kind;

// Starts with a loaded tape of generation 2 that holds files 1 and 2, as the catalog records.
class TapeCheckTest : public LibraryTest {
 protected:
  TapeCheckTest() {
    CartridgeWriter writer = CartridgeWriter::create(directory, "T", label, kCapacityBytes).value();
    first_end_position = kLabelBytes + append_file(writer, FileId{1}, 1, "/a", "first").value().length;
    tape.end_position = first_end_position + append_file(writer, FileId{2}, 1, "/b", "second").value().length;
    EXPECT_TRUE(writer.finish());
    EXPECT_TRUE(drive.load({.tape_id = tape.tape_id, .tape_name = "T", .capacity_bytes = kCapacityBytes}, 0, {}));
  }

  TapeFinding find_problem(bool will_write = true) {
    return check_tape(drive, cluster_id, mounted, will_write).value();
  }
  void overwrite_byte(int64_t position) { ASSERT_TRUE(File::open(tape_path, O_WRONLY)->write_at(position, "?")); }

  const Label label{cluster_id, TapeId{7}, 2};
  catalog::MountedTape mounted{{.tape_id = TapeId{7}, .name = "T", .generation = 2}, FileId{2}};
  catalog::TapeInfo& tape = mounted.tape;
  int64_t first_end_position = 0;
  Drive drive{DriveId{1}, "drive-0", make_drive(), [] {}};
};

TEST_F(TapeCheckTest, DoesNotRepeatChecksWhileTheTapeStaysLoaded) {
  EXPECT_EQ(find_problem().kind, Kind::consistent);
  EXPECT_EQ(drive.get_status().head_position, tape.end_position);
  take_elapsed_s();
  EXPECT_EQ(find_problem().kind, Kind::consistent);
  EXPECT_EQ(take_elapsed_s(), 0);
}

TEST_F(TapeCheckTest, ReadNeedsOnlyTheLabel) {
  EXPECT_EQ(find_problem(false).kind, Kind::consistent);
  EXPECT_EQ(drive.get_status().head_position, kLabelBytes);
}

TEST_F(TapeCheckTest, UnrecordedTailAndReclaimedTapeAreConsistent) {
  tape.end_position = first_end_position;
  mounted.last_file_id = FileId{1};
  EXPECT_EQ(find_problem().kind, Kind::consistent);
  tape.generation = 3;
  tape.end_position = 0;
  EXPECT_EQ(find_problem().kind, Kind::consistent);
}

TEST_F(TapeCheckTest, CatalogBehindTheMemoryIsAConflict) {
  ASSERT_TRUE(drive.get_device().write_memory({label, tape.end_position}));
  tape.end_position = first_end_position;
  EXPECT_EQ(find_problem().kind, Kind::catalog_conflict);
}

TEST_F(TapeCheckTest, ReclaimThatMissedRecordedDataIsAConflict) {
  ASSERT_TRUE(drive.get_device().write_memory({label, tape.end_position}));
  tape.generation = 4;
  tape.past_end_positions = {std::exchange(tape.end_position, 0), first_end_position};
  EXPECT_EQ(find_problem().kind, Kind::consistent);
  tape.past_end_positions[0] = first_end_position;
  EXPECT_EQ(find_problem().kind, Kind::catalog_conflict);
}

TEST_F(TapeCheckTest, ForeignLabelsAreNeverConsistent) {
  tape.end_position = 0;
  EXPECT_EQ(check_tape(drive, std::string(32, 'b'), mounted, true).value().kind, Kind::catalog_conflict);
  tape.generation = 1;
  EXPECT_EQ(find_problem().kind, Kind::catalog_conflict);
  tape.tape_id = TapeId{8};
  EXPECT_EQ(find_problem().kind, Kind::other_tape);
}

TEST_F(TapeCheckTest, OldGenerationLosesEverything) {
  tape.generation = 3;
  const TapeFinding finding = find_problem();
  EXPECT_EQ(finding.kind, Kind::loss);
  EXPECT_EQ(finding.intact_length, 0);
}

TEST_F(TapeCheckTest, ShortTapeIsIntactOnlyUpToItsMemory) {
  std::filesystem::resize_file(tape_path, tape.end_position - 1);
  EXPECT_EQ(find_problem().intact_length, tape.end_position - 1);
  ASSERT_TRUE(drive.get_device().write_memory({label, first_end_position}));
  EXPECT_EQ(find_problem().intact_length, first_end_position);
}

TEST_F(TapeCheckTest, OldDiskWithAnotherTailIsALossEvenForARead) {
  ASSERT_TRUE(drive.get_device().write_memory({label, first_end_position}));
  mounted.last_file_id = FileId{3};
  const TapeFinding finding = find_problem(false);
  EXPECT_EQ(finding.kind, Kind::loss);
  EXPECT_EQ(finding.intact_length, first_end_position);
}

TEST_F(TapeCheckTest, TruncationKeepsTheLabelAndLeavesATail) {
  ASSERT_TRUE(drive.get_device().write_memory({label, tape.end_position}));
  tape.generation = 3;
  tape.truncated_lengths = {first_end_position};
  tape.end_position = first_end_position;
  mounted.last_file_id = FileId{1};
  EXPECT_EQ(find_problem().kind, Kind::consistent);
}

TEST_F(TapeCheckTest, OldDiskFromBeforeATruncationIsALossEvenIfItsEndMatches) {
  ASSERT_TRUE(drive.get_device().write_memory({label, tape.end_position}));
  tape.generation = 4;
  tape.truncated_lengths = {first_end_position, tape.end_position};
  const TapeFinding finding = find_problem();
  EXPECT_EQ(finding.kind, Kind::loss);
  EXPECT_EQ(finding.intact_length, first_end_position);
  ASSERT_TRUE(drive.get_device().write_memory({{cluster_id, tape.tape_id, 3}, tape.end_position}));
  EXPECT_EQ(find_problem().kind, Kind::consistent);
}

TEST_F(TapeCheckTest, BlankMemoryIsTrustedOnlyUpToTheFirstTruncation) {
  tape.generation = 3;
  tape.truncated_lengths = {first_end_position};
  const TapeFinding finding = find_problem(false);
  EXPECT_EQ(finding.kind, Kind::unreadable);
  EXPECT_EQ(finding.intact_length, first_end_position);
}

TEST_F(TapeCheckTest, FlippedBitsAreUnreadable) {
  overwrite_byte(tape.end_position - 10);
  EXPECT_EQ(find_problem().kind, Kind::unreadable);
  drive.get_checked_state() = {};
  overwrite_byte(20);
  const TapeFinding finding = find_problem();
  EXPECT_EQ(finding.kind, Kind::unreadable);
  EXPECT_EQ(finding.intact_length, 0);
}

TEST(DriveHealthTest, SuspensionGrowsOnlyWithDistinctTapes) {
  DriveHealth health;
  EXPECT_EQ(health.record_failure(TapeId{1}), 0);
  EXPECT_EQ(health.record_failure(TapeId{1}), 0);
  EXPECT_EQ(health.record_failure(TapeId{1}), 5);
  EXPECT_EQ(health.record_failure(TapeId{1}), 5);
  EXPECT_EQ(health.record_failure(TapeId{2}), 10);
  for (int64_t tape_id = 3; tape_id < 100; ++tape_id) EXPECT_LE(health.record_failure(TapeId{tape_id}), 640);
  health.record_success();
  EXPECT_EQ(health.record_failure(TapeId{1}), 0);
}

}  // namespace
}  // namespace fta::tape
