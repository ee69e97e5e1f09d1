#include "gateway/cleanup_queue.h"

#include <spdlog/spdlog.h>

#include "common/clock.h"

namespace fta::gateway {

void CleanupQueue::add_task(Task task) {
  std::unique_lock lock(mutex_);
  changed_.wait(lock, thread_.get_stop_token(), [&] { return tasks_.size() < kMaxTaskCount; });
  tasks_.push_back(std::move(task));
  changed_.notify_all();
}

void CleanupQueue::run_tasks(const std::stop_token& stop) {
  constexpr double kRetryIntervalS = 0.2;
  std::unique_lock lock(mutex_);
  while (changed_.wait(lock, stop, [&] { return !tasks_.empty(); }) && !stop.stop_requested()) {
    Task task = std::move(tasks_.front());
    tasks_.pop_front();
    changed_.notify_all();
    lock.unlock();
    const Status status = task();
    const bool must_retry = !status && status.error().is_retryable() && sleep_for(kRetryIntervalS, stop);
    if (!status && !must_retry) spdlog::error("cleanup after a failed request failed: {}", status.error().message);
    lock.lock();
    if (must_retry) tasks_.push_back(std::move(task));
  }
}

}  // namespace fta::gateway
