#include "common/task_pool.h"

#include <gmock/gmock.h>
#include <pthread.h>

#include <barrier>
#include <future>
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

// Makes the start of each new thread fail while it exists, with a default stack that exceeds the address space.
class ThreadStartFailure {
 public:
  ThreadStartFailure() {
    pthread_getattr_default_np(&original_attributes_);
    pthread_attr_t attributes;
    pthread_attr_init(&attributes);
    pthread_attr_setstacksize(&attributes, size_t{1} << 60);
    pthread_setattr_default_np(&attributes);
    EXPECT_THROW(std::jthread([] {}).join(), std::system_error);
  }
  ~ThreadStartFailure() { pthread_setattr_default_np(&original_attributes_); }

 private:
  pthread_attr_t original_attributes_{};
};

TEST(TaskPool, RunsTasksWhileNoThreadCanStartAndGrowsAfterwards) {
  std::promise<void> queued_task_ran;
  std::barrier all_running(4);
  TaskPool pool(3);
  {
    const ThreadStartFailure failure;
    pool.start_task([&] { pool.start_task([&] { queued_task_ran.set_value(); }); });
    queued_task_ran.get_future().wait();
  }
  for (int index = 0; index < 3; ++index) pool.start_task([&] { all_running.arrive_and_wait(); });
  all_running.arrive_and_wait();  // Hangs if the pool counts a thread that did not start.
}

}  // namespace
}  // namespace fta
