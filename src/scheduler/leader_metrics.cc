#include "scheduler/leader_metrics.h"

#include <spdlog/spdlog.h>

namespace fta::scheduler {
namespace {

constexpr size_t kMaxRecentTickCount = 8192;  // At least five minutes.

}  // namespace

LeaderMetrics::LeaderMetrics(prometheus::Registry& registry)
    : is_leader_(prometheus::BuildGauge()
                     .Name("fta_scheduler_is_leader")
                     .Help("1 while this scheduler leads")
                     .Register(registry)
                     .Add({})),
      tick_seconds_(prometheus::BuildHistogram()
                        .Name("fta_scheduler_tick_seconds")
                        .Help("Duration of the steps of a tick: view, decide, apply and their total")
                        .Register(registry)),
      orders_(prometheus::BuildCounter()
                  .Name("fta_scheduler_orders_total")
                  .Help("Orders by kind: a mount kind, stop, repack or reroute")
                  .Register(registry)) {}

void LeaderMetrics::record_orders(const catalog::ApplyDecisions& decisions) {
  for (const catalog::MountDecision& mount : decisions.mounts) {
    spdlog::debug("ordered a {} mount: drive_id={} tape_id={}", get_name(mount.kind), mount.drive_id, mount.tape_id);
    orders_.Add({{"kind", get_name(mount.kind)}}).Increment();
  }
  for (const TapeId tape_id : decisions.repack_tape_ids) spdlog::info("ordered the repack of tape_id={}", tape_id);
  orders_.Add({{"kind", "stop"}}).Increment(decisions.stopped_mount_ids.size());
  orders_.Add({{"kind", "repack"}}).Increment(decisions.repack_tape_ids.size());
  orders_.Add({{"kind", "reroute"}}).Increment(decisions.rerouted_tape_ids.size());
}

void LeaderMetrics::record_tick(TickDurations tick) {
  static const prometheus::Histogram::BucketBoundaries kBuckets = {0.001, 0.002, 0.005, 0.01, 0.02, 0.03, 0.04,
                                                                   0.05,  0.075, 0.1,   0.2,  0.5,  2};
  const auto observe_step = [&](const char* step, double duration_s) {
    tick_seconds_.Add({{"step", step}}, kBuckets).Observe(duration_s);
  };
  observe_step("view", tick.view_s);
  observe_step("decide", tick.decide_s);
  if (tick.apply_s) observe_step("apply", *tick.apply_s);
  observe_step("total", tick.total_s);
  const std::lock_guard lock(mutex_);
  tick.sequence_number = recent_ticks_.empty() ? 1 : recent_ticks_.back().sequence_number + 1;
  recent_ticks_.push_back(tick);
  if (recent_ticks_.size() > kMaxRecentTickCount) recent_ticks_.pop_front();
}

std::vector<TickDurations> LeaderMetrics::get_recent_ticks() const {
  const std::lock_guard lock(mutex_);
  return {recent_ticks_.begin(), recent_ticks_.end()};
}

}  // namespace fta::scheduler
