#include "common/task_pool.h"

#include <gmock/gmock.h>

#include <barrier>
#include <latch>

#include "common/clock.h"

namespace fta {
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

TEST(TaskPool, RunsAsManyTasksAtOnceAsItHasThreads) {
  constexpr int kThreadCount = 8;
  constexpr int kRoundCount = 200;
  std::barrier all_running(kThreadCount + 1);
  TaskPool pool(kThreadCount);
  pool.schedule_task(get_monotonic_s() + 3'600, [] { ADD_FAILURE() << "a task ran early"; });
  for (int round = 0; round < kRoundCount; ++round) {
    for (int index = 0; index < kThreadCount; ++index) pool.start_task([&] { all_running.arrive_and_wait(); });
    all_running.arrive_and_wait();  // Hangs if a due task has no thread.
  }
}

}  // namespace
}  // namespace fta
