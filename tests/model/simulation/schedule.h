// One seeded schedule of faults against a simulated catalog.
#pragma once

#include <cstdint>
#include <map>
#include <string>

namespace fta::election_simulation {

struct ScheduleResult {
  std::string violation;                  // Empty if there is none.
  std::map<std::string, int64_t> counts;  // How often each kind of fault and of outcome occurred.
};

// Checks safety throughout these phases:
// 1. Random faults, with at most one old or empty disk that has not caught up.
// 2. The faults end. All members must catch up under the requested member list, and then keep their primary.
// 3. A minority fails for good. The others must commit again. Or only the primary's disk keeps the last commits, and an
//    operator forces its promotion while the members start.
ScheduleResult run_schedule(uint64_t seed, bool is_tracing);

}  // namespace fta::election_simulation
