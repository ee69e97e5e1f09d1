// The manifest of lengths that a member's table files have durably reached. A table with vacuum_truncate = off never
// shrinks, so a shorter file is damaged. Indexes are not listed, because a rebuild truncates the old one.
#pragma once

#include <filesystem>
#include <map>
#include <thread>

#include "cluster/member_directory.h"
#include "cluster/members.h"

namespace fta::cluster {

// Relative to the data directory. Because of its prefix, pg_basebackup omits it and pg_rewind deletes it: both produce
// other lengths.
inline constexpr const char* kTableLengthsPath = "global/pgsql_tmp_table_lengths_v1.json";

using TableLengths = std::map<std::string, int64_t>;  // By the path relative to the data directory.

// An absent or torn manifest lists nothing.
TableLengths read_table_lengths(const std::filesystem::path& data_directory);

// Updates the manifest whenever the server of `node` runs. The arguments must outlive the thread.
std::jthread start_table_length_recorder(const Members& members, const NodeConfig& node,
                                         const MemberDirectory& directory);

}  // namespace fta::cluster
