// A backup directory holds chains, `chain-N`. A chain has base backups, `base-N`, and the unbroken WAL from the oldest
// of them, `wal`. A base backup is complete once it has its manifest, and a chain once it has `wal`.
#pragma once

#include <filesystem>
#include <vector>

namespace fta::backup {

using PathList = std::vector<std::filesystem::path>;

// Returns the entries whose names start with `prefix` and which contain `required_name`, in name order.
PathList list_entries(const std::filesystem::path& directory, std::string_view prefix, const char* required_name = "");

// These return only what is complete, from the oldest.
PathList list_chains(const std::filesystem::path& directory);
PathList list_bases(const std::filesystem::path& chain);
PathList list_segments(const std::filesystem::path& base);

// Returns the path of the entry that follows `existing`, after removing what an interrupted attempt left there.
std::filesystem::path prepare_next_entry(const std::filesystem::path& directory, std::string_view prefix,
                                         const PathList& existing);

}  // namespace fta::backup
