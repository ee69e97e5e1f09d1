#include "cluster/wal_directory.h"

#include <gtest/gtest.h>

#include <cstring>

#include "common/file.h"
#include "common/random.h"

namespace fta::cluster {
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

}  // namespace
}  // namespace fta::cluster
