#include "gateway/cleanup_queue.h"

#include <spdlog/spdlog.h>

#include "common/clock.h"
#include "common/progress.h"

namespace fta::gateway {

void CleanupQueue::add_task(Task task) {
  std::unique_lock lock(mutex_);
  const ExpectedWait wait;
  task_finished_.wait(lock, [&] { return task_count_ < kMaxTaskCount; });
  ++task_count_;
  pool_.start_task([this, task = std::move(task)] { attempt_task(task); });
}

void CleanupQueue::attempt_task(const Task& task) {
  constexpr double kRetryIntervalS = 0.2;
  const Status status = task();
  if (!status && status.error().is_retryable()) {
    sleep_for(kRetryIntervalS);  // Delays the other tasks too, which would fail for the same reason.
    return pool_.start_task([this, task] { attempt_task(task); });
  }
  if (!status) spdlog::error("cleanup after a failed request failed: {}", status.error().message);
  const std::lock_guard lock(mutex_);
  --task_count_;
  task_finished_.notify_one();
}

}  // namespace fta::gateway
