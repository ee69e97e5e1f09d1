#include "bench/replay/report.h"

#include <fmt/format.h>

#include <algorithm>

#include "common/json.h"

namespace fta::bench {
namespace {

constexpr double kFaultAllowanceS = 20;

// Boost.JSON writes one line, and every double with an exponent.
std::string format_indented_json(const json::value& value, const std::string& indentation) {
  if (value.is_double()) return fmt::format("{:.6f}", value.get_double());
  if (!value.is_object() || value.get_object().empty()) return json::serialize(value);
  std::vector<std::string> lines;
  for (const auto& member : value.get_object()) {
    lines.push_back(fmt::format("{}  {}: {}", indentation, json::serialize(member.key()),
                                format_indented_json(member.value(), indentation + "  ")));
  }
  return fmt::format("{{\n{}\n{}}}", fmt::join(lines, ",\n"), indentation);
}

}  // namespace

void WaitSamples::add_recall_wait(std::string_view user, double wait_s) {
  (user.starts_with("analyst") ? interactive_waits_s : campaign_waits_s).push_back(wait_s);
}

double compute_percentile(std::vector<double> samples, int percent) {
  if (samples.empty()) return 0;
  const int64_t rank = std::max<int64_t>(1, (std::ssize(samples) * percent + 99) / 100);
  std::ranges::nth_element(samples, samples.begin() + rank - 1);
  return samples[rank - 1];
}

void summarize_waits(const WaitSamples& samples, Report& report) {
  report.put_latency_p99_s = compute_percentile(samples.put_latencies_s, 99);
  report.put_latency_max_s = compute_percentile(samples.put_latencies_s, 100);
  report.archive_wait_p50_s = compute_percentile(samples.archive_waits_s, 50);
  report.archive_wait_p99_s = compute_percentile(samples.archive_waits_s, 99);
  report.interactive_wait_p50_s = compute_percentile(samples.interactive_waits_s, 50);
  report.interactive_wait_p99_s = compute_percentile(samples.interactive_waits_s, 99);
  report.campaign_wait_p50_s = compute_percentile(samples.campaign_waits_s, 50);
  report.campaign_wait_p99_s = compute_percentile(samples.campaign_waits_s, 99);
  report.delete_latency_max_s = compute_percentile(samples.delete_latencies_s, 100);
  report.counts["put_latencies"] = std::ssize(samples.put_latencies_s);
  report.counts["archive_waits"] = std::ssize(samples.archive_waits_s);
  report.counts["interactive_waits"] = std::ssize(samples.interactive_waits_s);
  report.counts["campaign_waits"] = std::ssize(samples.campaign_waits_s);
  report.counts["delete_latencies"] = std::ssize(samples.delete_latencies_s);
}

void evaluate_gates(bool has_faults, double reclaim_deadline_s, Report& report) {
  report.missed_gates.clear();
  const auto check_limit = [&](const char* name, auto value, double limit) {
    const auto figure = static_cast<double>(value);
    if (figure > limit) report.missed_gates.push_back(fmt::format("{} {:g} > {:g}", name, figure, limit));
  };
  const double allowance_s = has_faults ? kFaultAllowanceS : 0;
  check_limit("violation_count", report.violation_count, 0);
  check_limit("refused_put_count", report.refused_put_count, 0);
  check_limit("unfinished_count", report.unfinished_count, 0);
  check_limit("put_latency_p99_s", report.put_latency_p99_s, 1 + allowance_s);
  check_limit("archive_wait_p99_s", report.archive_wait_p99_s, 30 + allowance_s);
  check_limit("interactive_wait_p99_s", report.interactive_wait_p99_s, 45 + allowance_s);
  check_limit("campaign_wait_p99_s", report.campaign_wait_p99_s, 150 + allowance_s);
  if (report.delete_latency_max_s) check_limit("delete_latency_max_s", *report.delete_latency_max_s, 10 + allowance_s);
  if (report.reclaim_delay_max_s) check_limit("reclaim_delay_max_s", *report.reclaim_delay_max_s, reclaim_deadline_s);
  report.meets_gates = report.missed_gates.empty();
}

std::string format_report_json(const Report& report) { return format_indented_json(to_json(report), "") + "\n"; }

std::string format_summary(const Report& report) {
  std::string text;
  const auto add_row = [&](const char* label, const std::string& value) {
    text += fmt::format("{:<18}{}\n", label, value);
  };
  add_row("Promises", fmt::format("{} violations, {} unfinished operations, {} refused puts", report.violation_count,
                                  report.unfinished_count, report.refused_put_count));
  for (const Violation& violation : report.violations) {
    add_row("  violation", fmt::format("{} {}: {}", violation.kind, violation.subject, violation.detail));
  }
  for (const std::string& description : report.unfinished) add_row("  unfinished", description);
  add_row("Makespan", fmt::format("{:.1f} s, of which {:.1f} s of drain", report.makespan_s, report.drain_s));
  add_row("Put latency", fmt::format("p99 {:.3f} s, max {:.3f} s", report.put_latency_p99_s, report.put_latency_max_s));
  add_row("Archive wait",
          fmt::format("p50 {:.1f} s, p99 {:.1f} s", report.archive_wait_p50_s, report.archive_wait_p99_s));
  add_row("Interactive wait",
          fmt::format("p50 {:.1f} s, p99 {:.1f} s", report.interactive_wait_p50_s, report.interactive_wait_p99_s));
  add_row("Campaign wait",
          fmt::format("p50 {:.1f} s, p99 {:.1f} s", report.campaign_wait_p50_s, report.campaign_wait_p99_s));
  add_row("Delete latency",
          report.delete_latency_max_s ? fmt::format("max {:.3f} s", *report.delete_latency_max_s) : "not measured");
  add_row("Tape", fmt::format("{:.1f} MB archived, {:.1f} MB read, {:.1f} MB rewritten, {} mounts",
                              to_megabytes(report.archived_bytes), to_megabytes(report.tape_read_bytes),
                              to_megabytes(report.repack_written_bytes), report.mount_count));
  add_row("Reclaim",
          fmt::format("{:.1f} MB dead when the timed part ended; {}", to_megabytes(report.dead_bytes),
                      report.reclaim_delay_max_s ? fmt::format("longest delay {:.1f} s", *report.reclaim_delay_max_s)
                                                 : "not awaited, so these figures leave out that repack work"));
  add_row("Gates", (report.meets_gates ? "met" : fmt::format("missed: {}", fmt::join(report.missed_gates, ", "))) +
                       (report.delete_latency_max_s ? "" : "; delete latency is not checked"));
  return text;
}

}  // namespace fta::bench
