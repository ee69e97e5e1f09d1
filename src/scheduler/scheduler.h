// The scheduler role: leader election, expiry of leases, and the leader's work while this process leads.
#pragma once

#include <memory>
#include <mutex>
#include <thread>

#include "node/context.h"
#include "scheduler/leader.h"
#include "scheduler/lease_monitor.h"

namespace fta::scheduler {

// Runs until it is destroyed. It takes over the heartbeat report of the process.
class Scheduler {
 public:
  explicit Scheduler(const node::NodeContext& context);
  ~Scheduler();

 private:
  void watch_nodes();
  void follow_leadership(const catalog::NodeList& list);
  void expire_nodes(const catalog::NodeList& list);

  catalog::Membership& membership_;
  const Settings settings_;
  std::shared_ptr<LeaderMetrics> metrics_;  // Shared with a route.
  LeaseMonitor monitor_;
  std::mutex leader_mutex_;  // Guards changes of leader_, and its use outside the watch thread.
  std::unique_ptr<Leader> leader_;
  std::jthread watch_thread_;
};

Result<std::unique_ptr<Scheduler>> start_scheduler(const node::NodeContext& context);

}  // namespace fta::scheduler
