#include "bench/replay/report.h"

#include <gmock/gmock.h>

#include <numeric>

#include "common/json.h"

namespace fta::bench {
namespace {

using testing::ElementsAre;

TEST(Report, PercentileIsNearestRank) {
  std::vector<double> samples(200);
  std::iota(samples.rbegin(), samples.rend(), 1);
  EXPECT_EQ(compute_percentile(samples, 50), 100);
  EXPECT_EQ(compute_percentile(samples, 99), 198);
  EXPECT_EQ(compute_percentile(samples, 100), 200);
  EXPECT_EQ(compute_percentile({1, 7}, 99), 7);
  EXPECT_EQ(compute_percentile({}, 99), 0);
}

TEST(Report, RecallWaitsAreSplitByUser) {
  WaitSamples samples;
  samples.add_recall_wait("analyst7", 1);
  samples.add_recall_wait("campaign0", 2);
  Report report;
  summarize_waits(samples, report);
  EXPECT_EQ(report.interactive_wait_p99_s, 1);
  EXPECT_EQ(report.campaign_wait_p99_s, 2);
}

TEST(Report, HasMediansAndTheLongestPut) {
  Report report;
  summarize_waits({.put_latencies_s = {1, 9, 2}, .archive_waits_s = {5, 3, 4}, .campaign_waits_s = {8, 6, 7}}, report);
  EXPECT_EQ(report.put_latency_max_s, 9);
  EXPECT_EQ(report.archive_wait_p50_s, 4);
  EXPECT_EQ(report.campaign_wait_p50_s, 7);
}

TEST(Report, EachGateHoldsAtItsLimitAndFailsAboveIt) {
  const auto check_gate = [](auto field, double limit_s) {
    for (const bool has_faults : {false, true}) {
      for (const double excess_s : {0.0, 0.01}) {
        Report report;
        report.*field = limit_s + (has_faults ? 20 : 0) + excess_s;
        evaluate_gates(has_faults, 600, report);
        EXPECT_EQ(report.meets_gates, excess_s == 0) << limit_s;
      }
    }
  };
  check_gate(&Report::put_latency_p99_s, 1);
  check_gate(&Report::archive_wait_p99_s, 30);
  check_gate(&Report::interactive_wait_p99_s, 45);
  check_gate(&Report::campaign_wait_p99_s, 150);
  check_gate(&Report::delete_latency_max_s, 10);
}

TEST(Report, CountsAndReclaimDeadlineHaveNoFaultAllowance) {
  Report report{.violation_count = 1, .refused_put_count = 2, .unfinished_count = 3, .reclaim_delay_max_s = 601};
  evaluate_gates(true, 600, report);
  EXPECT_THAT(report.missed_gates, ElementsAre("violation_count 1 > 0", "refused_put_count 2 > 0",
                                               "unfinished_count 3 > 0", "reclaim_delay_max_s 601 > 600"));
}

TEST(Report, JsonIsReadableAndParses) {
  const Report report{.makespan_s = 372.5, .drive_seconds = {{"idle", 1}}, .violations = {{"kind", "/\"a\"", ""}}};
  const std::string text = format_report_json(report);
  EXPECT_THAT(text, testing::HasSubstr("\n  \"makespan_s\": 372.500000,\n"));
  EXPECT_EQ(parse_json(text).value(), to_json(report));
}

}  // namespace
}  // namespace fta::bench
