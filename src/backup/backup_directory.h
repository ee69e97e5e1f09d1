// A backup directory holds chains, `chain-N`. A chain has unbroken WAL, `wal`, and the base backups that lie in it,
// `base-N`. Its WAL comes first, so a new chain has no base backup yet.
#pragma once

#include <filesystem>
#include <vector>

#include "common/result.h"

namespace fta::backup {

using PathList = std::vector<std::filesystem::path>;

// Returns the entries whose names start with `prefix` and which contain `required_name`, in name order.
PathList list_entries(const std::filesystem::path& directory, std::string_view prefix, const char* required_name = "");

// These return only what is complete, from the oldest.
PathList list_chains(const std::filesystem::path& directory);
PathList list_bases(const std::filesystem::path& chain);

// Returns the newest base backup in any of `chains`, or an empty path.
std::filesystem::path find_newest_base(const PathList& chains);

// A linked chain starts within the WAL of another backup node, so the two can be restored together.
bool is_linked(const std::filesystem::path& chain);
Status mark_linked(const std::filesystem::path& chain);

// True if `chain` has a base backup or is linked. Only then may it confirm commits.
bool is_restorable(const std::filesystem::path& chain);

// Moves all chains to `destination`, where the backup node does not continue them.
Status move_chains(const std::filesystem::path& directory, const std::filesystem::path& destination);

// Deleting a base backup takes long, so it has two steps, for two threads. `path` need not exist.
Status move_to_trash(const std::filesystem::path& path, const std::filesystem::path& directory);
Status empty_trash(const std::filesystem::path& directory);

// Returns the path of the entry that follows `existing`. An incomplete entry can be there.
std::filesystem::path get_next_entry(const std::filesystem::path& directory, std::string_view prefix,
                                     const PathList& existing);

}  // namespace fta::backup
