// Protects a chain's last segment from damage in the primary's copy, with which each new stream overwrites it.
#pragma once

#include "backup/primary_session.h"

namespace fta::backup {

// Saves the last segment of `chain` in a directory `copy-HASH`, unless the primary's segment begins with the same
// bytes.
Status save_differing_segment(const std::filesystem::path& chain, PrimarySession& session);

std::vector<SegmentFile> list_saved_segments(const std::filesystem::path& chain);

}  // namespace fta::backup
