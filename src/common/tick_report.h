// The response of `POST /api/internal/ticks` on a scheduler: its latest ticks, oldest first.
#pragma once

#include <optional>

#include "common/fields.h"

namespace fta {

inline constexpr const char* kTicksPath = "/api/internal/ticks";

struct TickDurations {
  int64_t sequence_number = 0;  // Counts the process's ticks from 1.
  double view_s = 0;
  double decide_s = 0;
  std::optional<double> apply_s;  // Empty if there was nothing to commit.
  double total_s = 0;
  FTA_FIELDS(TickDurations, sequence_number, view_s, decide_s, apply_s, total_s)
};

}  // namespace fta
