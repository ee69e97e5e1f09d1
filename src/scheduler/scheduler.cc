#include "scheduler/scheduler.h"

#include <spdlog/spdlog.h>

#include "common/clock.h"
#include "common/progress.h"

namespace fta::scheduler {

Scheduler::Scheduler(const node::NodeContext& context)
    : membership_(context.membership),
      settings_(context.config.settings),
      metrics_(std::make_shared<LeaderMetrics>(context.metrics)),
      monitor_(settings_.lease_timeout_s, settings_.heartbeat_interval_s) {
  membership_.set_reporter([this](catalog::NodeReport& report) {
    const std::lock_guard lock(leader_mutex_);
    if (leader_) leader_->fill_report(report);
  });
  context.add_json_route<catalog::Empty>(kTicksPath, auth::Permission::internal,
                                         [metrics = metrics_](const catalog::Empty&) {
                                           return Result<std::vector<TickDurations>>(metrics->get_recent_ticks());
                                         });
  watch_thread_ = run_periodically(settings_.lease_timeout_s / 20, [this](const std::stop_token&) { watch_nodes(); });
}

Scheduler::~Scheduler() { membership_.set_reporter(nullptr); }

void Scheduler::watch_nodes() {
  const ProgressWatch watch("the check of the leases");
  const Result<catalog::NodeList> list =
      membership_.get_catalog().call(catalog::ListNodes{}, settings_.lease_timeout_s);
  if (!list) {
    monitor_.record_failure();
    spdlog::warn("leases are suspended, because the nodes cannot be listed: {}", list.error().message);
    return;
  }
  monitor_.observe_heartbeats(*list, get_monotonic_s());
  follow_leadership(*list);
  if (leader_) {
    expire_nodes(*list);
  } else if (monitor_.is_leader_lost(*list)) {
    // If the outcome of this call is unknown, the next list shows who won.
    const auto leadership = membership_.get_catalog().call(
        catalog::AcquireLeadership{.incarnation = membership_.get_incarnation(), .observed_term = list->term},
        settings_.lease_timeout_s);
    if (leadership)
      return follow_leadership({.term = leadership->term, .leader_incarnation = membership_.get_incarnation()});
    spdlog::info("did not acquire the term after {}: {}", list->term, leadership.error().message);
  }
}

void Scheduler::follow_leadership(const catalog::NodeList& list) {
  const catalog::Term term = list.leader_incarnation == membership_.get_incarnation() ? list.term : catalog::Term{};
  if (term == (leader_ ? leader_->get_term() : catalog::Term{})) return;
  spdlog::info("term={}: this scheduler is {}", list.term, term ? "the leader" : "a standby");
  metrics_->set_leader(static_cast<bool>(term));
  std::unique_ptr<Leader> other_leader =
      term ? std::make_unique<Leader>(membership_, settings_, term, *metrics_) : nullptr;
  const std::lock_guard lock(leader_mutex_);
  leader_.swap(other_leader);  // The old leader is joined after the lock is released.
}

void Scheduler::expire_nodes(const catalog::NodeList& list) {
  for (const catalog::NodeInfo& node : list.nodes) {
    if (!node.is_alive || node.node_id == membership_.get_node_id() || !monitor_.is_lease_expired(node)) continue;
    spdlog::warn("expiring node {}: no heartbeat for lease_timeout_s={}", node.name, settings_.lease_timeout_s);
    const auto result = membership_.get_catalog().call(
        catalog::ExpireNode{.term = list.term, .node_id = node.node_id, .heartbeat_count = node.heartbeat_count},
        settings_.lease_timeout_s);
    if (!result) {
      spdlog::warn("cannot expire node {}; its lease is checked again: {}", node.name, result.error().message);
      return;
    }
  }
}

Result<std::unique_ptr<Scheduler>> start_scheduler(const node::NodeContext& context) {
  return std::make_unique<Scheduler>(context);
}

}  // namespace fta::scheduler
