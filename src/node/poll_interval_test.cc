#include "node/poll_interval.h"

#include <gtest/gtest.h>

namespace fta::node {
namespace {

TEST(PollIntervalTest, GrowsOnlyWithManyNodesOfTheRole) {
  ClusterConfig config;
  config.nodes.resize(4, {.role = Role::buffer});
  config.nodes.resize(204, {.role = Role::tape});
  EXPECT_DOUBLE_EQ(get_poll_interval_s(config, Role::buffer, 0.1), 0.1);
  EXPECT_DOUBLE_EQ(get_poll_interval_s(config, Role::tape, 0.05), 1);
}

}  // namespace
}  // namespace fta::node
