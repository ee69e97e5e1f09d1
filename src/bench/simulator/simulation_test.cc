#include "bench/simulator/simulation.h"

#include <gmock/gmock.h>

#include <sstream>

namespace fta::simulator {
namespace {

// A file of 1,000,000 bytes takes 1 s, and a locate 0.1 s per file.
constexpr const char* kHeader =
    R"({"version":1,"cluster":{"drives":4,"tapes":40,"tape_capacity_bytes":100000000,"drive_rate_bytes_per_s":1000000,)"
    R"("mount_s":3,"unmount_s":5,"full_locate_s":10,"flush_s":0.3,"reclaim_deadline_s":400}})"
    "\n";

Result<bench::Report> simulate_lines(const std::string& lines, const SimulationOptions& options = {}) {
  std::istringstream input(kHeader + lines);
  return simulate_trace(FTA_TRY(bench::parse_trace(input)), options);
}

std::string format_preloads(int tape_count, int files_per_tape) {
  std::string lines;
  for (int index = 0; index < tape_count * files_per_tape; ++index) {
    lines += fmt::format(R"({{"op":"preload","path":"/old/{}","size":1000000,"tape":{}}})"
                         "\n",
                         index, index / files_per_tape);
  }
  return lines;
}

TEST(SimulationTest, ChargesARecallItsMountLocateAndTransfer) {
  const auto report =
      simulate_lines(format_preloads(1, 21) + R"({"t":1,"op":"recall","user":"analyst","paths":["/old/20"]})");
  ASSERT_TRUE(report) << report.error().message;
  EXPECT_NEAR(report->interactive_wait_p99_s, 3 + 2 + 1, 0.15);
  EXPECT_EQ(report->mount_count, 1);
}

TEST(SimulationTest, EveryPolicyFinishesAMixedLoadAndReclaimsInTime) {
  std::string lines = format_preloads(4, 30);
  for (int index = 0; index < 100; ++index) {
    lines += fmt::format(R"({{"t":{0},"op":"put","user":"u","path":"/new/{0}","size":500000}})"
                         "\n"
                         R"({{"t":{0},"op":"{1}","user":"u","paths":["/old/{2}"]}})"
                         "\n",
                         index, index % 5 == 0 ? "delete" : "recall", index * 7 % 120);
  }
  lines += R"({"t":40,"op":"kill","role":"tape","restart_after_s":15})";
  for (const std::string policy : {"adaptive", "fifo", "cta"}) {
    SCOPED_TRACE(policy);
    const auto report = simulate_lines(lines, {.settings = {"scheduling_policy=" + policy}});
    ASSERT_TRUE(report) << report.error().message;
    EXPECT_EQ(report->unfinished_count, 0);
    EXPECT_EQ(report->archived_bytes, 50'000'000);
    EXPECT_THAT(report->reclaim_delay_max_s, testing::Optional(testing::AllOf(testing::Gt(0), testing::Le(400))));
  }
}

TEST(SimulationTest, KeepsTheReclaimDeadlineWhileUsersNeedEveryDrive) {
  // The repacks need over half of the drive time until their deadline, and ingest alone needs all of it.
  std::string lines = format_preloads(60, 30);
  for (int tape_index = 0; tape_index < 40; ++tape_index) {
    lines += fmt::format(R"({{"t":0,"op":"delete","user":"u","paths":["/old/{}"]}})", 30 * tape_index) + "\n";
  }
  for (int index = 0; index < 6000; ++index) {
    const int time_s = index / 10;
    lines += fmt::format(R"({{"t":{},"op":"put","user":"u","path":"/new/{}","size":1000000}})", time_s, index) + "\n";
    if (index % 20 != 0) continue;
    lines += fmt::format(R"({{"t":{},"op":"recall","user":"analyst","paths":["/old/{}"]}})", time_s,
                         1200 + time_s * 37 % 600) +
             "\n";
  }
  const auto report = simulate_lines(
      lines, {.settings = {"drives=20", "tapes=2000", "buffer_capacity_bytes=400000000"}, .tick_cycles = 0.02});
  ASSERT_TRUE(report) << report.error().message;
  EXPECT_THAT(report->reclaim_delay_max_s, testing::Optional(testing::Le(400)));
  EXPECT_GT(report->refused_put_count, 0);
  EXPECT_EQ(report->unfinished_count, 0);
}

TEST(SimulationTest, AwaitsALongReclaimDeadlineOnlyOnRequest) {
  const std::string lines = format_preloads(1, 30) + R"({"t":1,"op":"delete","user":"u","paths":["/old/0"]})";
  SimulationOptions options{.settings = {"reclaim_deadline_s=100000"}};
  options.tick_cycles = 0.5;
  EXPECT_EQ(simulate_lines(lines, options).value().reclaim_delay_max_s, std::nullopt);
  options.should_await_reclaim = true;
  EXPECT_THAT(simulate_lines(lines, options).value().reclaim_delay_max_s,
              testing::Optional(testing::AllOf(testing::Gt(3600), testing::Le(100'000))));
}

TEST(SimulationTest, DoesNotReportTheDeleteLatencyGateAsMet) {
  const auto report = simulate_lines(format_preloads(1, 1) + R"({"t":1,"op":"delete","user":"u","paths":["/old/0"]})");
  ASSERT_TRUE(report) << report.error().message;
  EXPECT_EQ(report->delete_latency_max_s, std::nullopt);
  EXPECT_THAT(bench::format_summary(*report), testing::HasSubstr("delete latency is not checked"));
}

TEST(SimulationTest, DelaysRecallsBeforeRefusingPutsWhileDrivesAreDown) {
  // The 8 remaining drives can drain the ingest only if they serve few of the recalls.
  std::string lines = format_preloads(100, 3) + R"({"t":0,"op":"set_drives_up","count":8})"
                                                "\n";
  for (int index = 0; index < 3000; ++index) {
    lines += fmt::format(R"({{"t":{},"op":"put","user":"u","path":"/new/{}","size":1000000}})"
                         "\n",
                         index * 0.4, index);
    if (index % 10 != 0) continue;
    lines += fmt::format(R"({{"t":{},"op":"recall","user":"analyst{}","paths":["/old/{}"]}})"
                         "\n",
                         index * 0.4, index / 10 % 20, index * 7 / 10 % 300);
  }
  const auto report = simulate_lines(
      lines, {.settings = {"drives=40", "tapes=400", "buffer_nodes=2", "buffer_capacity_bytes=220000000"}});
  ASSERT_TRUE(report) << report.error().message;
  EXPECT_EQ(report->refused_put_count, 0);
  EXPECT_EQ(report->unfinished_count, 0);
}

TEST(SimulationTest, ReportsWorkThatNoDriveCanFinish) {
  const auto report = simulate_lines(R"({"t":0,"op":"set_drives_up","count":1})"
                                     "\n"
                                     R"({"t":1,"op":"put","user":"u","path":"/a","size":1})",
                                     {.tick_cycles = 0.5});
  ASSERT_TRUE(report) << report.error().message;
  EXPECT_EQ(report->unfinished_count, 1);
}

TEST(SimulationTest, NamesAnUnknownTuningKey) {
  EXPECT_THAT(simulate_lines("", {.tunings = {"speed=2"}}).error().message, testing::HasSubstr("speed=2"));
}

}  // namespace
}  // namespace fta::simulator
