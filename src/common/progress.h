// Records which threads are inside work that must end soon, so that a watchdog can notice one that does not.
#pragma once

#include <sys/types.h>

#include <optional>

namespace fta {

struct WatchedWork {
  const char* name = "";
  pid_t thread_id = 0;
  int tick_count = 0;  // Since its last progress.
};

// Watches the calling thread for as long as it exists. That thread may wait for locks and for the catalog, but not for
// a client, a peer, a tape or an interval.
class ProgressWatch {
 public:
  // `name` is a string literal.
  explicit ProgressWatch(const char* name);
  ~ProgressWatch();
  ProgressWatch(const ProgressWatch&) = delete;
  ProgressWatch& operator=(const ProgressWatch&) = delete;
};

// Resets the tick counts of the calling thread's watches.
void report_progress();

// Resets the tick counts of all watches, because any thread can be queued behind the one that met the outage.
void report_outage();

// Adds one tick to each watch, and returns the one with the most. Ticks replace a clock: none pass while the process is
// stopped, and they cannot jump.
std::optional<WatchedWork> advance_watches();

}  // namespace fta
