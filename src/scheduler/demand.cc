#include "scheduler/demand.h"

#include <algorithm>

namespace fta::scheduler {

void FairShare::add_demands(const Claimant& claimant, std::vector<Demand> demands, double now_s,
                            std::vector<Demand>& output) {
  if (demands.empty()) return;
  std::ranges::stable_sort(demands, std::greater{},
                           [](const Demand& demand) { return std::pair(demand.is_running, demand.priority); });
  const auto previous = previous_served_at_s_.find(claimant.name);
  const bool is_waiting = !demands.front().is_running && previous != previous_served_at_s_.end();
  const double served_at_s = served_at_s_[claimant.name] = is_waiting ? std::min(previous->second, now_s) : now_s;
  double starvation = (now_s - served_at_s) / claimant.target_wait_s;
  int drive_count = 0;
  for (Demand& demand : demands) {
    // The floor keeps a large backlog from counting as background work; it is above every background priority.
    const double cap = kBackgroundPriority + claimant.drive_share / ++drive_count + std::exchange(starvation, 0);
    demand.priority = std::min(demand.priority, cap);
    output.push_back(demand);
  }
}

void FairShare::finish_tick() { previous_served_at_s_ = std::exchange(served_at_s_, {}); }

}  // namespace fta::scheduler
