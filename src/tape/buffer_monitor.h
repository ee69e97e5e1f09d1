// Follows which buffer nodes a tape server can reach.
#pragma once

#include <atomic>

#include "buffer/replica_router.h"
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

  // Call it periodically. Returns true while the drives must be out of service.
  bool update_suspension();

  std::optional<std::string> get_alarm() const;

 private:
  buffer::ReplicaRouter& router_;
  std::atomic<bool> has_blocked_work_ = false;
  mutable std::mutex mutex_;
  BufferLink link_;
  std::optional<std::string> alarm_;
  double probed_at_s_ = 0;
};

}  // namespace fta::tape
