#include "bench/replay/load_run.h"

#include "common/clock.h"

namespace fta::bench {
namespace {

constexpr double kMinPollIntervalS = 0.15;
constexpr double kMaxPolledFilesPerS = 20'000;
constexpr double kUnlimitedTimeoutS = 1e7;  // The stall timeout ends a call instead.

std::string describe_operation(const Operation& operation) {
  const std::string subject = operation.paths.empty() ? "" : " " + operation.paths.front();
  const char* ellipsis = operation.paths.size() > 1 ? " ..." : "";
  return fmt::format("line {} ({}{}{})", operation.line_number, get_name(operation.kind), subject, ellipsis);
}

}  // namespace

double get_poll_interval_s(int64_t polled_file_count) {
  return std::max(kMinPollIntervalS, static_cast<double>(polled_file_count) / kMaxPolledFilesPerS);
}

LoadRun::LoadRun(const Testbed& testbed, std::span<const Operation> operations, UserTokens tokens)
    : testbed_(testbed), operations_(operations), tokens_(std::move(tokens)) {
  double last_event_s = 0;
  for (const Operation& operation : operations) {
    progress_.push_back({operation.kind == OperationKind::recall ? std::ssize(operation.paths) : 1});
    user_pools_.try_emplace(operation.user);
    pending_count_ += progress_.back().pending_count;
    outcome_.makespan_s = operation.time_s;
    last_event_s = std::max(last_event_s, operation.time_s + operation.restart_after_s);
  }
  start_s_ = get_monotonic_s();
  last_progress_s_ = start_s_ + last_event_s;
}

client::CallOptions LoadRun::make_call_options() const {
  return {.timeout_s = kUnlimitedTimeoutS, .stop = stop_source_.get_token()};
}

client::CallOptions LoadRun::make_call_options(const Operation& operation, OperationKind kind) const {
  client::CallOptions options = make_call_options();
  options.token = tokens_.get_token(operation, kind);
  return options;
}

void LoadRun::record_put(const Operation& put) {
  const double now_s = get_monotonic_s();
  testbed_.recorder.add_count("written_files");
  const std::lock_guard lock(mutex_);
  outcome_.samples.put_latencies_s.push_back(now_s - get_due_s(put));
  get_progress(put).acknowledged_s = now_s;
  last_progress_s_ = std::max(last_progress_s_, now_s);
}

void LoadRun::record_archival(const Operation& put) {
  const double now_s = get_monotonic_s();
  testbed_.recorder.add_count("archived_files");
  const std::lock_guard lock(mutex_);
  outcome_.samples.archive_waits_s.push_back(now_s - get_progress(put).acknowledged_s.value());
  outcome_.archived_bytes += put.size;
  outcome_.makespan_s = std::max(outcome_.makespan_s, now_s - start_s_);
}

void LoadRun::record_recall(const Operation& recall, bool is_buffer_hit) {
  const double now_s = get_monotonic_s();
  testbed_.recorder.add_count(is_buffer_hit ? "buffer_hits" : "recalled_files");
  const std::lock_guard lock(mutex_);
  if (!is_buffer_hit) outcome_.samples.add_recall_wait(recall.user, now_s - get_due_s(recall));
  outcome_.makespan_s = std::max(outcome_.makespan_s, now_s - start_s_);
}

void LoadRun::record_delete(const Operation& deletion) {
  const double now_s = get_monotonic_s();
  testbed_.recorder.add_count("deletes");
  const std::lock_guard lock(mutex_);
  outcome_.samples.delete_latencies_s.push_back(now_s - get_due_s(deletion));
}

void LoadRun::finish_item(const Operation& operation) {
  const std::lock_guard lock(mutex_);
  FTA_CHECK(get_progress(operation).pending_count-- > 0);
  --pending_count_;
  last_progress_s_ = std::max(last_progress_s_, get_monotonic_s());
}

void LoadRun::fail_items(const Operation& operation, const Error& error, int64_t item_count) {
  if (stop_source_.stop_requested()) return;
  const std::lock_guard lock(mutex_);
  Progress& progress = get_progress(operation);
  progress.pending_count -= item_count;
  pending_count_ -= item_count;
  if (std::exchange(progress.has_failed, true)) return;
  testbed_.recorder.add_unfinished(
      fmt::format("{} failed: {}: {}", describe_operation(operation), get_name(error.code), error.message));
}

LoadOutcome LoadRun::wait_for_outcome() {
  const auto is_running = [&] {
    const std::lock_guard lock(mutex_);
    return pending_count_ > 0 && get_monotonic_s() < last_progress_s_ + testbed_.stall_timeout_s;
  };
  while (is_running() && sleep_for(0.05, testbed_.stop)) {
  }
  const double end_s = get_monotonic_s();
  stop_source_.request_stop();
  for (auto& [user, pools] : user_pools_) {
    for (TaskPool* pool : {&pools.puts, &pools.reads, &pools.polls, &pools.deletes}) pool->stop();
  }
  for (TaskPool* pool : {&archive_poll_pool_, &drive_pool_, &kill_pool_}) pool->stop();
  for (const Operation& operation : operations_) {
    if (get_progress(operation).pending_count > 0 && !testbed_.stop.stop_requested()) record_stall(operation, end_s);
  }
  return std::move(outcome_);
}

void LoadRun::record_stall(const Operation& operation, double end_s) {
  const Progress& progress = get_progress(operation);
  const double wait_s = end_s - progress.acknowledged_s.value_or(get_due_s(operation));
  WaitSamples& samples = outcome_.samples;
  if (operation.kind == OperationKind::put) {
    (progress.acknowledged_s ? samples.archive_waits_s : samples.put_latencies_s).push_back(wait_s);
  } else if (operation.kind == OperationKind::recall) {
    for (int64_t index = 0; index < progress.pending_count; ++index) samples.add_recall_wait(operation.user, wait_s);
  } else if (operation.kind == OperationKind::delete_paths || operation.kind == OperationKind::delete_prefix) {
    samples.delete_latencies_s.push_back(wait_s);
  }
  outcome_.makespan_s = end_s - start_s_;
  if (progress.has_failed) return;
  testbed_.recorder.add_unfinished(fmt::format("{} was still waiting{} after {:.0f} s", describe_operation(operation),
                                               progress.acknowledged_s ? " to be archived" : "", wait_s));
}

}  // namespace fta::bench
