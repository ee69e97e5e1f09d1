// The `fta cluster` subcommands.
#pragma once

#include "common/result.h"

namespace CLI {
class App;
}

namespace fta::launcher {

// Adds `cluster` to `app`. The selected subcommand runs as a CLI11 callback during app.parse(), and stores its outcome
// in `outcome`, which the caller reports. The subcommands have their own --dir and --json options.
void add_cluster_commands(CLI::App& app, Status& outcome);

}  // namespace fta::launcher
