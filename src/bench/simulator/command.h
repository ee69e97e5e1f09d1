// The `fta-bench simulate` subcommand.
#pragma once

#include "common/result.h"

namespace CLI {
class App;
}

namespace fta::simulator {

// The subcommand runs as a callback during app.parse(), and stores its outcome in `outcome`.
void add_simulate_command(CLI::App& app, Status& outcome);

}  // namespace fta::simulator
