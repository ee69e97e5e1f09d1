#include "catalog_server/wake_up_queue.h"

#include <algorithm>
#include <utility>

namespace fta::catalog_server {

bool WakeUpQueue::add_wake_up(const AddressedWakeUp& wake_up, double min_interval_s, double now_s) {
  Queue& queue = queues_[wake_up.wake_up];
  Recipient& recipient = queue.recipients[wake_up.node_id];
  if (std::exchange(recipient.is_queued, true)) return false;
  queue.due_times.emplace(std::max(now_s, recipient.taken_at_s + min_interval_s), wake_up.node_id);
  return true;
}

std::vector<AddressedWakeUp> WakeUpQueue::take_due_wake_ups(double now_s) {
  std::vector<AddressedWakeUp> wake_ups;
  for (auto& [wake_up, queue] : queues_) {
    while (queue.get_next_due_s() <= now_s) {
      const NodeId node_id = queue.due_times.extract(queue.due_times.begin()).value().second;
      queue.recipients[node_id] = {.taken_at_s = now_s};
      wake_ups.push_back({wake_up, node_id});
      if (wake_up == catalog::WakeUp::notices) queue.resume_at_s = now_s + 1 / kMaxNoticeWakeUpsPerS;
    }
  }
  return wake_ups;
}

double WakeUpQueue::get_next_due_s() const {
  double due_s = INFINITY;
  for (const auto& [wake_up, queue] : queues_) due_s = std::min(due_s, queue.get_next_due_s());
  return due_s;
}

}  // namespace fta::catalog_server
