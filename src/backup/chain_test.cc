#include "backup/chain.h"

#include <gmock/gmock.h>

#include "backup/restore.h"
#include "common/checksum.h"
#include "common/file.h"
#include "common/random.h"

namespace fta::backup {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;
using testing::HasSubstr;

constexpr const char* kHistory = "1\t0/3000004\treason\n";  // Forks after four bytes of segment 3.

// The chain has a base backup in segment 2 of timeline 1, and that segment.
class Chain : public testing::Test {
 protected:
  void SetUp() override {
    fs::create_directories(base_ / "pg_wal");
    fs::create_directories(chain_ / "wal");
    fs::create_symlink("/bin/true", directory_ / "pg_verifybackup");
    write_manifest("0/2000100");
    write_segment("000000010000000000000002");
  }
  void TearDown() override { fs::remove_all(directory_); }

  void write_manifest(const char* end_lsn) const {
    ASSERT_TRUE(replace_file(
        base_ / "backup_manifest",
        fmt::format(R"({{"WAL-Ranges": [{{"Timeline": 1, "Start-LSN": "0/2000028", "End-LSN": "{}"}}]}})", end_lsn)));
  }

  void write_file(const char* name, const char* content) const {
    ASSERT_TRUE(replace_file(chain_ / "wal" / name, content));
  }

  void write_segment(const char* name, const char* content = "head") const {
    write_file(name, content);
    fs::resize_file(chain_ / "wal" / name, kSegmentBytes);
  }

  // Returns the error's message, or "". The primary is on timeline 4.
  std::string continue_chain(const char* primary_head = "head new") const {
    const Status status = prepare_continuation(chain_, TimelineHistory(4, kHistory),
                                               [&](const Segment&) { return std::string(primary_head); });
    return status ? "" : status.error().message;
  }

  std::string restore_from(const fs::path& source) const {
    const auto base = assemble_data_directory({source}, restored_wal_.parent_path(), directory_);
    return base ? "" : base.error().message;
  }

  static std::vector<std::string> list_names(const fs::path& directory) {
    std::vector<std::string> names;
    for (const fs::path& path : list_entries(directory, "")) names.push_back(path.filename());
    return names;
  }

  const fs::path directory_ = fs::temp_directory_path() / generate_random_id();
  const fs::path chain_ = directory_ / "chain-00000000";
  const fs::path base_ = chain_ / "base-00000000";
  const fs::path restored_wal_ = directory_ / "restored/pg_wal";
};

TEST_F(Chain, ResumesWithTheForkSegmentOfTheNewTimeline) {
  write_segment("000000010000000000000003", "head old");
  write_segment("000000010000000000000004.partial");
  ASSERT_EQ(continue_chain(), "");
  EXPECT_THAT(list_names(chain_ / "wal"),
              ElementsAre("000000010000000000000002", "000000010000000000000003", "000000040000000000000003.partial"));
  EXPECT_THAT(list_names(chain_ / "fork-00000004"), ElementsAre("000000010000000000000004.partial"));
}

TEST_F(Chain, MovesAnotherTimelineWithTheSameNumber) {
  write_file("00000004.history", "1\t0/3000002\treason\n");
  write_segment("000000040000000000000003");
  ASSERT_EQ(continue_chain(), "");
  EXPECT_THAT(list_names(chain_ / "fork-00000004"), ElementsAre("00000004.history", "000000040000000000000003"));
}

TEST_F(Chain, EndsIfItsBaseBackupLiesBeyondTheFork) {
  write_manifest("0/3000100");
  EXPECT_THAT(continue_chain(), HasSubstr("not in the primary's history"));
}

TEST_F(Chain, EndsIfThePrimaryHasOtherWalOrNone) {
  EXPECT_THAT(continue_chain("other"), HasSubstr("differs"));
  EXPECT_THAT(continue_chain(""), HasSubstr("no longer has the segment 000000040000000000000003"));
}

TEST_F(Chain, EndsAtAGap) {
  write_file("00000004.history", kHistory);
  write_segment("000000040000000000000004");
  EXPECT_THAT(continue_chain(), HasSubstr("lacks the segment 000000040000000000000003"));
}

// Release 0d23ab8 started a chain's WAL with the last segment that pg_basebackup had received.
TEST_F(Chain, ContinuesIfOnlyItsBaseBackupHasACompleteCopyOfASegment) {
  fs::rename(chain_ / "wal/000000010000000000000002", base_ / "pg_wal/000000010000000000000002");
  write_segment("000000010000000000000003.partial");
  EXPECT_THAT(continue_chain(), HasSubstr("lacks the segment 000000010000000000000002"));  // It can be only padded.
  fs::copy_file(chain_ / "wal/000000010000000000000003.partial", base_ / "pg_wal/000000010000000000000003");
  EXPECT_EQ(continue_chain(), "");
}

TEST_F(Chain, ContinuesIfTheSegmentsOfItsBaseBackupCannotBeListed) {
  fs::remove_all(base_ / "pg_wal");
  fs::create_symlink("pg_wal", base_ / "pg_wal");
  write_segment("000000010000000000000003.partial");
  EXPECT_EQ(continue_chain(), "");
}

// Its segments have valid records of 24 bytes. The base backup needs only segment 2, and timeline 4 forks after the
// first record of segment 3.
class Restore : public Chain {
 protected:
  static constexpr uint16_t kNoOperation = 0x20;
  static constexpr uint16_t kSwitch = 0x40;

