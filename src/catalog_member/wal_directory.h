// Reads and repairs the pg_wal directory of a member whose PostgreSQL is not open.
#pragma once

#include <filesystem>

#include "catalog_member/promotion.h"

namespace fta::catalog_member {

// Removes what the member has fetched of timelines that its WAL has not reached. With those files PostgreSQL refuses to
// start or never becomes consistent. They hold no record that it has confirmed, and are fetched again from the next
// primary. Precondition: PostgreSQL is not running.
Status remove_unreached_timelines(const std::filesystem::path& wal_directory);

// Returns a position that no complete record exceeds. It is the end of the last one, unless garbage follows that.
Result<WalPosition> find_wal_end(const std::filesystem::path& wal_directory);

}  // namespace fta::catalog_member
