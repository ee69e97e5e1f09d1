// Finds files of a stopped member that are lost or truncated. WAL replay would fill the gap with zeros and report no
// error, and the member would then lack committed rows.
#pragma once

#include <filesystem>

#include "common/result.h"

namespace fta::cluster {

// Returns `corrupt` if pg_xact has a gap or ends before `next_transaction_id`, which is that of the last checkpoint, or
// if a table lacks its first file or one between two others, or is shorter than table_lengths.h has recorded. Reads no
// table's content.
// Precondition: the directory is not an unfinished copy.
Status check_data_files(const std::filesystem::path& data_directory, uint32_t next_transaction_id);

}  // namespace fta::cluster
