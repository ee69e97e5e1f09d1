// Records which threads are inside work that must progress, so that a watchdog can notice one that does not.
#pragma once

#include <sys/types.h>

#include <cmath>
#include <functional>
#include <optional>

namespace fta {

inline constexpr double kWatchTickIntervalS = 1;
// A working disk flushes or frees a file at least this fast.
inline constexpr double kMinDiskBytesPerS = 10e6;

struct WatchedWork {
  const char* name = "";
  pid_t thread_id = 0;
  int tick_count = 0;  // Since its last progress, or since the timeout of its ExpectedWait.
};

enum class Waits {
  counted,  // The thread waits only for locks and for the catalog. An ExpectedWait has no effect.
  exempt,   // It also waits for clients, peers, tapes, intervals or other threads, each within an ExpectedWait.
};

// Watches the calling thread for as long as it exists. One within another watch has no effect.
class ProgressWatch {
 public:
  // `name` is a string literal. If an ExpectedWait times out, `abort` is called once, on the thread of advance_watches,
  // and that wait stays exempt. It must not block.
  explicit ProgressWatch(const char* name, Waits waits = Waits::counted, std::function<void()> abort = {});
  ~ProgressWatch();
  ProgressWatch(const ProgressWatch&) = delete;
  ProgressWatch& operator=(const ProgressWatch&) = delete;
};

// Exempts the calling thread from its watch, for as long as it exists but at most for `timeout_s`.
class ExpectedWait {
 public:
  explicit ExpectedWait(double timeout_s = INFINITY);
  ~ExpectedWait();
  ExpectedWait(const ExpectedWait&) = delete;
  ExpectedWait& operator=(const ExpectedWait&) = delete;

 private:
  const double outer_timeout_s_;
};

// Resets the tick count of the calling thread's watch.
void report_progress();

// Resets the tick counts of all watches, because any thread can be queued behind the one that met the outage.
void report_outage();

// True once the `abort` of the calling thread's watch has been called.
bool is_work_aborted();

// Calls the `abort` of every watch.
void abort_watched_work();

// Adds one tick to each watch, and returns the one with the most. Ticks replace a clock: none pass while the process is
// stopped, and they cannot jump.
std::optional<WatchedWork> advance_watches();

}  // namespace fta
