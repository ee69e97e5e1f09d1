// Prepares the pg_wal directory of a stopped member, so that PostgreSQL can replay it without a primary.
#pragma once

#include <filesystem>

#include "common/result.h"

namespace fta::cluster {

// Removes what the member has fetched of timelines that its WAL has not reached. With those files PostgreSQL refuses to
// start or never becomes consistent, so the member could not report its position. They hold no record that it has
// confirmed, and are fetched again from the next primary.
Status remove_unreached_timelines(const std::filesystem::path& wal_directory);

}  // namespace fta::cluster
