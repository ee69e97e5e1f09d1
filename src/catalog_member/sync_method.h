// Chooses how a whole data directory is synced. A sync of each file costs over a thousand flushes, even if all files
// are clean. One of the file system costs a single flush, but also waits for the unwritten data of other programs.
#pragma once

#include <string>

namespace fta::catalog_member {

// `memory_info` is the text of /proc/meminfo. False if that lacks the amounts of unwritten data.
bool has_little_unwritten_data(const std::string& memory_info);

// True if syncfs on `path` is cheap now, and as reliable as fsync.
bool should_sync_file_system(const std::string& path);

}  // namespace fta::catalog_member
