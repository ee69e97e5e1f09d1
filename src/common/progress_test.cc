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

}  // namespace
}  // namespace fta
