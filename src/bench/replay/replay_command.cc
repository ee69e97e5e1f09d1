#include "bench/replay/replay_command.h"

#include <CLI/CLI.hpp>

#include "common/file.h"

namespace fta::bench {

CLI::App* add_replay_command(CLI::App& app, ReplayArguments& arguments) {
  CLI::App* command = app.add_subcommand("replay", "Start a cluster, replay a trace on it, verify it and stop it");
  ReplayOptions& options = arguments.options;
  command->add_option("trace", arguments.trace_path, "A trace in JSON Lines")->required();
  command->add_option("--dir", options.directory, "A new directory for the cluster")->required();
  command->add_option("--report", arguments.report_path, "Where to write the JSON report")->required();
  command->add_option("--set", arguments.assignments, "KEY=VALUE; overrides the header")->allow_extra_args(false);
  command->add_flag("--running", options.uses_running_cluster, "Use the empty cluster that runs in --dir")
      ->excludes("--set");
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

}  // namespace fta::bench
