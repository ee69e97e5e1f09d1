#pragma once

#include <condition_variable>
#include <functional>
#include <mutex>

#include "common/result.h"
#include "common/task_pool.h"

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
  void attempt_task(const Task& task);

  std::mutex mutex_;
  std::condition_variable task_finished_;
  size_t task_count_ = 0;
  TaskPool pool_{1};
};

}  // namespace fta::gateway
