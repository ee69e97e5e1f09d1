// The background work that runs in the leader's process.
#pragma once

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

 private:
  std::vector<std::jthread> threads_;
};

}  // namespace fta::maintenance
