// The scheduler role: leader election, and the leader's work while this process leads.
#pragma once

#include <memory>
#include <mutex>
#include <thread>

#include "node/context.h"
#include "scheduler/leader.h"

namespace fta::scheduler {

// Runs until it is destroyed. It takes over the heartbeat report of the process.
class Scheduler {
 public:
  explicit Scheduler(const node::NodeContext& context);
  ~Scheduler();

 private:
  void watch_leader();
  void follow_leadership(const catalog::LeaderInfo& leader);

  catalog::Membership& membership_;
  const Settings settings_;
  std::shared_ptr<LeaderMetrics> metrics_;  // Shared with a route.
  catalog::Term min_term_;   // A node list with a lower term is older than this scheduler's last election.
  std::mutex leader_mutex_;  // Guards changes of leader_, and its use outside the watch thread.
  std::unique_ptr<Leader> leader_;
  std::jthread watch_thread_;
};

Result<std::unique_ptr<Scheduler>> start_scheduler(const node::NodeContext& context);

}  // namespace fta::scheduler
