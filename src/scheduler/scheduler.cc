#include "scheduler/scheduler.h"

#include <spdlog/spdlog.h>

#include "common/clock.h"
#include "common/progress.h"

namespace fta::scheduler {
namespace {

constexpr double kWatchIntervalS = 0.05;  // It reads only this process's node list.

}  // namespace

Scheduler::Scheduler(const node::NodeContext& context)
    : membership_(context.membership),
      settings_(context.config.settings),
      metrics_(std::make_shared<LeaderMetrics>(context.metrics)) {
  membership_.set_reporter([this](catalog::NodeReport& report) {
    const std::lock_guard lock(leader_mutex_);
    if (leader_) leader_->fill_report(report);
  });
  context.add_json_route<catalog::Empty>(kTicksPath, auth::Permission::internal,
                                         [metrics = metrics_](const catalog::Empty&) {
                                           return Result<std::vector<TickDurations>>(metrics->get_recent_ticks());
                                         });
  watch_thread_ = run_periodically(kWatchIntervalS, [this](const std::stop_token&) { watch_leader(); });
}

Scheduler::~Scheduler() { membership_.set_reporter(nullptr); }

void Scheduler::watch_leader() {
  const ProgressWatch watch("the election of the leader");
  const catalog::LeaderInfo leader = membership_.get_nodes()->leader;
  if (leader.term < min_term_) return;
  follow_leadership(leader);
  if (leader_ || !leader.is_lost) return;
  // If the outcome of this call is unknown, the next list shows who won.
  const auto leadership = membership_.get_catalog().call(
      catalog::AcquireLeadership{.incarnation = membership_.get_incarnation(), .observed_term = leader.term},
      settings_.lease_timeout_s);
  if (!leadership)
    return spdlog::info("did not acquire the term after {}: {}", leader.term, leadership.error().message);
  min_term_ = leadership->term;
  follow_leadership({.term = leadership->term, .incarnation = membership_.get_incarnation()});
}

void Scheduler::follow_leadership(const catalog::LeaderInfo& leader) {
  const catalog::Term term = leader.incarnation == membership_.get_incarnation() ? leader.term : catalog::Term{};
  if (term == (leader_ ? leader_->get_term() : catalog::Term{})) return;
  spdlog::info("term={}: this scheduler is {}", leader.term, term ? "the leader" : "a standby");
  metrics_->set_leader(static_cast<bool>(term));
  std::unique_ptr<Leader> other_leader =
      term ? std::make_unique<Leader>(membership_, settings_, term, *metrics_) : nullptr;
  const std::lock_guard lock(leader_mutex_);
  leader_.swap(other_leader);  // The old leader is joined after the lock is released.
}

Result<std::unique_ptr<Scheduler>> start_scheduler(const node::NodeContext& context) {
  return std::make_unique<Scheduler>(context);
}

}  // namespace fta::scheduler
