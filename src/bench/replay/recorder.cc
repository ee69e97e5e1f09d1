#include "bench/replay/recorder.h"

#include <spdlog/spdlog.h>

namespace fta::bench {
namespace {

constexpr int64_t kMaxListedCount = 20;

}  // namespace

void Recorder::add_violation(Violation violation) {
  const std::lock_guard lock(mutex_);
  if (++report_.violation_count > kMaxListedCount) return;
  spdlog::error("violation: {} {}: {}", violation.kind, violation.subject, violation.detail);
  report_.violations.push_back(std::move(violation));
}

void Recorder::add_unfinished(std::string description) {
  const std::lock_guard lock(mutex_);
  if (++report_.unfinished_count > kMaxListedCount) return;
  spdlog::error("unfinished: {}", description);
  report_.unfinished.push_back(std::move(description));
}

void Recorder::add_count(const std::string& name, int64_t count) {
  const std::lock_guard lock(mutex_);
  report_.counts[name] += count;
}

Report Recorder::get_report() const {
  const std::lock_guard lock(mutex_);
  return report_;
}

}  // namespace fta::bench
