// Edits the content of PostgreSQL 15's global/pg_control.
#pragma once

#include "common/result.h"

namespace fta::catalog_member {

// Returns `content` with `timeline` as that of the last checkpoint. pg_rewind 15 takes its target's timeline from that
// field, which lags until the first checkpoint after a promotion. PostgreSQL itself must never start from the result.
Result<std::string> set_checkpoint_timeline(std::string content, uint32_t timeline);

}  // namespace fta::catalog_member
