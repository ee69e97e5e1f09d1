// fta-bench: wires the benchmarks of docs/benchmarks.md and the demo to the command line.
#include <spdlog/sinks/stdout_color_sinks.h>
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <atomic>
#include <csignal>

#include "bench/demo.h"
#include "bench/replay.h"
#include "bench/stream_load.h"
#include "common/clock.h"
#include "common/file.h"
#include "control_bench/command.h"
#include "simulator/command.h"

namespace fta::bench {
namespace {

constexpr int kUsageExitStatus = 2;

std::atomic<bool> is_interrupted = false;

struct ReplayArguments {
  std::filesystem::path trace_path;
  std::filesystem::path report_path;
  std::vector<std::string> assignments;
  ReplayOptions options;
};

CLI::App* add_replay_command(CLI::App& app, ReplayArguments& arguments) {
  CLI::App* command = app.add_subcommand("replay", "Start a cluster, replay a trace on it, verify it and stop it");
  ReplayOptions& options = arguments.options;
  command->add_option("trace", arguments.trace_path, "A trace in JSON Lines")->required();
  command->add_option("--dir", options.directory, "A new directory for the cluster")->required();
  command->add_option("--report", arguments.report_path, "Where to write the JSON report")->required();
  command->add_option("--set", arguments.assignments, "KEY=VALUE; overrides the header")->allow_extra_args(false);
  command->add_flag("--skip-reclaim", options.skips_reclaim, "Do not wait for deleted tape space");
  command->add_flag("--verify-all", options.verifies_all, "Evict and recall every written file, not a 5% sample");
  command->add_option("--stall-timeout-s", options.stall_timeout_s, "End a phase after this long without progress")
      ->check(CLI::PositiveNumber);
  return command;
}

Result<Report> run_replay(const ReplayArguments& arguments, const std::stop_token& stop) {
  Trace trace = FTA_TRY(load_trace(arguments.trace_path));
  for (const std::string& assignment : arguments.assignments) FTA_TRY(trace.apply_assignment(assignment));
  const std::filesystem::path report_path = std::filesystem::absolute(arguments.report_path);
  if (std::filesystem::is_directory(report_path)) {
    return make_error(ErrorCode::invalid_argument, "--report {} is a directory", report_path.string());
  }
  std::filesystem::create_directories(report_path.parent_path());
  Report report = FTA_TRY(replay_trace(trace, arguments.options, stop));
  FTA_TRY(replace_file(report_path, format_report_json(report), 0644));
  return report;
}

// Uses handlers, since the cluster's processes would inherit a blocked or ignored signal.
std::jthread stop_on_signal(std::stop_source& stop_source) {
  for (const int number : {SIGINT, SIGTERM, SIGHUP}) std::signal(number, [](int) { is_interrupted = true; });
  std::signal(SIGPIPE, [](int) {});
  return run_periodically(0.05, [&](const std::stop_token&) {
    if (is_interrupted) stop_source.request_stop();
  });
}

int run_stream_command(const StreamOptions& options, const std::stop_token& stop) {
  const Result<StreamReport> report = run_stream_load(options, stop);
  if (report) fmt::print("{}\n", format_json(*report));
  if (report && report->error_count == 0) return EXIT_SUCCESS;
  fmt::print(stderr, "fta-bench: {}\n", report ? report->errors.front() : report.error().message);
  return EXIT_FAILURE;
}

int run_program(int argument_count, char** argument_values) {
  CLI::App app("Benchmarks of the Fairhaven Tape Archive", "fta-bench");
  app.set_version_flag("--version", FTA_VERSION);
  app.require_subcommand(1);
  ReplayArguments arguments;
  const CLI::App* replay_command = add_replay_command(app, arguments);
  StreamOptions stream_options;
  const CLI::App* stream_command = add_stream_command(app, stream_options);
  Status simulation_outcome;
  simulator::add_simulate_command(app, simulation_outcome);
  control_bench::Options control_options;
  const CLI::App* control_command = control_bench::add_command(app, control_options);
  app.add_subcommand("demo", "Run a short mixed day on a temporary cluster");
  try {
    app.parse(argument_count, argument_values);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? EXIT_SUCCESS : kUsageExitStatus;
  }
  if (app.got_subcommand("simulate")) {
    if (!simulation_outcome) fmt::print(stderr, "fta-bench: {}\n", simulation_outcome.error().message);
    return simulation_outcome ? EXIT_SUCCESS : EXIT_FAILURE;
  }
  spdlog::set_default_logger(spdlog::stderr_color_mt("fta-bench"));
  spdlog::set_pattern("%T %v");
  std::stop_source stop_source;
  const std::jthread signal_watcher = stop_on_signal(stop_source);
  const std::stop_token stop = stop_source.get_token();
  if (stream_command->parsed()) return run_stream_command(stream_options, stop);
  if (control_command->parsed()) {
    const Status status = control_bench::run_command(control_options, stop);
    if (!status) fmt::print(stderr, "fta-bench: {}\n", status.error().message);
    return status ? EXIT_SUCCESS : EXIT_FAILURE;
  }
  const Result<Report> report = replay_command->parsed() ? run_replay(arguments, stop) : run_demo(stop);
  if (!report) {
    fmt::print(stderr, "fta-bench: {}\n", report.error().message);
    return EXIT_FAILURE;
  }
  fmt::print("\n{}", format_summary(*report));
  return report->is_successful() ? EXIT_SUCCESS : EXIT_FAILURE;
}

}  // namespace
}  // namespace fta::bench

int main(int argument_count, char** argument_values) {
  try {
    return fta::bench::run_program(argument_count, argument_values);
  } catch (const std::exception& exception) {
    std::fprintf(stderr, "fta-bench: %s\n", exception.what());
    return EXIT_FAILURE;
  }
}
