// Reads and edits the content of PostgreSQL 15's global/pg_control.
#pragma once

#include "common/result.h"

namespace fta::catalog_member {

// Returns the system identifier in decimal. Fails with `corrupt` if the checksum of `content` is wrong.
Result<std::string> parse_system_id(std::string_view content);

// Returns `content` with `timeline` as that of the last checkpoint. pg_rewind 15 takes its target's timeline from that
// field, which lags until the first checkpoint after a promotion. PostgreSQL itself must never start from the result.
Result<std::string> set_checkpoint_timeline(std::string content, uint32_t timeline);

}  // namespace fta::catalog_member
