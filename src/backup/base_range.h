// The WAL that a base backup needs.
#pragma once

#include "catalog_member/wal_files.h"

namespace fta::backup {

using catalog_member::get_last_segment_index;
using catalog_member::kSegmentBytes;
using catalog_member::list_segment_files;
using catalog_member::Segment;
using catalog_member::SegmentFile;
using catalog_member::TimelineHistory;

// The WAL without which a base backup is inconsistent.
struct BaseRange {
  int64_t timeline = 0;
  int64_t start_lsn = 0;
  int64_t end_lsn = 0;
  auto operator<=>(const BaseRange&) const = default;
};

Result<BaseRange> read_base_range(const std::filesystem::path& base);

}  // namespace fta::backup
