#include "bench/task_pool.h"

#include <algorithm>

#include "common/clock.h"

namespace fta::bench {

TaskPool::TaskPool(int thread_count) {
  for (int index = 0; index < thread_count; ++index) {
    threads_.emplace_back([this](const std::stop_token& stop) {
      while (const std::function<void()> task = take_due_task(stop)) task();
    });
  }
}

void TaskPool::schedule_task(double due_s, std::function<void()> task) {
  const std::lock_guard lock(tasks_mutex_);
  const auto position = tasks_.emplace(due_s, std::move(task));
  if (position == tasks_.begin()) tasks_changed_.notify_one();
}

void TaskPool::stop() {
  for (std::jthread& thread : threads_) thread.request_stop();
  threads_.clear();
}

std::function<void()> TaskPool::take_due_task(const std::stop_token& stop) {
  const std::lock_guard waiter_lock(waiter_mutex_);
  std::unique_lock lock(tasks_mutex_);
  while (tasks_changed_.wait(lock, stop, [&] { return !tasks_.empty(); }) && !stop.stop_requested()) {
    const double due_s = tasks_.begin()->first;
    const double delay_s = due_s - get_monotonic_s();
    if (delay_s <= 0) return std::move(tasks_.extract(tasks_.begin()).mapped());
    tasks_changed_.wait_for(lock, stop, Seconds(std::min(delay_s, 60.0)),
                            [&] { return tasks_.begin()->first < due_s; });
  }
  return nullptr;
}

}  // namespace fta::bench
