#include "backup/chain.h"

#include <gmock/gmock.h>

#include "backup/restore.h"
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

TEST_F(Chain, WithAGapEndsAndIsRestoredOnlyIfNamed) {
  write_file("00000004.history", kHistory);
  write_segment("000000040000000000000004");
  EXPECT_THAT(continue_chain(), HasSubstr("lacks the segment 000000040000000000000003"));
  EXPECT_THAT(restore_from(directory_), HasSubstr("gap in the segment 000000040000000000000003"));
  ASSERT_EQ(restore_from(chain_), "");
  EXPECT_THAT(list_names(restored_wal_), ElementsAre("000000010000000000000002"));
}

TEST_F(Chain, RestorePadsAShortSegmentAndSkipsATimelineThatEndsBeforeItsFork) {
  write_file("000000010000000000000003.partial", "head");
  write_file("00000004.history", kHistory);
  write_segment("000000040000000000000003.partial", "he");
  ASSERT_EQ(restore_from(directory_), "");
  EXPECT_THAT(list_names(restored_wal_), ElementsAre("000000010000000000000002", "000000010000000000000003"));
  EXPECT_EQ(fs::file_size(restored_wal_ / "000000010000000000000003"), kSegmentBytes);
}

TEST_F(Chain, RestoreAddsPlaceholdersAndNoWalBeyondTheFork) {
  write_segment("000000010000000000000004");
  write_file("00000004.history", kHistory);
  write_segment("000000040000000000000003.partial", "head new");
  ASSERT_EQ(restore_from(directory_), "");
  EXPECT_THAT(list_names(restored_wal_), ElementsAre("000000010000000000000002", "00000002.history", "00000003.history",
                                                     "00000004.history", "000000040000000000000003"));
}

}  // namespace
}  // namespace fta::backup
