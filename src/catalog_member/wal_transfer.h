// Copies WAL files between supervisors, from a member that has the most WAL but whose PostgreSQL cannot supply it.
#pragma once

#include "catalog_member/members.h"
#include "catalog_member/wal_directory.h"

namespace fta::catalog_member {

// For /wal-files. Returns the names of the files with which a copy at `position` reaches the end of `wal_directory`.
Result<std::vector<std::string>> list_wal_files_after(const std::filesystem::path& wal_directory,
                                                      const WalPosition& position);

// For /wal-file.
Result<std::string> read_wal_file(const std::filesystem::path& wal_directory, const std::string& name);

// Changes no byte before `position`. Precondition: this member's PostgreSQL is not running, and its WAL ends there.
Status fetch_wal_files(const Members& members, const NodeConfig& source, const std::filesystem::path& wal_directory,
                       const WalPosition& position);

}  // namespace fta::catalog_member
