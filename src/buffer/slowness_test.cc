#include "buffer/slowness.h"

#include <gtest/gtest.h>

#include <array>

namespace fta::buffer {
namespace {

// A node with two observers, which are also its references. The members describe the present conditions.
class SlownessTest : public testing::Test {
 protected:
  // Returns the verdict after `duration_s`.
  Slowness simulate_interval(double duration_s) {
    constexpr double kStepS = 0.5;
    for (int step = 0; step < duration_s / kStepS; ++step) {
      now_s += kStepS;
      totals.traffic_bytes += static_cast<int64_t>(rates.traffic_bytes_per_s * kStepS);
      totals.interface_bytes[1] += static_cast<int64_t>(network_bytes_per_s * kStepS);
      totals.disk_wait_s += disk_wait_fraction * kStepS;
      totals.cpu_s += cpu_cores * kStepS;
      totals.stalled_s += stalled_fraction * kStepS;
      totals.sync_s += sync_s;
      ++totals.sync_count;
      detector.update_verdict(totals, std::array{reference, reference}, now_s);
      was_slow |= detector.get_verdict().cause != Slowness::none;
      for (const int index : {0, 1}) send_probe({NodeId{index + 1}, responses_s[index], wait_fraction * kStepS / 2});
    }
    return detector.get_verdict().cause;
  }

  void send_probe(const ProbeRequest& probe) {
    const TransferTest test = detector.answer_probe(probe, now_s).requested_test;
    if (test == TransferTest::none) return;
    ProbeRequest result{.sender_id = probe.sender_id, .test_bytes_per_s = rates.test_bytes_per_s};
    if (test == TransferTest::with_control) {
      result.control = control;
      ++control_count;
    }
    detector.answer_probe(result, now_s);
  }

  std::array<double, 2> responses_s = {0.001, 0.001};
  double sync_s = 0.002;
  double network_bytes_per_s = 0;
  double cpu_cores = 0.05;
  double stalled_fraction = 0;
  double wait_fraction = 0;
  double disk_wait_fraction = 0;
  TransferRates rates{120e6, 0};
  TransferRates control{120e6, 0};
  NodeMeasures reference{.response_s = 0.001, .sync_s = 0.002, .cpu_cores = 0.05};

  SlownessDetector detector{200e6};
  NodeTotals totals{.interface_bytes = {0, 0}};
  double now_s = 0;
  bool was_slow = false;
  int control_count = 0;
};

TEST_F(SlownessTest, FindsAStalledProcessAndItsRecovery) {
  responses_s = {0.5, 0.6};
  stalled_fraction = 0.5;
  EXPECT_EQ(simulate_interval(5), Slowness::process);
  responses_s = {0.001, 0.001};
  EXPECT_EQ(simulate_interval(3), Slowness::process);
  EXPECT_EQ(simulate_interval(4), Slowness::none);
}

TEST_F(SlownessTest, IgnoresOneSlowObserver) {
  responses_s = {0.9, 0.001};
  wait_fraction = 1;
  rates.traffic_bytes_per_s = 5e6;
  simulate_interval(60);
  EXPECT_FALSE(was_slow);
  EXPECT_EQ(control_count, 3);
}

TEST_F(SlownessTest, IgnoresAnOverloadOfAllNodes) {
  simulate_interval(10);
  responses_s = {0.9, 0.7};
  sync_s = 2;
  stalled_fraction = 0.5;
  wait_fraction = disk_wait_fraction = 5;
  reference = {.response_s = 0.3, .sync_s = 0.8, .cpu_cores = 0.05};
  rates = {11e6, 2e6};
  control = {15e6, 50e6};
  simulate_interval(600);
  EXPECT_FALSE(was_slow);
}

TEST_F(SlownessTest, IgnoresUnevenDelaysWhileAllProcessesStall) {
  responses_s = {0.7, 0.6};
  stalled_fraction = reference.stalled_fraction = 0.4;
  wait_fraction = 1;
  rates = {11e6, 2e6};
  simulate_interval(60);
  EXPECT_FALSE(was_slow);
}

TEST_F(SlownessTest, IgnoresANodeThatIsBusierThanTheOthers) {
  responses_s = {0.2, 0.2};
  sync_s = 0.3;
  cpu_cores = 1;
  wait_fraction = 20;
  rates = {11e6, 150e6};
  simulate_interval(60);
  EXPECT_FALSE(was_slow);
  EXPECT_EQ(control_count, 1);
}

TEST_F(SlownessTest, TrafficOfOtherProcessesExplainsASlowLinkButNotASlowDisk) {
  responses_s = {0.3, 0.3};
  network_bytes_per_s = 150e6;
  wait_fraction = 1;
  rates = {11e6, 2e6};
  simulate_interval(60);
  EXPECT_FALSE(was_slow);
  disk_wait_fraction = 1;
  EXPECT_EQ(simulate_interval(4), Slowness::disk);
}

TEST_F(SlownessTest, IgnoresLateAnswersThatAreReportedAfterTheTrafficHasEnded) {
  responses_s = {0.3, 0.3};
  network_bytes_per_s = 150e6;
  simulate_interval(10);
  network_bytes_per_s = 0;
  simulate_interval(10);
  EXPECT_FALSE(was_slow);
  EXPECT_EQ(simulate_interval(10), Slowness::network);
}

TEST_F(SlownessTest, FindsSlowSyncsButIgnoresASingleOne) {
  simulate_interval(5);
  sync_s = 1;
  simulate_interval(0.5);
  sync_s = 0.002;
  simulate_interval(10);
  EXPECT_FALSE(was_slow);
  sync_s = 0.4;
  EXPECT_EQ(simulate_interval(6), Slowness::disk);
  EXPECT_TRUE(detector.needs_test_sync());
}

TEST_F(SlownessTest, KeepsTheVerdictOnASlowLinkWithoutTrafficUntilATestPasses) {
  wait_fraction = 1;
  rates.traffic_bytes_per_s = 55e6;
  EXPECT_EQ(simulate_interval(5), Slowness::none);
  rates = {11e6, 12e6};
  EXPECT_EQ(simulate_interval(3), Slowness::network);
  wait_fraction = rates.traffic_bytes_per_s = 0;
  control_count = 0;
  EXPECT_EQ(simulate_interval(50), Slowness::network);
  EXPECT_EQ(control_count, 0);
  rates.test_bytes_per_s = 100e6;
  EXPECT_EQ(simulate_interval(6), Slowness::none);
}

TEST_F(SlownessTest, FindsASlowDiskThatOnlyTheLocalGatewayUses) {
  disk_wait_fraction = 1;
  rates = {11e6, 20e6};
  EXPECT_EQ(simulate_interval(4), Slowness::disk);
}

}  // namespace
}  // namespace fta::buffer
