#include "common/task_pool.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cmath>
#include <utility>

#include "common/clock.h"
#include "common/progress.h"

namespace fta {

TaskPool::TaskPool(size_t max_thread_count) : max_thread_count_(max_thread_count) {
  const std::lock_guard lock(mutex_);
  start_thread();
}

void TaskPool::schedule_task(double due_s, std::function<void()> task) {
  const std::lock_guard lock(mutex_);
  const auto position = tasks_.emplace(due_s, std::move(task));
  if (position == tasks_.begin() && !is_stopped_) wake_thread();
}

void TaskPool::stop() {
  {
    const std::lock_guard lock(mutex_);
    is_stopped_ = true;
    changed_.notify_all();
  }
  const ExpectedWait wait;
  threads_.clear();
}

// Makes one thread responsible for the first task, unless all are running tasks. The caller holds mutex_.
void TaskPool::wake_thread() {
  timer_thread_id_ = {};
  if (idle_count_ > 0 || threads_.size() == max_thread_count_) return changed_.notify_one();
  try {
    start_thread();
  } catch (const std::system_error& error) {
    spdlog::warn("a task waits for one of {} threads, because no other can start: {}", threads_.size(), error.what());
  }
}

// The caller holds mutex_.
void TaskPool::start_thread() {
  threads_.emplace_back([this] {
    for (std::unique_lock lock(mutex_); std::function<void()> task = take_due_task(lock); ++idle_count_) {
      lock.unlock();
      std::exchange(task, nullptr)();
      lock.lock();
    }
  });
  ++idle_count_;
}

std::function<void()> TaskPool::take_due_task(std::unique_lock<std::mutex>& lock) {
  while (!is_stopped_) {
    const double delay_s = tasks_.empty() ? INFINITY : tasks_.begin()->first - get_monotonic_s();
    if (delay_s <= 0) {
      std::function<void()> task = std::move(tasks_.extract(tasks_.begin()).mapped());
      --idle_count_;
      if (!tasks_.empty()) wake_thread();
      return task;
    }
    if (tasks_.empty() || timer_thread_id_ != std::thread::id()) {
      changed_.wait(lock);
      continue;
    }
    timer_thread_id_ = std::this_thread::get_id();
    changed_.wait_for(lock, Seconds(std::min(delay_s, 60.0)));
    if (timer_thread_id_ == std::this_thread::get_id()) timer_thread_id_ = {};
  }
  return nullptr;
}

}  // namespace fta
