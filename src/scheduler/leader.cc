#include "scheduler/leader.h"

#include <spdlog/spdlog.h>

#include "common/clock.h"

namespace fta::scheduler {
namespace {

constexpr double kTickIntervalS = 0.04;
constexpr double kRetryDelayS = 0.2;
constexpr double kDecisionLifetimeS = 2;  // After this, new decisions are better than a retry of the old ones.

}  // namespace

LeaderMetrics::LeaderMetrics(prometheus::Registry& registry)
    : is_leader(prometheus::BuildGauge()
                    .Name("fta_scheduler_is_leader")
                    .Help("1 while this scheduler leads")
                    .Register(registry)
                    .Add({})),
      tick_seconds(prometheus::BuildHistogram()
                       .Name("fta_scheduler_tick_seconds")
                       .Help("Duration of the steps of a tick: view, decide, apply and their total")
                       .Register(registry)),
      orders(prometheus::BuildCounter()
                 .Name("fta_scheduler_orders_total")
                 .Help("Orders by kind: a mount kind, stop, repack or reroute")
                 .Register(registry)) {}

Leader::Leader(catalog::Membership& membership, const Settings& settings, catalog::Term term, LeaderMetrics& metrics)
    : membership_(membership),
      term_(term),
      metrics_(metrics),
      state_(settings),
      maintenance_tasks_(membership, settings, term),
      tick_thread_(run_periodically(kTickIntervalS, [this](const std::stop_token& stop) {
        double started_at_s = get_monotonic_s();
        const Status status = run_tick();
        if (status) return record_step("total", started_at_s);
        spdlog::warn("term={}: the scheduling tick failed and is repeated: {}", term_, status.error().message);
        sleep_for(kRetryDelayS, stop);
      })) {}

std::vector<std::string> Leader::get_alarms() const {
  const std::lock_guard lock(alarms_mutex_);
  return alarms_;
}

Status Leader::run_tick() {
  double started_at_s = get_monotonic_s();
  catalog::SchedulerView view =
      FTA_TRY(membership_.get_catalog().call(catalog::GetSchedulerView{.term = term_, .last_tick = last_tick_}));
  last_tick_ = view.tick;
  record_step("view", started_at_s);

  state_.apply_view(std::move(view));
  state_.buffer = sum_buffer_reports(membership_.get_nodes()->nodes);
  catalog::ApplyDecisions decisions = policy_.decide_mounts(state_);
  decisions.term = term_;
  record_step("decide", started_at_s);
  {
    const std::lock_guard lock(alarms_mutex_);
    alarms_ = policy_.get_alarms();
  }

  const bool has_orders = !decisions.mounts.empty() || !decisions.stopped_mount_ids.empty() ||
                          !decisions.repack_tape_ids.empty() || !decisions.rerouted_tape_ids.empty();
  std::string request = has_orders ? "" : format_json(decisions);
  if (!has_orders && request == applied_request_) return start_reroutes();
  applied_request_.clear();
  FTA_TRY(membership_.get_catalog().call(decisions, kDecisionLifetimeS));
  applied_request_ = std::move(request);
  record_step("apply", started_at_s);
  record_orders(decisions);
  pending_reroute_ids_.insert(decisions.rerouted_tape_ids.begin(), decisions.rerouted_tape_ids.end());
  return start_reroutes();
}

// A reroute works on single jobs, so it runs beside the ticks. The policy orders a dropped one again.
Status Leader::start_reroutes() {
  if (reroutes_.valid()) {
    if (reroutes_.wait_for(Seconds(0)) != std::future_status::ready) return {};
    FTA_TRY(reroutes_.get());
  }
  if (pending_reroute_ids_.empty()) return {};
  reroutes_ = std::async(std::launch::async, [this, tape_ids = std::exchange(pending_reroute_ids_, {})]() -> Status {
    const double deadline_s = get_monotonic_s() + kDecisionLifetimeS;
    for (const TapeId tape_id : tape_ids) {
      if (get_monotonic_s() > deadline_s) break;
      FTA_TRY(membership_.get_catalog().call(catalog::RerouteRecalls{term_, tape_id}, kDecisionLifetimeS));
    }
    return {};
  });
  return {};
}

void Leader::record_step(const std::string& step, double& started_at_s) {
  static const prometheus::Histogram::BucketBoundaries kBuckets = {0.001, 0.002, 0.005, 0.01, 0.02, 0.03, 0.04,
                                                                   0.05,  0.075, 0.1,   0.2,  0.5,  2};
  const double now_s = get_monotonic_s();
  metrics_.tick_seconds.Add({{"step", step}}, kBuckets).Observe(now_s - std::exchange(started_at_s, now_s));
}

void Leader::record_orders(const catalog::ApplyDecisions& decisions) {
  for (const catalog::MountDecision& mount : decisions.mounts) {
    spdlog::debug("ordered a {} mount: drive_id={} tape_id={}", get_name(mount.kind), mount.drive_id, mount.tape_id);
    metrics_.orders.Add({{"kind", get_name(mount.kind)}}).Increment();
  }
  for (const TapeId tape_id : decisions.repack_tape_ids) spdlog::info("ordered the repack of tape_id={}", tape_id);
  metrics_.orders.Add({{"kind", "stop"}}).Increment(decisions.stopped_mount_ids.size());
  metrics_.orders.Add({{"kind", "repack"}}).Increment(decisions.repack_tape_ids.size());
  metrics_.orders.Add({{"kind", "reroute"}}).Increment(decisions.rerouted_tape_ids.size());
}

}  // namespace fta::scheduler
