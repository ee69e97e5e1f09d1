// Prepares a chain for pg_receivewal, which starts at the beginning of the last partial segment that it finds.
#pragma once

#include <functional>

#include "backup/base_range.h"

namespace fta::backup {

// Returns the first bytes of the primary's copy of a segment, or "" if it has none.
using SegmentHeadReader = std::function<Result<std::string>(const Segment&)>;

// Creates the next chain in `directory`, whose WAL will start with `segment`. It replaces the last chain unless that
// is restorable.
Result<std::filesystem::path> create_chain(const std::filesystem::path& directory, const Segment& segment);

// Makes `chain` resume with the last segment that it shares with `history`, which must be that of a term that has
// committed. WAL beyond a fork was then never acknowledged, and is moved out of the way.
// Fails with `corrupt`, and changes nothing, if the chain cannot be continued.
Status prepare_continuation(const std::filesystem::path& chain, const TimelineHistory& history,
                            const SegmentHeadReader& read_segment_head);

}  // namespace fta::backup
