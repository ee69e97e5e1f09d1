#include "scheduler/lease_monitor.h"

#include <gtest/gtest.h>

namespace fta::scheduler {
namespace {

class LeaseMonitorTest : public testing::Test {
 protected:
  void observe_heartbeats_for(double duration_s) {
    for (const double end_s = now_s + duration_s; now_s < end_s;) monitor.observe_heartbeats(list, now_s += 0.125);
  }

  LeaseMonitor monitor{3};
  catalog::NodeList list{{{.node_id = NodeId{1}, .incarnation = Incarnation{7}}}, catalog::Term{1}, Incarnation{7}};
  double now_s = 100;
};

TEST_F(LeaseMonitorTest, LapsesAFullTimeoutAfterTheLastHeartbeat) {
  observe_heartbeats_for(2.5);
  ++list.nodes[0].heartbeat_count;
  observe_heartbeats_for(3);
  EXPECT_FALSE(monitor.is_leader_lost(list));
  observe_heartbeats_for(0.125);
  EXPECT_TRUE(monitor.is_leader_lost(list));
}

TEST_F(LeaseMonitorTest, RestartsTheTimeoutAfterAGapBetweenObservations) {
  observe_heartbeats_for(2.5);
  now_s += 60;
  observe_heartbeats_for(3);
  EXPECT_FALSE(monitor.is_lease_expired(list.nodes[0]));
  observe_heartbeats_for(0.125);
  EXPECT_TRUE(monitor.is_lease_expired(list.nodes[0]));
}

TEST_F(LeaseMonitorTest, RestartsTheTimeoutAfterAFailedCall) {
  observe_heartbeats_for(2.5);
  monitor.reset();
  observe_heartbeats_for(2.5);
  EXPECT_FALSE(monitor.is_lease_expired(list.nodes[0]));
}

TEST_F(LeaseMonitorTest, LosesAReplacedOrMissingLeaderAtOnce) {
  list.nodes[0].incarnation = Incarnation{8};
  observe_heartbeats_for(0.125);
  EXPECT_TRUE(monitor.is_leader_lost(list));
  list.leader_incarnation = {};
  EXPECT_TRUE(monitor.is_leader_lost(list));
}

}  // namespace
}  // namespace fta::scheduler
