#include <CLI/CLI.hpp>

#include "bench/stream/stream_load.h"
#include "common/settings.h"

namespace fta::bench {

CLI::App* add_stream_command(CLI::App& app, StreamOptions& options) {
  CLI::App* command = app.add_subcommand("stream", "Move real bytes through a running cluster; print a JSON report");
  const auto add_quantity = [&](const std::string& name, auto& target, const std::string& description) {
    const auto assign = [name, &target](const std::string& text) {
      const Result<double> value = parse_quantity(name.ends_with("-per-s") ? "_bytes_per_s" : "_bytes", text);
      if (!value || *value < 0 || *value > 1e18) throw CLI::ValidationError(name, "expected a quantity, got " + text);
      target = static_cast<int64_t>(*value);
    };
    command->add_option_function<std::string>(name, assign, description);
  };
  command->add_option("--dir", options.cluster_directory, "The directory of a local cluster");
  command->add_option("--endpoint", options.client.endpoints, "URLs of buffer nodes")->delimiter(',');
  command->add_option("--token", options.client.token, "A bearer token")->envname("FTA_TOKEN");
  command->add_option("--ca-file", options.client.ca_file, "Verifies https endpoints");
  command->add_flag("--plain", options.is_plain, "The endpoint is another HTTP server");
  command->add_flag("--request-digest", options.requests_digest, "With --plain: ask for the Adler-32 after each PUT");
  command->add_option("--path", options.directory, "The directory of the files; one per generator");
  add_quantity("--file-bytes", options.file_bytes, "The file size (2GB)");
  add_quantity("--max-file-bytes", options.max_file_bytes, "Draw sizes between --file-bytes and this");
  command->add_option("--existing-count", options.existing_count, "Files of an earlier run with this path and size");
  command->add_option("--start-unix-s", options.start_unix_s, "Start at this time");
  command->add_option("--duration-s", options.duration_s, "No PUT, recall or repeated GET starts after this (10)");
  command->add_option("--drain-timeout-s", options.drain_timeout_s, "The limit for retries and the drain (120)");
  command->add_option("--poll-interval-s", options.poll_interval_s, "Between polls of the localities (0.2)")
      ->check(CLI::PositiveNumber);
  command->add_option("--put-streams", options.put_stream_count, "Concurrent PUTs")->check(CLI::Range(0, 10'000));
  command->add_option("--put-count", options.max_put_count, "Stop after this many PUTs");
  add_quantity("--put-bytes-per-s", options.put_bytes_per_s, "Start PUTs at this rate");
  command->add_option("--get-streams", options.get_stream_count, "Concurrent GETs")->check(CLI::Range(0, 10'000));
  add_quantity("--get-bytes-per-s", options.get_bytes_per_s, "Start repeated GETs at this rate");
  add_quantity("--recall-bytes-per-s", options.recall_bytes_per_s, "Evict, stage, read and delete at this rate");
  command->add_option("--recall-start-s", options.recall_start_s, "The delay before the first recall (0)");
  add_quantity("--max-recall-bytes", options.max_recall_bytes, "The limit for recalls in progress (20GB)");
  add_quantity("--keep-bytes", options.keep_bytes, "Delete the oldest archived files beyond this total");
  command->add_option("--race-interval", options.race_interval, "Read or delete every Nth file while it is archived");
  command->add_flag("--wait-for-archive", options.waits_for_archive, "End only when every file is on tape");
  return command;
}

}  // namespace fta::bench
