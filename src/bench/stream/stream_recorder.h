// The report of `fta-bench stream`.
#pragma once

#include <map>
#include <mutex>
#include <string>
#include <vector>

#include "common/clock.h"
#include "common/fields.h"
#include "common/result.h"

namespace fta::bench {

struct OperationReport {
  int64_t count = 0;
  int64_t bytes = 0;
  double bytes_per_s = 0;  // Until the last operation of this kind ended.
  double latency_p50_s = 0;
  double latency_p99_s = 0;
  double latency_max_s = 0;
  std::vector<double> latencies_s;
  std::vector<double> end_times_s;  // From start_unix_s. This and `sizes` are in the order of latencies_s.
  std::vector<int64_t> sizes;
  std::vector<int64_t> bytes_by_second;  // From start_unix_s. A PUT or GET counts as its bytes move, retries included.
  FTA_FIELDS(OperationReport, count, bytes, bytes_per_s, latency_p50_s, latency_p99_s, latency_max_s, latencies_s,
             end_times_s, sizes, bytes_by_second)
};

struct StreamReport {
  double start_unix_s = 0;
  double elapsed_s = 0;
  std::map<std::string, OperationReport> operations;  // put, archive, recall, get, delete and raced_delete.
  std::map<std::string, int64_t> retry_counts;        // Failed attempts, by error code.
  int64_t error_count = 0;
  std::vector<std::string> errors;  // The first few.
  FTA_FIELDS(StreamReport, start_unix_s, elapsed_s, operations, retry_counts, error_count, errors)
};

// Times count from its construction. Thread-safe.
class StreamRecorder {
 public:
  double get_elapsed_s() const { return get_monotonic_s() - start_s_; }

  void count_bytes(const std::string& kind, int64_t byte_count);
  // The bytes of a "put" or "get" must already have been counted.
  void count_operation(const std::string& kind, int64_t size, double start_s);
  void count_retry(const Error& error);
  void count_error(std::string_view subject, const Status& status);  // Ignores a success.

  StreamReport finish_report();

 private:
  const double start_s_ = get_monotonic_s();
  std::mutex mutex_;
  StreamReport report_{.start_unix_s = get_unix_time_s()};
};

}  // namespace fta::bench
