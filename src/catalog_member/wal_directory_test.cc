#include "catalog_member/wal_directory.h"

#include <gtest/gtest.h>

#include <cstring>

#include "common/file.h"
#include "common/random.h"

namespace fta::catalog_member {
namespace {

constexpr const char* kParentSegment = "000000030000000100000006";
constexpr const char* kForkSegment = "000000040000000100000006";
constexpr const char* kHistory = "00000004.history";

// Timeline 4 forks from timeline 3 in the third page of the segment.
class WalDirectory : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(create_synced_directories(directory_));
    ASSERT_TRUE(replace_file(directory_ / kHistory, "2\t0/5000000\treason\n\n3\t1/6004048\treason\n"));
  }
  void TearDown() override { std::filesystem::remove_all(directory_); }

  void write_segment(const char* name, size_t page_count) {
    std::string segment(16 << 20, '\0');
    for (size_t offset = 0; offset < page_count * 8192; offset += 8192) {
      const uint64_t page_address = 0x106000000 + offset;
      std::memcpy(&segment[offset + 8], &page_address, sizeof(page_address));
    }
    ASSERT_TRUE(replace_file(directory_ / name, segment));
  }

  bool contains(const char* name) const { return std::filesystem::exists(directory_ / name); }

  const std::filesystem::path directory_ = std::filesystem::temp_directory_path() / generate_random_id();
};

TEST_F(WalDirectory, RemovesSegmentThatEndsBeforeTheFork) {
  write_segment(kParentSegment, 3);
  write_segment(kForkSegment, 2);
  ASSERT_TRUE(remove_unreached_timelines(directory_));
  EXPECT_TRUE(contains(kParentSegment));
  EXPECT_FALSE(contains(kForkSegment) || contains(kHistory));
}

TEST_F(WalDirectory, OnlyAnIncompleteRecordMayRemainBeforeTheFlushedPosition) {
  constexpr int64_t kStartLsn = 0x106000000;
  constexpr uint32_t kFlushedRecordBytes = 192 + 8192 - 24;
  const auto has_replayed = [&](uint32_t record_length, const WalPosition& flushed) {
    std::string segment(3 * size_t{8192}, '\0');
    std::memcpy(&segment[8000], &record_length, sizeof(record_length));
    EXPECT_TRUE(replace_file(directory_ / kParentSegment, segment));
    return has_replayed_flushed_wal(directory_, {3, kStartLsn + 8000}, flushed);
  };
  EXPECT_TRUE(has_replayed(0, {3, kStartLsn + 8000}));
  EXPECT_FALSE(has_replayed(0, {4, kStartLsn + 8000}));
  EXPECT_TRUE(has_replayed(kFlushedRecordBytes + 1, {3, kStartLsn + 16384}));
  EXPECT_FALSE(has_replayed(kFlushedRecordBytes, {3, kStartLsn + 16384}));
  EXPECT_FALSE(has_replayed(0, {3, kStartLsn + 16384}));
  EXPECT_FALSE(has_replayed(kFlushedRecordBytes + 1, {3, kStartLsn + 16376}));
}

TEST_F(WalDirectory, KeepsSegmentThatReachesTheFork) {
  write_segment(kParentSegment, 3);
  write_segment(kForkSegment, 3);
  ASSERT_TRUE(remove_unreached_timelines(directory_));
  EXPECT_TRUE(contains(kForkSegment) && contains(kHistory));
}

TEST_F(WalDirectory, KeepsSegmentWithoutParent) {
  write_segment(kForkSegment, 2);
  ASSERT_TRUE(remove_unreached_timelines(directory_));
  EXPECT_TRUE(contains(kForkSegment) && contains(kHistory));
}

// Records of 100 bytes take 104 with their padding.
TEST_F(WalDirectory, FindsTheEndOfTheLastCompleteRecord) {
  constexpr uint64_t kStartLsn = 0x106000000;
  std::string segment(16 << 20, '\0');
  const auto put = [&](uint64_t offset, uint64_t value) { std::memcpy(&segment[offset], &value, sizeof(value)); };
  const auto find_end_offset = [&] {
    EXPECT_TRUE(replace_file(directory_ / kParentSegment, segment));
    EXPECT_TRUE(replace_file(directory_ / "000000030000000100000007", segment));  // A recycled segment.
    const WalPosition position = find_wal_end(directory_).value();
    EXPECT_EQ(position.timeline, 3);
    return position.lsn - kStartLsn;
  };
  EXPECT_FALSE(find_wal_end(directory_));
  put(8, kStartLsn);
  put(40, 100);
  put(144, 100);
  EXPECT_EQ(find_end_offset(), 144);  // The second record is left over: it does not point to the first.
  put(152, kStartLsn + 40);
  EXPECT_EQ(find_end_offset(), 248);
  put(248, 8192);
  put(256, kStartLsn + 144);
  EXPECT_EQ(find_end_offset(), 248);  // The third continues on a page that is missing.
  put(8192 + 8, kStartLsn + 8192);
  put(8192 + 16, 248);
  EXPECT_EQ(find_end_offset(), 8192 + 24 + 248);
}

}  // namespace
}  // namespace fta::catalog_member
