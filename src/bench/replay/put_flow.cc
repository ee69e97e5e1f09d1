#include "bench/replay/put_flow.h"

#include <cmath>

#include "common/clock.h"

namespace fta::bench {
namespace {

constexpr double kFirstBackoffS = 0.05;
constexpr double kMaxBackoffS = 2;

// The line number spreads the retries of puts that were refused together.
double get_backoff_s(const Operation& put, int retry_count) {
  const double jitter = 0.5 + static_cast<double>(put.line_number % 64) / 128;
  return jitter * std::min(kMaxBackoffS, kFirstBackoffS * std::exp2(retry_count));
}

}  // namespace

PutFlow::PutFlow(LoadRun& run) : run_(run), testbed_(run.get_testbed()) {
  run_.get_archive_poll_pool().schedule_task(get_monotonic_s(), [this] { poll_unarchived_files(); });
}

void PutFlow::send_put(const Operation& put, int retry_count) {
  History& history = testbed_.history;
  Interval attempt{.start_s = get_monotonic_s()};
  bool is_outcome_unknown = false;
  client::CallOptions options = run_.make_call_options(put, OperationKind::put);
  options.on_attempt_error = [&](const Error& error, int attempt_index) {
    if (!error.is_retryable()) return false;
    const bool is_refused = error.code == ErrorCode::buffer_full;
    if (is_refused && retry_count == 0 && attempt_index == 0) testbed_.recorder.add_count("refused_puts");
    is_outcome_unknown |= !is_refused;
    // A refused put releases its thread. After an unknown outcome the call must go on, to keep its Idempotency-Key.
    return is_outcome_unknown && !history.is_superseded(put);
  };
  const auto source = [&](int64_t offset, std::span<char> buffer) {
    generate_content(put.line_number, offset, buffer);
    return Status();
  };
  history.record_start(put, attempt.start_s);
  const auto digest =
      testbed_.client.put_file({.path = put.paths.front(), .size = put.size, .source = source}, options);
  attempt.end_s = get_monotonic_s();
  if (digest) {
    history.record_acknowledgement(put, attempt.end_s);
    run_.record_put(put);
    const std::lock_guard lock(mutex_);
    unarchived_puts_.push_back(&put);
    return;
  }
  const ErrorCode code = digest.error().code;
  if (!is_outcome_unknown && (code == ErrorCode::buffer_full || code == ErrorCode::already_exists))
    history.record_refusal(put);
  handle_refusal(put, digest.error(), attempt, retry_count);
}

void PutFlow::handle_refusal(const Operation& put, const Error& error, Interval attempt, int retry_count) {
  const History& history = testbed_.history;
  const bool is_conflict = error.code == ErrorCode::already_exists;
  if (!error.is_retryable() && !is_conflict) return run_.fail_items(put, error);
  if (is_conflict) history.check_presence(put.paths.front(), attempt, "a put", &put);
  if (history.is_superseded(put)) {
    testbed_.recorder.add_count("abandoned_puts");
  } else if (error.is_retryable() || history.has_pending_earlier_delete(put, attempt.start_s)) {
    return run_.get_put_pool(put).schedule_task(attempt.end_s + get_backoff_s(put, retry_count),
                                                [this, &put, retry_count] {
                                                  if (!testbed_.history.is_superseded(put))
                                                    return send_put(put, retry_count + 1);
                                                  testbed_.recorder.add_count("abandoned_puts");
                                                  run_.finish_item(put);
                                                });
  } else {
    testbed_.recorder.add_count("puts_to_live_path");
  }
  run_.finish_item(put);
}

void PutFlow::poll_unarchived_files() {
  std::vector<const Operation*> puts;
  {
    const std::lock_guard lock(mutex_);
    puts.swap(unarchived_puts_);
  }
  std::vector<std::string> paths;
  paths.reserve(puts.size());
  for (const Operation* put : puts) paths.push_back(put->paths.front());
  Interval poll{.start_s = get_monotonic_s()};
  const auto localities = testbed_.client.get_localities(paths, run_.make_call_options());
  poll.end_s = get_monotonic_s();
  for (size_t index = 0; index < puts.size(); ++index) {
    if (!localities) {
      run_.fail_items(*puts[index], localities.error());
    } else if (handle_locality(*puts[index], localities->at(index), poll)) {
      run_.finish_item(*puts[index]);
    } else {
      const std::lock_guard lock(mutex_);
      unarchived_puts_.push_back(puts[index]);
    }
  }
  run_.get_archive_poll_pool().schedule_task(poll.end_s + get_poll_interval_s(std::ssize(puts)),
                                             [this] { poll_unarchived_files(); });
}

bool PutFlow::handle_locality(const Operation& put, std::optional<catalog::Locality> locality, Interval poll) {
  const std::string& path = put.paths.front();
  if (!locality) {
    testbed_.history.check_absence(path, poll, "archiveinfo");
    return true;
  }
  testbed_.history.check_presence(path, poll, "archiveinfo");
  if (!testbed_.history.may_exist(put, poll)) return true;  // The answer is about a newer file.
  if (locality == catalog::Locality::lost) {
    testbed_.recorder.add_violation({"file_lost", path, "archiveinfo reports an acknowledged file as LOST"});
    return true;
  }
  if (!is_archived(*locality)) return false;
  run_.record_archival(put);
  return true;
}

}  // namespace fta::bench
