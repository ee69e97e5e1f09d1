#pragma once

#include <condition_variable>
#include <functional>
#include <map>
#include <mutex>
#include <thread>
#include <vector>

namespace fta::bench {

// A fixed number of threads that run tasks at given times. A task that is due waits for a free thread. Thread-safe.
class TaskPool {
 public:
  explicit TaskPool(int thread_count);
  ~TaskPool() { stop(); }

  // `due_s` is on the clock of get_monotonic_s. Tasks with equal times start in the order of the calls.
  void schedule_task(double due_s, std::function<void()> task);

  // Waits for the running tasks. No other task starts afterwards.
  void stop();

 private:
  std::function<void()> take_due_task(const std::stop_token& stop);

  std::mutex waiter_mutex_;  // Held by the one thread that waits for the next task, so that a timer wakes only one.
  std::mutex tasks_mutex_;
  std::condition_variable_any tasks_changed_;
  std::multimap<double, std::function<void()>> tasks_;
  std::vector<std::jthread> threads_;
};

}  // namespace fta::bench
