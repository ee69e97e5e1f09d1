#include "common/progress.h"

#include <gtest/gtest.h>

#include <thread>

namespace fta {
namespace {

int advance_tick_count() { return advance_watches().value_or(WatchedWork{}).tick_count; }

TEST(ProgressWatch, IsResetByItsOwnThreadOrByAnOutage) {
  {
    const ProgressWatch watch("first");
    EXPECT_EQ(advance_tick_count(), 1);
    std::jthread([] {
      const ProgressWatch other_watch("second");
      report_progress();
    }).join();
    EXPECT_EQ(advance_tick_count(), 2);
    report_progress();
    EXPECT_EQ(advance_tick_count(), 1);
    std::jthread(report_outage).join();
    EXPECT_EQ(advance_tick_count(), 1);
  }
  EXPECT_FALSE(advance_watches());
}

TEST(ProgressWatch, CountsAnExpectedWaitOnlyAfterItsTimeout) {
  const ProgressWatch watch("drive", Waits::exempt);
  {
    const ExpectedWait outer_wait;
    {
      const ExpectedWait wait(2 * kWatchTickIntervalS);
      for (const int expected_count : {0, 0, 1, 2}) EXPECT_EQ(advance_tick_count(), expected_count);
    }
    for (int index = 0; index < 5; ++index) EXPECT_EQ(advance_tick_count(), 0);
  }
  EXPECT_EQ(advance_tick_count(), 1);
}

TEST(ProgressWatch, CountsEveryWaitByDefault) {
  const ProgressWatch watch("heartbeat");
  EXPECT_EQ(advance_tick_count(), 1);
  const ExpectedWait wait;
  EXPECT_EQ(advance_tick_count(), 2);
}

TEST(ProgressWatch, AbortsOnceWhenAnExpectedWaitTimesOut) {
  int abort_count = 0;
  {
    const ProgressWatch watch("request", Waits::exempt, [&] { ++abort_count; });
    const ExpectedWait wait(kWatchTickIntervalS);
    for (const int expected_count : {0, 1, 1}) {
      EXPECT_EQ(advance_tick_count(), 0);
      EXPECT_EQ(abort_count, expected_count);
      EXPECT_EQ(is_work_aborted(), expected_count == 1);
    }
  }
  EXPECT_FALSE(is_work_aborted());
}

}  // namespace
}  // namespace fta
