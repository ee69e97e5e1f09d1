#include "scheduler/lease_monitor.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace fta::scheduler {
namespace {

class LeaseMonitorTest : public testing::Test {
 protected:
  void observe_heartbeats_for(double duration_s) {
    for (const double end_s = now_s + duration_s; now_s < end_s;) monitor.observe_heartbeats(list, now_s += 0.125);
  }

  LeaseMonitor monitor{3, 0.5};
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
  monitor.record_failure();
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

// 100 nodes with a timeout of 15 s and a heartbeat every 3 s.
class LargeClusterLeaseTest : public testing::Test {
 protected:
  LargeClusterLeaseTest() {
    for (int id = 1; id <= 100; ++id) {
      list.nodes.push_back({.node_id = NodeId{id}, .incarnation = Incarnation{id}, .is_alive = true});
    }
    monitor.observe_heartbeats(list, now_s);
  }

  // Lets `duration_s` pass, in which all but the first `silent_count` nodes send heartbeats.
  void advance_time(int duration_s, int silent_count, bool is_observed = true) {
    for (int step = 0; step < duration_s; ++step) {
      ++now_s;
      for (int index = silent_count; index < std::ssize(list.nodes); ++index) {
        list.nodes[index].heartbeat_count += static_cast<int>((now_s + index) % 3 == 0);
      }
      if (is_observed) monitor.observe_heartbeats(list, now_s);
    }
  }

  int64_t count_expired_leases() const {
    return std::ranges::count_if(list.nodes, [&](const auto& node) { return monitor.is_lease_expired(node); });
  }

  LeaseMonitor monitor{15, 3};
  catalog::NodeList list;
  int now_s = 0;
};

TEST_F(LargeClusterLeaseTest, ExpiresDeadNodesAlthoughSomeAnswersAreSlow) {
  for (const int expected_count : {0, 0, 2}) {
    advance_time(5, 2, false);
    advance_time(6, 2);
    EXPECT_EQ(count_expired_leases(), expected_count) << "now_s=" << now_s;
  }
  EXPECT_TRUE(monitor.is_lease_expired(list.nodes[0]) && monitor.is_lease_expired(list.nodes[1]));
}

TEST_F(LargeClusterLeaseTest, ExpiresDeadNodesAlthoughSomeCallsFail) {
  for (const int expected_count : {0, 0, 2}) {
    monitor.record_failure();
    advance_time(11, 2);
    EXPECT_EQ(count_expired_leases(), expected_count) << "now_s=" << now_s;
  }
}

TEST_F(LargeClusterLeaseTest, PauseOfTheObserverExpiresNoLiveNode) {
  advance_time(600, 0, false);
  for (int step = 0; step < 30; ++step) {
    advance_time(1, 0);
    EXPECT_EQ(count_expired_leases(), 0);
  }
}

TEST_F(LargeClusterLeaseTest, NodeThatReconnectsLateKeepsItsLeaseThroughTwoOutages) {
  for (int outage = 0; outage < 2; ++outage) {
    advance_time(600, 100, false);
    advance_time(14, 1);
    EXPECT_EQ(count_expired_leases(), 0);
  }
}

TEST_F(LargeClusterLeaseTest, SlowCatalogThatCommitsOnlyTheObserversHeartbeatsExpiresNoNode) {
  for (int answer = 0; answer < 100; ++answer) {
    advance_time(5, 99, false);
    advance_time(1, 99);
    EXPECT_EQ(count_expired_leases(), 0);
  }
}

}  // namespace
}  // namespace fta::scheduler
