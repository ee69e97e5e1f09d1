// Repeats in an older catalog the restrictions that it has lost. See node/restriction_records.h.
#pragma once

#include <filesystem>

#include "catalog/connection.h"

namespace fta::launcher {

// Prints each restriction. Can be repeated after an interruption. No node may run.
Status repeat_lost_restrictions(const std::filesystem::path& cluster_directory, catalog::Connection& connection,
                                bool is_dry_run);

}  // namespace fta::launcher
