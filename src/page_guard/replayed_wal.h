// Keeps PostgreSQL's WAL receiver from overwriting WAL that its server has replayed. A stream begins at the start of a
// segment, so one damaged page of the sender would replace every standby's copy. It is part of the preloaded library.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace fta::page_guard {

// For a write of `data` at `offset` of `descriptor`. If that is a WAL receiver's write before the replay position,
// returns `data` with the server's own WAL in that range. On a new timeline it comes from the parent's segment.
std::optional<std::string> merge_replayed_wal(int descriptor, std::string_view data, int64_t offset);

}  // namespace fta::page_guard
