// fta-bench: wires the benchmarks of docs/benchmarks.md and the demo to the command line.
#include <spdlog/sinks/stdout_color_sinks.h>
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <atomic>
#include <csignal>

#include "bench/control_plane/command.h"
#include "bench/replay/demo.h"
#include "bench/replay/replay_command.h"
#include "bench/simulator/command.h"
#include "bench/stream/stream_load.h"
#include "common/clock.h"

namespace fta::bench {
namespace {

constexpr int kUsageExitStatus = 2;

std::atomic<bool> is_interrupted = false;

// Uses handlers, since the cluster's processes would inherit a blocked or ignored signal.
std::jthread stop_on_signal(std::stop_source& stop_source) {
  for (const int number : {SIGINT, SIGTERM, SIGHUP}) std::signal(number, [](int) { is_interrupted = true; });
  std::signal(SIGPIPE, [](int) {});
  return run_periodically(0.05, [&](const std::stop_token&) {
    if (is_interrupted) stop_source.request_stop();
  });
}

int report_outcome(const Status& outcome) {
  if (!outcome) fmt::print(stderr, "fta-bench: {}\n", outcome.error().message);
  return outcome ? EXIT_SUCCESS : EXIT_FAILURE;
}

Status run_stream_command(const StreamOptions& options, const std::stop_token& stop) {
  const StreamReport report = FTA_TRY(run_stream_load(options, stop));
  fmt::print("{}\n", format_json(report));
  if (report.error_count > 0) return make_error(ErrorCode::internal, "{}", report.errors.front());
  return {};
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
  if (app.got_subcommand("simulate")) return report_outcome(simulation_outcome);
  spdlog::set_default_logger(spdlog::stderr_color_mt("fta-bench"));
  spdlog::set_pattern("%T %v");
  std::stop_source stop_source;
  const std::jthread signal_watcher = stop_on_signal(stop_source);
  const std::stop_token stop = stop_source.get_token();
  if (stream_command->parsed()) return report_outcome(run_stream_command(stream_options, stop));
  if (control_command->parsed()) return report_outcome(control_bench::run_command(control_options, stop));
  const Result<Report> report = replay_command->parsed() ? run_replay(arguments, stop) : run_demo(stop);
  if (!report) return report_outcome(tl::unexpected(report.error()));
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
