// The totals behind the quota properties of PROPFIND.
#pragma once

#include "catalog/operation.h"

namespace fta::catalog {

struct TapeUsage {
  int64_t live_bytes = 0;
  int64_t free_bytes = 0;  // On the tapes that can be written.
  FTA_FIELDS(TapeUsage, live_bytes, free_bytes)
};

struct GetTapeUsage {
  FTA_OPERATION(get_tape_usage, single, TapeUsage)
  FTA_FIELDS(GetTapeUsage)
};

}  // namespace fta::catalog
