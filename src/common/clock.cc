#include "common/clock.h"

#include <condition_variable>
#include <mutex>

#include "common/progress.h"

namespace fta {

double get_monotonic_s() { return Seconds(std::chrono::steady_clock::now().time_since_epoch()).count(); }

double get_unix_time_s() { return Seconds(std::chrono::system_clock::now().time_since_epoch()).count(); }

bool sleep_for(double duration_s, const std::stop_token& stop) {
  const ExpectedWait wait;
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any().wait_for(lock, stop, Seconds(duration_s), [] { return false; });
  return !stop.stop_requested();
}

std::jthread run_periodically(double interval_s, std::function<void(const std::stop_token&)> task) {
  return std::jthread([interval_s, task = std::move(task)](const std::stop_token& stop) {
    do {
      task(stop);
    } while (sleep_for(interval_s, stop));
  });
}

}  // namespace fta
