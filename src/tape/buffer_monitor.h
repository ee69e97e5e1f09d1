// Follows which buffer nodes a tape server can reach.
#pragma once

#include <atomic>

#include "buffer/replica_router.h"
#include "common/clock.h"
#include "tape/buffer_link.h"

namespace fta::tape {

// Thread-safe.
class BufferMonitor {
 public:
  explicit BufferMonitor(buffer::ReplicaRouter& router)
      : router_(router), link_(router.get_context().config.settings) {}

  // False if `replicas` is empty.
  bool are_unreachable(const std::vector<catalog::ReplicaLocation>& replicas) const;

  // For a file that no reachable node could deliver or take.
  void record_blocked_work() { has_blocked_work_ = true; }

  // Runs one blocking step of a transfer. A path can pass probes but no data, which only the step's timeout shows.
  template <class Step>
  auto run_transfer_step(const Step& step) {
    const double started_at_s = get_monotonic_s();
    auto result = step();
    if (!result) record_failed_step(get_monotonic_s() - started_at_s);
    return result;
  }

  // True for a short time after such a timeout. The drives must then be out of service, so that their work moves.
  bool is_stalled() const { return get_monotonic_s() < stalled_at_s_ + link_.get_suspension_s(); }

  // Call it periodically. Returns true while the drives must be out of service.
  bool update_suspension();

  std::optional<std::string> get_alarm() const;

 private:
  void record_failed_step(double duration_s);

  buffer::ReplicaRouter& router_;
  const double io_timeout_s_ = router_.get_context().config.settings.idle_timeout_s;
  std::atomic<double> stalled_at_s_ = -INFINITY;
  std::atomic<bool> has_blocked_work_ = false;
  mutable std::mutex mutex_;
  BufferLink link_;
  std::optional<std::string> alarm_;
  double probed_at_s_ = 0;
};

}  // namespace fta::tape
