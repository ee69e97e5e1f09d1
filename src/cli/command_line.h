// The `fta` program.
#pragma once

namespace fta::cli {

// Returns the exit status: 0 success, 1 failure, 2 usage, 75 retryable.
int run_command_line(int argument_count, const char* const* arguments);

}  // namespace fta::cli
