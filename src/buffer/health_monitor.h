// Runs a buffer node's SlownessDetector: feeds it the node's totals and the probes of other nodes.
#pragma once

#include "buffer/local_replicas.h"
#include "buffer/prober.h"
#include "node/context.h"

namespace fta::buffer {

// Thread-safe. Runs until it is destroyed, and must outlive the HTTP server.
class HealthMonitor {
 public:
  // Registers the routes for probes and transfer tests.
  HealthMonitor(node::NodeContext& context, LocalReplicas& local, const Prober& prober);

  // Sets BufferReport::slowness, and adds the alarm of a slow node.
  void fill_report(catalog::NodeReport& report) const;

 private:
  void update_verdict(const std::stop_token& stop);

  LocalReplicas& local_;
  const Prober& prober_;
  mutable std::mutex mutex_;
  SlownessDetector detector_;
  double stalled_s_ = 0;  // Of thread_.
  std::jthread thread_;
};

}  // namespace fta::buffer
