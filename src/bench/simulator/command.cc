#include "bench/simulator/command.h"

#include <CLI/CLI.hpp>

#include "bench/simulator/simulation.h"
#include "common/json.h"

namespace fta::simulator {
namespace {

struct Arguments {
  std::string trace_path;
  SimulationOptions options;
  bool is_json = false;
};

Status run_simulation(const Arguments& arguments) {
  const bench::Trace trace = FTA_TRY(bench::load_trace(arguments.trace_path));
  const bench::Report report = FTA_TRY(simulate_trace(trace, arguments.options));
  fmt::print("{}", arguments.is_json ? bench::format_report_json(report) : bench::format_summary(report));
  return {};
}

}  // namespace

void add_simulate_command(CLI::App& app, Status& outcome) {
  const auto arguments = std::make_shared<Arguments>();
  SimulationOptions& options = arguments->options;
  CLI::App* command = app.add_subcommand("simulate", "Simulate a trace under the scheduling policy, with no cluster");
  command->add_option("TRACE", arguments->trace_path, "The trace file")->required();
  command->add_option("--set", options.settings, "Override a setting: KEY=VALUE")->allow_extra_args(false);
  command->add_option("--tune", options.tunings, "Override a policy constant: KEY=VALUE")->allow_extra_args(false);
  command->add_option("--tick-cycles", options.tick_cycles, "The leader's tick, in mount cycles")
      ->capture_default_str();
  command
      ->add_option("--transfer-slowdown", options.transfer_slowdown, "The nominal drive rate divided by the real one")
      ->capture_default_str();
  command->add_flag("--skip-reclaim", options.should_skip_reclaim, "Do not wait for deleted space to be reclaimed");
  command->add_flag("--await-reclaim", options.should_await_reclaim,
                    "Wait for it even if the deadline is over an hour");
  command->add_flag("--json", arguments->is_json, "Print the whole report as JSON");
  command->callback([arguments, &outcome] { outcome = run_simulation(*arguments); });
}

}  // namespace fta::simulator
