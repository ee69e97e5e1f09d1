// Divides a pass into steps of bounded size, and runs them on several threads at a bounded rate.
#pragma once

#include <functional>

#include "catalog_member/relations.h"

namespace fta::catalog_member {

struct Step {
  const Relation* relation = nullptr;
  BlockRange range;
};

// Appends steps that cover `relation`. An empty relation gets one too, because its file can be missing.
void append_steps(const Relation& relation, std::vector<Step>& steps);

// Repeats `attempt` a few times while it fails with any error but `timeout`, and returns the last outcome. An error
// from concurrent DDL or a recovery conflict does not recur. One from damage does.
Status run_with_retries(const std::stop_token& stop, const std::function<Status(bool is_retry)>& attempt);

// Calls `run` for each step, until one fails. `thread_index` is below options.thread_count.
Status run_steps(const std::vector<Step>& steps, const PassOptions& options, const std::stop_token& stop,
                 const std::function<Status(size_t thread_index, const Step& step)>& run);

}  // namespace fta::catalog_member
