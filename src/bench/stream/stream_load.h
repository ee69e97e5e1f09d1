// `fta-bench stream`: moves real bytes through running servers. docs/benchmarks.md describes the options and the
// report.
#pragma once

#include <optional>
#include <stop_token>

#include "bench/stream/stream_recorder.h"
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
  double recall_start_s = 0;
  int64_t max_recall_bytes = 20'000'000'000;
  std::optional<int64_t> keep_bytes;  // Archived files beyond this total are deleted, oldest first.
  int race_interval = 0;              // Every file whose index is a multiple is read or deleted while it is archived.
  bool waits_for_archive = false;
};

CLI::App* add_stream_command(CLI::App& app, StreamOptions& options);

Result<StreamReport> run_stream_load(StreamOptions options, const std::stop_token& stop);

}  // namespace fta::bench
