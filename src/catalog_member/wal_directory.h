// Reads and repairs the pg_wal directory of a member.
#pragma once

#include <filesystem>

#include "catalog_member/election_types.h"
#include "common/result.h"

namespace fta::catalog_member {

constexpr uint64_t kSegmentBytes = 16 << 20;

std::string format_history_name(int64_t timeline);
std::string format_segment_name(uint64_t timeline, uint64_t lsn);

// Returns where a timeline left each of its ancestors, from the content of its history file.
std::vector<WalPosition> parse_timeline_history(const std::string& text);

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

}  // namespace fta::catalog_member
