// The `fta-bench replay` subcommand.
#pragma once

#include "bench/replay/replay.h"

namespace CLI {
class App;
}

namespace fta::bench {

struct ReplayArguments {
  std::filesystem::path trace_path;
  std::filesystem::path report_path;
  std::vector<std::string> assignments;
  ReplayOptions options;
};

CLI::App* add_replay_command(CLI::App& app, ReplayArguments& arguments);

// Also writes the report to `report_path`.
Result<Report> run_replay(const ReplayArguments& arguments, const std::stop_token& stop);

}  // namespace fta::bench
