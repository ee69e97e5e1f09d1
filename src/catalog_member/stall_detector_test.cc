#include "catalog_member/stall_detector.h"

#include <gtest/gtest.h>

namespace fta::catalog_member {
namespace {

// Returns 0 if 1,000 samples detect no stall.
int count_samples_until_stall(StallDetector& detector, const std::function<Activity(int)>& make_sample) {
  for (int count = 1; count <= 1000; ++count) {
    if (detector.record_sample(make_sample(count))) return count;
  }
  return 0;
}

Activity make_idle_sample(int) { return {}; }

TEST(StallDetector, LimitDoublesFromTheSecondStallUntilAReset) {
  StallDetector detector(10);
  for (const int expected : {10, 10, 20, 40})
    EXPECT_EQ(count_samples_until_stall(detector, make_idle_sample), expected);
  EXPECT_EQ(detector.get_stall_count(), 4);
  detector.reset();
  EXPECT_EQ(detector.get_stall_count(), 0);
  EXPECT_EQ(count_samples_until_stall(detector, make_idle_sample), 10);
}

TEST(StallDetector, NewPositionsAndDiskWaitsAreNoStall) {
  StallDetector detector(10);
  EXPECT_EQ(count_samples_until_stall(detector, [](int count) { return Activity{{std::to_string(count / 9)}}; }), 0);
  EXPECT_EQ(count_samples_until_stall(detector, [](int) { return Activity{.is_waiting_for_disk = true}; }), 0);
}

TEST(StallDetector, CrashLoopOverTheSamePositionsIsAStall) {
  StallDetector detector(10);
  EXPECT_EQ(count_samples_until_stall(detector, [](int count) { return Activity{{std::to_string(count % 3)}}; }), 13);
}

}  // namespace
}  // namespace fta::catalog_member
