#pragma once

#include "common/config.h"

namespace fta {

// Returns archive_deadline_s, or its default, which is five minutes for LTO-9.
inline double get_archive_deadline_s(const Settings& settings) {
  constexpr double kDefaultCycles = 5.0 / 3;
  return settings.archive_deadline_s > 0 ? settings.archive_deadline_s : kDefaultCycles * settings.get_cycle_s();
}

}  // namespace fta
