// `fta-bench stream`: moves real bytes through running servers. docs/benchmarks.md describes the options and the
// report.
#pragma once

#include <map>
#include <optional>
#include <stop_token>

#include "client/client.h"

namespace CLI {
class App;
}

namespace fta::bench {

// A rate of zero is unlimited.
struct StreamOptions {
  client::ClientOptions client;
  std::string cluster_directory;  // If set, supplies the token, and the endpoints unless some are given.
  bool is_plain = false;          // The endpoint is another HTTP server: only PUT, GET and HEAD are used.
  bool requests_digest = false;   // With is_plain: a PUT ends with a HEAD that asks for the Adler-32.
  std::string directory = "/stream";
  int64_t file_bytes = 2'000'000'000;
  int64_t max_file_bytes = 0;  // If above file_bytes, sizes are uniform between the two.
  int64_t existing_count = 0;  // Files that an earlier run with the same directory and sizes has stored.
  double start_unix_s = 0;
  double duration_s = 10;
  double drain_timeout_s = 120;
  double poll_interval_s = 0.2;
  int put_stream_count = 0;
  std::optional<int64_t> max_put_count;
  int64_t put_bytes_per_s = 0;
  int get_stream_count = 0;
  int64_t get_bytes_per_s = 0;
  int64_t recall_bytes_per_s = 0;  // Zero: no recalls. Otherwise the GET streams read only recalled and raced files.
  int64_t max_recall_bytes = 20'000'000'000;
  std::optional<int64_t> keep_bytes;  // Archived files beyond this total are deleted, oldest first.
  int race_interval = 0;              // Every file whose index is a multiple is read or deleted while it is archived.
  bool waits_for_archive = false;
};

struct OperationReport {
  int64_t count = 0;
  int64_t bytes = 0;
  double bytes_per_s = 0;  // Until the last operation of this kind ended.
  double latency_p50_s = 0;
  double latency_p99_s = 0;
  double latency_max_s = 0;
  std::vector<double> latencies_s;
  std::vector<int64_t> bytes_by_second;  // From start_unix_s. A PUT or GET counts as its bytes move, retries included.
  FTA_FIELDS(OperationReport, count, bytes, bytes_per_s, latency_p50_s, latency_p99_s, latency_max_s, latencies_s,
             bytes_by_second)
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

CLI::App* add_stream_command(CLI::App& app, StreamOptions& options);

Result<StreamReport> run_stream_load(StreamOptions options, const std::stop_token& stop);

}  // namespace fta::bench
