// Combines the backup nodes' copies of the WAL.
#pragma once

#include "backup/base_range.h"

namespace fta::backup {

struct MergedWal {
  int64_t end_lsn = 0;
  bool has_gap = false;  // A copy has intact records after end_lsn, but none has the record that starts there.
};

// Writes the WAL of `history` to `destination`, from the start of the segment of `start_lsn`. From that record on, each
// one is verified, and comes from any of `files` in which it is intact. Fails if two of them have different ones.
Result<MergedWal> merge_wal(const std::vector<SegmentFile>& files, const TimelineHistory& history,
                            std::string_view system_id, int64_t start_lsn, const std::filesystem::path& destination);

}  // namespace fta::backup
