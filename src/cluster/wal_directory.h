// Prepares the pg_wal directory of a stopped member, so that PostgreSQL can replay it without a primary.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "common/result.h"

namespace fta::cluster {

// Returns what the member has fetched of timelines that its WAL has not reached. With those files PostgreSQL refuses to
// start or never becomes consistent, so the member could not report its position. They hold no record that it has
// confirmed, and are fetched again from the next primary.
Result<std::vector<std::string>> list_unreached_timeline_files(const std::filesystem::path& wal_directory);

// Removes those files. Precondition: PostgreSQL is not running.
Status remove_unreached_timelines(const std::filesystem::path& wal_directory);

}  // namespace fta::cluster
