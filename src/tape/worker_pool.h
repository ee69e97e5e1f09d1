// Threads that outlive their tasks. Starting a thread costs more than delivering a small file.
#pragma once

#include <condition_variable>
#include <deque>
#include <future>
#include <mutex>
#include <thread>
#include <vector>

#include "common/result.h"

namespace fta::tape {

// Starts threads on demand. Precondition of destruction: every task has finished.
class WorkerPool {
 public:
  explicit WorkerPool(size_t max_thread_count) : max_thread_count_(max_thread_count) {}

  // `task` waits for a thread only while max_thread_count other tasks are unfinished.
  std::future<Status> start_task(std::packaged_task<Status()> task) {
    std::future<Status> result = task.get_future();
    const std::scoped_lock lock(mutex_);
    tasks_.push_back(std::move(task));
    if (tasks_.size() > idle_count_ && threads_.size() < max_thread_count_) {
      threads_.emplace_back([this](const std::stop_token& stop) { run_tasks(stop); });
      ++idle_count_;
    }
    task_added_.notify_one();
    return result;
  }

 private:
  void run_tasks(const std::stop_token& stop) {
    for (std::unique_lock lock(mutex_); task_added_.wait(lock, stop, [&] { return !tasks_.empty(); }); ++idle_count_) {
      --idle_count_;
      std::packaged_task<Status()> task = std::move(tasks_.front());
      tasks_.pop_front();
      lock.unlock();
      task();
      lock.lock();
    }
  }

  const size_t max_thread_count_;
  std::mutex mutex_;
  std::condition_variable_any task_added_;
  std::deque<std::packaged_task<Status()>> tasks_;
  size_t idle_count_ = 0;
  std::vector<std::jthread> threads_;  // Last: destruction stops and joins them.
};

}  // namespace fta::tape
