// Merges and paces wake-ups, so that the polls which they cause stay large when commits are frequent.
#pragma once

#include <cmath>
#include <map>
#include <set>
#include <unordered_map>
#include <vector>

#include "catalog/wake_ups.h"

namespace fta::catalog_server {

struct AddressedWakeUp {
  catalog::WakeUp wake_up = catalog::WakeUp::nodes;
  NodeId node_id;  // Zero: every node.
  bool operator==(const AddressedWakeUp&) const = default;
};

// A wake-up after a quiet period is due at once. Not thread-safe. `now_s` is monotonic.
class WakeUpQueue {
 public:
  // Each archived or deleted file leaves notices on random nodes. Without this limit on the wake-ups of all nodes
  // together, a large cluster would make one poll for each notice.
  static constexpr double kMaxNoticeWakeUpsPerS = 200;

  // `wake_up` becomes due `min_interval_s` after the last equal one was taken. Returns false if it is queued already.
  bool add_wake_up(const AddressedWakeUp& wake_up, double min_interval_s, double now_s);

  std::vector<AddressedWakeUp> take_due_wake_ups(double now_s);

  // Returns infinity if the queue is empty.
  double get_next_due_s() const;

 private:
  struct Recipient {
    bool is_queued = false;
    double taken_at_s = -INFINITY;
  };
  struct Queue {
    double get_next_due_s() const {
      return due_times.empty() ? INFINITY : std::max(due_times.begin()->first, resume_at_s);
    }

    std::set<std::pair<double, NodeId>> due_times;
    std::unordered_map<NodeId, Recipient> recipients;
    double resume_at_s = -INFINITY;
  };

  std::map<catalog::WakeUp, Queue> queues_;
};

}  // namespace fta::catalog_server
