// Keeps pg_rewind from copying WAL that the member already has. Version 15 copies the source's whole pg_wal, which can
// hold gigabytes, and the member confirms no commit meanwhile.
#pragma once

#include <filesystem>

#include "catalog/connection.h"
#include "catalog_member/election_types.h"

namespace fta::catalog_member {

// pg_rewind has no option for this, so the source's database `postgres` gets a filter in place of the pg_ls_dir that
// it calls. Only sessions with make_wal_filter_options are affected. A standby is left as it is.
Status install_wal_filter(catalog::Connection& source);

// Returns the libpq `options` under which the source lists only its written segments from `fork` on.
std::string make_wal_filter_options(const WalPosition& fork);

// pg_rewind removes the segments that the source does not list. This links those before `fork` into `to_directory`,
// unless it has them.
Status link_segments_before(const WalPosition& fork, const std::filesystem::path& from_directory,
                            const std::filesystem::path& to_directory);

}  // namespace fta::catalog_member
