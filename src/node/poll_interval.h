// Bounds the load that idle polling puts on the catalog. Measurements are in journal/scale-out.md.
#pragma once

#include <algorithm>

#include "common/config.h"

namespace fta::node {

// Returns `min_interval_s`, or a longer interval if the nodes of `role` together would exceed kMaxPollsPerS.
inline double get_poll_interval_s(const ClusterConfig& config, Role role, double min_interval_s) {
  constexpr double kMaxPollsPerS = 200;
  const auto node_count = std::ranges::count(config.nodes, role, &NodeConfig::role);
  return std::max(min_interval_s, static_cast<double>(node_count) / kMaxPollsPerS);
}

}  // namespace fta::node
