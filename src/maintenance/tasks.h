// The background work that runs in the leader's process.
#pragma once

#include <map>
#include <mutex>
#include <thread>
#include <vector>

#include "catalog/membership.h"

namespace fta::maintenance {

// Runs the tasks until it is destroyed, which waits for the steps in progress. Every step is fenced by `term` and
// keeps its cursor in the catalog, so the next leader continues where this one stopped.
class MaintenanceTasks {
 public:
  MaintenanceTasks(catalog::Membership& membership, const Settings& settings, catalog::Term term);
  ~MaintenanceTasks();

  // Thread-safe. Returns one alarm for each task that keeps failing.
  std::vector<std::string> get_alarms() const;

 private:
  using Step = std::function<Result<catalog::ItemCount>(const std::stop_token&)>;

  // Repeats `step` while it finds work. It then pauses for `interval_s`, and further until `wake_up`, if there is one,
  // or until the slow poll.
  void start_task(const char* name, double interval_s, std::optional<catalog::WakeUp> wake_up, Step step);

  catalog::WakeUps& wake_ups_;
  mutable std::mutex alarms_mutex_;
  std::map<size_t, std::string> alarms_;  // By the task's index in threads_.
  std::vector<std::jthread> threads_;
};

}  // namespace fta::maintenance
