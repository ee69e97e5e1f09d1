// Reads and repairs the pg_wal directory of a member.
#pragma once

#include <filesystem>

#include "catalog_member/wal_files.h"

namespace fta::catalog_member {

// Returns the highest timeline that has a history file, or 1.
int64_t find_newest_timeline(const std::filesystem::path& wal_directory);

// Precondition: PostgreSQL is not running, and its last record is on `timeline`.
Status remove_timelines_after(const std::filesystem::path& wal_directory, int64_t timeline);

// Makes a server on `timeline` choose `next_timeline` at its promotion: PostgreSQL takes the first number without a
// history file. Standbys fetch the file of every number, so this also creates those that a clone lacks.
Status create_timeline_histories(const std::filesystem::path& wal_directory, int64_t timeline, int64_t next_timeline);

// Removes what the member has fetched of timelines that its WAL has not reached. With those files PostgreSQL refuses to
// start or never becomes consistent. They hold no record that it has confirmed, and are fetched again from the next
// primary. Precondition: PostgreSQL is not running.
Status remove_unreached_timelines(const std::filesystem::path& wal_directory);

// Returns a position that no complete record exceeds. It is the end of the last one, unless garbage follows that.
Result<WalPosition> find_wal_end(const std::filesystem::path& wal_directory);

// True if a replay that has ended at `position` has reached every complete record before `flushed`. PostgreSQL flushes
// and sends WAL up to the end of a record or of a page.
bool has_replayed_flushed_wal(const std::filesystem::path& wal_directory, const WalPosition& position,
                              const WalPosition& flushed);

}  // namespace fta::catalog_member