  void SetUp() override {
    Chain::SetUp();
    fs::create_directory(base_ / "global");
    ASSERT_TRUE(replace_file(base_ / "global/pg_control", "systemid"));
    write_file("00000004.history", "1\t0/3000040\treason\n");
    write_records({2, 1}, {kSwitch});
  }

  // The previous segment must have one record. Returns the content, which has no padding.
  std::string write_records(const Segment& segment, const std::vector<uint16_t>& infos, const char* suffix = "") const {
    std::string content;
    const auto append_values = [&](auto... values) {
      (content.append(reinterpret_cast<const char*>(&values), sizeof(values)), ...);
    };
    const auto page_timeline = static_cast<uint32_t>(segment.index > 3 ? segment.timeline : 1);
    append_values(uint16_t{0xD110}, uint16_t{2}, page_timeline, segment.get_start_lsn(), int64_t{0});
    content += "systemid";
    append_values(uint32_t{kSegmentBytes}, uint32_t{8192});
    int64_t previous_lsn = segment.get_start_lsn() - kSegmentBytes + std::ssize(content);
    for (const uint16_t info : infos) {
      const int64_t offset = std::ssize(content);
      append_values(int64_t{24}, std::exchange(previous_lsn, segment.get_start_lsn() + offset), uint32_t{info});
      append_values(compute_crc32c(content.substr(offset)));
    }
    EXPECT_TRUE(replace_file(chain_ / "wal" / (segment.format_name() + suffix), content));
    return content;
  }

  std::string read_restored(const Segment& segment) const {
    return read_file(restored_wal_ / segment.format_name()).value();
  }
};

TEST_F(Restore, StopsAtAGapOnlyIfTheChainIsNamed) {
  write_records({4, 4}, {kNoOperation});
  EXPECT_THAT(restore_from(directory_), HasSubstr("gap in the segment 000000040000000000000003"));
  ASSERT_EQ(restore_from(chain_), "");
  EXPECT_THAT(list_names(restored_wal_), ElementsAre("000000010000000000000002"));
}

TEST_F(Restore, PadsAShortSegmentAndSkipsATimelineThatEndsBeforeItsFork) {
  write_records({3, 1}, {kNoOperation}, ".partial");
  write_records({3, 4}, {}, ".partial");
  ASSERT_EQ(restore_from(directory_), "");
  EXPECT_THAT(list_names(restored_wal_), ElementsAre("000000010000000000000002", "000000010000000000000003"));
  EXPECT_EQ(fs::file_size(restored_wal_ / "000000010000000000000003"), kSegmentBytes);
}

TEST_F(Restore, AddsPlaceholdersAndNoWalBeyondTheFork) {
  write_records({4, 1}, {kNoOperation});
  write_records({3, 4}, {kNoOperation, kNoOperation}, ".partial");
  ASSERT_EQ(restore_from(directory_), "");
  EXPECT_THAT(list_names(restored_wal_), ElementsAre("000000010000000000000002", "00000002.history", "00000003.history",
                                                     "00000004.history", "000000040000000000000003"));
}

TEST_F(Restore, CombinesCopiesThatAreDamagedInDifferentRecords) {
  const Segment segment{3, 1};
  const std::string expected = write_records(segment, {kNoOperation, kNoOperation, kNoOperation});
  const auto write_damaged = [&](const fs::path& directory, size_t offset) {
    ASSERT_TRUE(replace_file(directory / segment.format_name(), std::string(expected).replace(offset, 1, "x")));
  };
  for (const size_t offset : {4, 24, 44}) {  // In the page's timeline, the system id and the first record.
    fs::remove(base_ / "pg_wal" / segment.format_name());
    write_damaged(chain_ / "wal", offset);
    EXPECT_THAT(restore_from(directory_), HasSubstr("no copy has an intact record at offset 0"));
    write_damaged(base_ / "pg_wal", 68);
    ASSERT_EQ(restore_from(directory_), "");
    EXPECT_EQ(read_restored(segment).substr(0, expected.size()), expected);
  }
}

TEST_F(Restore, RefusesCopiesWithDifferentIntactRecords) {
  write_records({3, 4}, {kNoOperation, kSwitch});
  write_records({3, 4}, {kNoOperation, kNoOperation}, ".partial");
  EXPECT_THAT(restore_from(directory_), HasSubstr("different histories"));
}

}  // namespace
}  // namespace fta::backup
