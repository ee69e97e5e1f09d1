// Finds the pools that cannot take rewrites, so that those hold no buffer space that other pools need.
#pragma once

#include "scheduler/cluster_state.h"

namespace fta::scheduler {

class StalledPoolDetector {
 public:
  // Returns ApplyDecisions::stalled_pool_ids. A pool must be unwritable for longer than the restart of a tape server
  // takes, unless the catalog already has it as stalled.
  std::vector<PoolId> list_stalled_pools(const ClusterState& state);

 private:
  std::map<PoolId, double> unwritable_since_s_;
};

}  // namespace fta::scheduler
