// The report of a replay or a simulation, and its gates. docs/benchmarks.md defines each field.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/fields.h"

namespace fta::bench {

// A run does not wait for reclaim if reclaim_deadline_s is longer.
inline constexpr double kMaxAwaitedDeadlineS = 3'600;

// One value per file or operation, in seconds.
struct WaitSamples {
  std::vector<double> put_latencies_s;
  std::vector<double> archive_waits_s;
  std::vector<double> interactive_waits_s;
  std::vector<double> campaign_waits_s;
  std::vector<double> delete_latencies_s;

  // Users named analyst* are interactive; all others count as campaigns. Leave out buffer hits and deleted files.
  void add_recall_wait(std::string_view user, double wait_s);
};

struct Violation {
  std::string kind;
  std::string subject;
  std::string detail;
  FTA_FIELDS(Violation, kind, subject, detail)
};

struct Report {
  bool meets_gates = false;
  std::vector<std::string> missed_gates;
  int64_t violation_count = 0;
  int64_t refused_put_count = 0;
  int64_t unfinished_count = 0;
  double makespan_s = 0;
  double drain_s = 0;
  double archive_wait_p50_s = 0;
  double archive_wait_p99_s = 0;
  double interactive_wait_p50_s = 0;
  double interactive_wait_p99_s = 0;
  double campaign_wait_p50_s = 0;
  double campaign_wait_p99_s = 0;
  double put_latency_p99_s = 0;
  double put_latency_max_s = 0;
  std::optional<double> delete_latency_max_s;
  std::optional<double> reclaim_delay_max_s;
  int64_t dead_bytes = 0;
  int64_t archived_bytes = 0;
  int64_t tape_read_bytes = 0;
  int64_t repack_written_bytes = 0;  // In the whole run, unlike the other tape figures.
  int64_t mount_count = 0;
  std::map<std::string, double> cpu_seconds;    // By role.
  std::map<std::string, double> drive_seconds;  // By activity.
  std::map<std::string, int64_t> counts;        // Sample sizes and other totals, by name.
  std::vector<Violation> violations;            // The first few.
  std::vector<std::string> unfinished;          // The first few.
  FTA_FIELDS(Report, meets_gates, missed_gates, violation_count, refused_put_count, unfinished_count, makespan_s,
             drain_s, archive_wait_p50_s, archive_wait_p99_s, interactive_wait_p50_s, interactive_wait_p99_s,
             campaign_wait_p50_s, campaign_wait_p99_s, put_latency_p99_s, put_latency_max_s, delete_latency_max_s,
             reclaim_delay_max_s, dead_bytes, archived_bytes, tape_read_bytes, repack_written_bytes, mount_count,
             cpu_seconds, drive_seconds, counts, violations, unfinished)

  bool is_successful() const { return violation_count == 0 && unfinished_count == 0; }
};

// Returns the smallest sample that at least `percent` percent of `samples` do not exceed, or 0 without samples.
double compute_percentile(std::vector<double> samples, int percent);

// Sets the percentiles and maxima of `report`, and their sample counts.
void summarize_waits(const WaitSamples& samples, Report& report);

// Sets meets_gates and missed_gates from the other fields. A figure that is not set has no gate.
void evaluate_gates(bool has_faults, double reclaim_deadline_s, Report& report);

// Returns indented JSON with decimal fractions, and a final newline.
std::string format_report_json(const Report& report);

// Returns a few lines of text for a terminal.
std::string format_summary(const Report& report);

inline double to_megabytes(int64_t byte_count) { return static_cast<double>(byte_count) / 1e6; }

}  // namespace fta::bench
