#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>
#include <thread>

#include "common/result.h"

namespace fta::gateway {

// Undoes the partial work of failed requests. The usual cause of a failure is a catalog outage, so the undo must
// outlast the request. Thread-safe.
class CleanupQueue {
 public:
  static constexpr size_t kMaxTaskCount = 100'000;
  using Task = std::function<Status()>;

  // Runs `task` on the queue's thread, and again after each retryable error. Blocks while the queue is full. Tasks that
  // remain at destruction are dropped.
  void add_task(Task task);

 private:
  void run_tasks(const std::stop_token& stop);

  std::mutex mutex_;
  std::condition_variable_any changed_;
  std::deque<Task> tasks_;
  std::jthread thread_{[this](const std::stop_token& stop) { run_tasks(stop); }};
};

}  // namespace fta::gateway
