// What a scheduler reports about its terms of leadership.
#pragma once

#include <prometheus/counter.h>
#include <prometheus/gauge.h>
#include <prometheus/histogram.h>
#include <prometheus/registry.h>

#include <deque>
#include <mutex>

#include "catalog/scheduler_operations.h"
#include "common/tick_report.h"

namespace fta::scheduler {

// Thread-safe.
class LeaderMetrics {
 public:
  explicit LeaderMetrics(prometheus::Registry& registry);

  void set_leader(bool is_leader) { is_leader_.Set(is_leader ? 1 : 0); }
  void record_orders(const catalog::ApplyDecisions& decisions);
  void record_tick(TickDurations tick);
  std::vector<TickDurations> get_recent_ticks() const;

 private:
  prometheus::Gauge& is_leader_;
  prometheus::Family<prometheus::Histogram>& tick_seconds_;
  prometheus::Family<prometheus::Counter>& orders_;
  mutable std::mutex mutex_;
  std::deque<TickDurations> recent_ticks_;
};

}  // namespace fta::scheduler
