#pragma once

#include <condition_variable>
#include <functional>
#include <map>
#include <mutex>
#include <thread>
#include <vector>

namespace fta {

// Runs tasks at given times, on threads that start on demand and are reused. A task that is due waits only while
// `max_thread_count` others are running, or while the system refuses another thread. So a task must not wait for a
// later one. Thread-safe.
class TaskPool {
 public:
  // Starts the first thread, so that every task runs even if no other can start. Throws std::system_error otherwise.
  explicit TaskPool(size_t max_thread_count);
  ~TaskPool() { stop(); }

  // `due_s` is on the clock of get_monotonic_s. Tasks with equal times start in the order of the calls.
  void schedule_task(double due_s, std::function<void()> task);
  void start_task(std::function<void()> task) { schedule_task(0, std::move(task)); }

  // Waits for the running tasks. No other task starts afterwards.
  void stop();

 private:
  void wake_thread();
  void start_thread();
  std::function<void()> take_due_task(std::unique_lock<std::mutex>& lock);

  const size_t max_thread_count_;
  std::mutex mutex_;
  std::condition_variable changed_;
  std::multimap<double, std::function<void()>> tasks_;
  std::thread::id timer_thread_id_;  // The one idle thread that waits for the first task's time, if any.
  size_t idle_count_ = 0;
  bool is_stopped_ = false;
  std::vector<std::jthread> threads_;
};

}  // namespace fta
