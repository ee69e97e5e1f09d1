#include "common/progress.h"

#include <unistd.h>

#include <atomic>
#include <map>
#include <mutex>

namespace fta {
namespace {

// Its thread changes it without the registry's lock.
struct ThreadProgress {
  const ProgressWatch* watch = nullptr;
  Waits waits = Waits::counted;
  std::atomic<int> tick_count = 0;
  std::atomic<double> wait_timeout_s = 0;  // Zero outside an ExpectedWait.
  std::atomic<bool> is_aborted = false;
};

struct WatchedThread {
  const char* name;
  pid_t thread_id;
  ThreadProgress* progress;
  std::function<void()> abort;

  void abort_work() const {
    if (abort && !progress->is_aborted.exchange(true)) abort();
  }
};

struct Registry {
  std::mutex mutex;
  std::map<const ProgressWatch*, WatchedThread> watches;
};

Registry& get_registry() {
  static auto* const registry = new Registry;  // Outlives threads that run during exit.
  return *registry;
}

thread_local ThreadProgress thread_progress;

void set_wait_timeout(double timeout_s) {
  if (thread_progress.waits == Waits::counted) return;
  report_progress();  // First, so that advance_watches never pairs a new timeout with an old count.
  thread_progress.wait_timeout_s = timeout_s;
}

}  // namespace

ProgressWatch::ProgressWatch(const char* name, Waits waits, std::function<void()> abort) {
  if (thread_progress.watch != nullptr) return;
  thread_progress.watch = this;
  thread_progress.waits = waits;
  report_progress();
  const std::lock_guard lock(get_registry().mutex);
  get_registry().watches[this] = {name, ::gettid(), &thread_progress, std::move(abort)};
}

ProgressWatch::~ProgressWatch() {
  if (thread_progress.watch != this) return;
  const std::lock_guard lock(get_registry().mutex);
  get_registry().watches.erase(this);
  thread_progress.watch = nullptr;
  thread_progress.waits = Waits::counted;
  thread_progress.is_aborted = false;
}

ExpectedWait::ExpectedWait(double timeout_s) : outer_timeout_s_(thread_progress.wait_timeout_s) {
  set_wait_timeout(timeout_s);
}

ExpectedWait::~ExpectedWait() { set_wait_timeout(outer_timeout_s_); }

void report_progress() { thread_progress.tick_count = 0; }

void report_outage() {
  const std::lock_guard lock(get_registry().mutex);
  for (const auto& [watch, thread] : get_registry().watches) thread.progress->tick_count = 0;
}

bool is_work_aborted() { return thread_progress.is_aborted; }

void abort_watched_work() {
  const std::lock_guard lock(get_registry().mutex);
  for (const auto& [watch, thread] : get_registry().watches) thread.abort_work();
}

std::optional<WatchedWork> advance_watches() {
  const std::lock_guard lock(get_registry().mutex);
  std::optional<WatchedWork> oldest;
  for (const auto& [watch, thread] : get_registry().watches) {
    const double exempt_tick_count = std::ceil(thread.progress->wait_timeout_s / kWatchTickIntervalS);
    const int tick_count = static_cast<int>(std::max(++thread.progress->tick_count - exempt_tick_count, 0.0));
    if (tick_count > 0 && exempt_tick_count > 0 && thread.abort) {
      thread.abort_work();
    } else if (!oldest || tick_count > oldest->tick_count) {
      oldest = {thread.name, thread.thread_id, tick_count};
    }
  }
  return oldest;
}

}  // namespace fta
