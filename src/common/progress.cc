#include "common/progress.h"

#include <unistd.h>

#include <map>
#include <mutex>

namespace fta {
namespace {

struct Registry {
  std::mutex mutex;
  std::map<const ProgressWatch*, WatchedWork> watches;
};

Registry& get_registry() {
  static auto* const registry = new Registry;  // Outlives threads that run during exit.
  return *registry;
}

thread_local int thread_watch_count = 0;  // Keeps report_progress free of the lock on request threads.

}  // namespace

ProgressWatch::ProgressWatch(const char* name) {
  const std::lock_guard lock(get_registry().mutex);
  get_registry().watches[this] = {name, ::gettid()};
  ++thread_watch_count;
}

ProgressWatch::~ProgressWatch() {
  const std::lock_guard lock(get_registry().mutex);
  get_registry().watches.erase(this);
  --thread_watch_count;
}

void report_progress() {
  if (thread_watch_count == 0) return;
  const pid_t thread_id = ::gettid();
  const std::lock_guard lock(get_registry().mutex);
  for (auto& [watch, work] : get_registry().watches) {
    if (work.thread_id == thread_id) work.tick_count = 0;
  }
}

void report_outage() {
  const std::lock_guard lock(get_registry().mutex);
  for (auto& [watch, work] : get_registry().watches) work.tick_count = 0;
}

std::optional<WatchedWork> advance_watches() {
  const std::lock_guard lock(get_registry().mutex);
  std::optional<WatchedWork> oldest;
  for (auto& [watch, work] : get_registry().watches) {
    ++work.tick_count;
    if (!oldest || work.tick_count > oldest->tick_count) oldest = work;
  }
  return oldest;
}

}  // namespace fta
