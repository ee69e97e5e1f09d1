#include "catalog_member/pass.h"

#include <atomic>

#include "common/clock.h"
#include "common/parallel.h"

namespace fta::catalog_member {
namespace {

constexpr int64_t kStepBlockCount = 256;
constexpr double kMaxPauseS = 5;  // A step that has waited for an unreachable member has caused no load.
constexpr int kMaxRetryCount = 5;
constexpr double kFirstRetryDelayS = 0.01;

}  // namespace

void append_steps(const Relation& relation, std::vector<Step>& steps) {
  for (int64_t start = 0; start <= relation.block_count; start += kStepBlockCount) {
    steps.push_back({&relation, {start, start + kStepBlockCount}});
  }
}

Status run_with_retries(const std::stop_token& stop, const std::function<Status(bool)>& attempt) {
  for (int retry_count = 0;; ++retry_count) {
    Status status = attempt(retry_count > 0);
    if (status || status.error().code == ErrorCode::timeout || retry_count == kMaxRetryCount) return status;
    if (!sleep_for(kFirstRetryDelayS * (1 << retry_count), stop)) {
      return make_error(ErrorCode::cancelled, "a stop was requested");
    }
  }
}

Status run_steps(const std::vector<Step>& steps, const PassOptions& options, const std::stop_token& stop,
                 const std::function<Status(size_t, const Step&)>& run) {
  FTA_CHECK(options.thread_count > 0 && options.duty_cycle > 0);
  // A small catalog is done within this time, and pauses would only delay its verdict.
  constexpr double kUnthrottledS = 2;
  const double throttle_at_s = get_monotonic_s() + kUnthrottledS;
  std::atomic<size_t> next_index = 0;
  return run_in_parallel(options.thread_count, options.thread_count, [&](size_t thread_index) -> Status {
    for (size_t index = next_index++; index < steps.size(); index = next_index++) {
      const double start_s = get_monotonic_s();
      if (Status status = run(thread_index, steps[index]); !status) {
        next_index = steps.size();
        return status;
      }
      if (options.duty_cycle < 1 && start_s > throttle_at_s)
        sleep_for(std::min((get_monotonic_s() - start_s) * (1 / options.duty_cycle - 1), kMaxPauseS), stop);
      if (stop.stop_requested()) return make_error(ErrorCode::cancelled, "a stop was requested");
    }
    return {};
  });
}

}  // namespace fta::catalog_member
