// Each measure prints its figures under `name`, and checks the cluster's answers.
#pragma once

#include "bench/control_plane/file_sets.h"

namespace fta::control_bench {

// Queues `sets` with the drives down, and cancels them after `window_s` of recalls; at once if that is zero. Evicts
// what was recalled.
Status measure_recalls(const Run& run, const std::string& name, std::vector<FileSet> sets, double window_s,
                       bool kills_leader = false);

Status measure_lookups(const Run& run, const FileSets& sets);
Status measure_puts(const Run& run);

// Deletes the directory of `sets.front()`, or with `is_listed` the paths of all `sets`.
Status measure_delete(const Run& run, const std::string& name, std::vector<FileSet> sets, bool is_listed);

}  // namespace fta::control_bench
