// `fta-bench control-plane`: the per-file costs of a cluster with millions of tiny files. See docs/benchmarks.md.
#pragma once

#include <CLI/CLI.hpp>

#include "bench/control_plane/run.h"

namespace fta::control_bench {

CLI::App* add_command(CLI::App& app, Options& options);

// Prints one "NAME VALUE" line for each figure. A wrong answer of the cluster is an error.
Status run_command(const Options& options, const std::stop_token& stop);

}  // namespace fta::control_bench
