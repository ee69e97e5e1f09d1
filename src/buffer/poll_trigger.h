// Lets any thread start the next notice poll early, and wait for its result.
#pragma once

#include <condition_variable>
#include <mutex>
#include <utility>

#include "common/clock.h"

namespace fta::buffer {

// Thread-safe.
class PollTrigger {
 public:
  void request_poll() {
    const std::lock_guard lock(mutex_);
    is_requested_ = true;
    requested_.notify_one();
  }

  // Returns true once every notice that was committed before this call has been applied.
  bool wait_for_notices(double timeout_s) {
    std::unique_lock lock(mutex_);
    is_requested_ = true;
    requested_.notify_one();
    const int64_t poll_number = started_poll_count_ + 1;
    return drained_.wait_for(lock, Seconds(timeout_s), [&] { return drained_poll_number_ >= poll_number; });
  }

  // For the poller: waits for a request or for `interval_s`. Returns true after a request.
  bool begin_poll(double interval_s, const std::stop_token& stop) {
    std::unique_lock lock(mutex_);
    requested_.wait_for(lock, stop, Seconds(interval_s), [&] { return is_requested_; });
    ++started_poll_count_;
    return std::exchange(is_requested_, false);
  }

  // For the poller: the current poll has applied the last notice.
  void mark_drained() {
    const std::lock_guard lock(mutex_);
    drained_poll_number_ = started_poll_count_;
    drained_.notify_all();
  }

 private:
  std::mutex mutex_;
  std::condition_variable_any requested_;
  std::condition_variable drained_;
  bool is_requested_ = true;
  int64_t started_poll_count_ = 0;
  int64_t drained_poll_number_ = 0;
};

}  // namespace fta::buffer
