#pragma once

#include <spdlog/formatter.h>

#include <memory>
#include <string>

#include "common/result.h"

namespace fta::node {

// Formats each record as one line of JSON with the members time, level, node, thread and message.
std::unique_ptr<spdlog::formatter> create_log_formatter(std::string node_name);

// Sends the default logger's records at `level_name` and above to standard error, unbuffered.
Status configure_logging(const std::string& node_name, const std::string& level_name);

}  // namespace fta::node
