// One term of leadership: the scheduling loop and the maintenance tasks.
#pragma once

#include <future>
#include <mutex>
#include <set>
#include <thread>

#include "catalog/membership.h"
#include "maintenance/tasks.h"
#include "scheduler/leader_metrics.h"
#include "scheduler/policy.h"

namespace fta::scheduler {

// Runs until it is destroyed. Once `term` is superseded, the catalog fences all that it does.
class Leader {
 public:
  Leader(catalog::Membership& membership, const Settings& settings, catalog::Term term, LeaderMetrics& metrics);

  catalog::Term get_term() const { return term_; }
  void fill_report(catalog::NodeReport& report) const;  // Thread-safe.

 private:
  void run_tick_and_wait(const std::stop_token& stop);
  Status run_tick();
  Result<bool> apply_decisions(const catalog::ApplyDecisions& decisions);
  Status start_reroutes();

  catalog::Membership& membership_;
  const catalog::Term term_;
  LeaderMetrics& metrics_;
  ClusterState state_;
  Policy policy_;
  catalog::WakeUps::Listener tick_listener_{membership_.get_wake_ups(), catalog::WakeUp::tick};
  int64_t last_tick_ = 0;
  std::vector<DriveInfo> drives_;  // As the catalog has them at last_tick_.
  std::string applied_request_;    // The last ApplyDecisions, if repeating it would change nothing.
  double applied_at_s_ = 0;
  std::set<TapeId> pending_reroute_ids_;
  std::future<Status> reroutes_;
  mutable std::mutex report_mutex_;
  std::vector<std::string> alarms_;
  double repack_reserve_fraction_ = 0;
  int64_t repack_headroom_bytes_ = 0;
  maintenance::MaintenanceTasks maintenance_tasks_;
  std::jthread tick_thread_;
};

}  // namespace fta::scheduler
