#include "bench/task_pool.h"

#include <gmock/gmock.h>

#include <latch>

#include "common/clock.h"

namespace fta::bench {
namespace {

TEST(TaskPool, RunsTasksInTimeOrderAndNeverEarly) {
  std::vector<int> order;
  std::latch finished(1);
  TaskPool pool(1);
  const double due_s = get_monotonic_s() + 0.05;
  pool.schedule_task(due_s + 3'600, [&] { order.push_back(3); });
  pool.schedule_task(0, [&] {
    pool.schedule_task(due_s, [&] {
      EXPECT_GE(get_monotonic_s(), due_s);
      order.push_back(2);
      finished.count_down();
    });
    pool.schedule_task(0, [&] { order.push_back(1); });
  });
  finished.wait();
  pool.stop();
  EXPECT_THAT(order, testing::ElementsAre(1, 2));
}

}  // namespace
}  // namespace fta::bench
