#include "catalog_server/dispatcher.h"

#include <algorithm>
#include <cmath>

#include "common/clock.h"

namespace fta::catalog_server {
namespace {

constexpr double kBackupTimeoutFraction = 0.8;  // Of catalog_wait_s, so that the caller still receives the cause.
using catalog::Durability;

// How long after a replicated commit Durability::unreplicated skips the wait. The leader's uptime, which expires pins
// and idempotency keys, must not advance while clients cannot commit.
constexpr double kUnreplicatedWindowS = 1;
// How long after a call of Durability::immediate others are deferred. In a quieter catalog, no further one would follow
// in time to confirm them.
constexpr double kDeferralWindowS = 0.03;

constexpr double kUnbatchedLockTimeoutS = 20;
constexpr double kLockWaitTurnS = 1;
// A batch waits for a lock long enough for a few other batches to commit. A longer wait is one request's problem.
constexpr double kMinBatchLockTimeoutS = 0.05;
constexpr double kLockTimeoutBatchCount = 4;
constexpr double kAverageWeight = 0.05;
constexpr size_t kSplitPartCount = 4;

constexpr double kExpiryIntervalS = 0.1;
constexpr double kSlowStartS = 3;  // One core plans the common statements within this time.

// A backend is given up, and replaced, once its calls have all expired and it has run for this long.
constexpr double kMinAbandonDelayS = 30;

tl::unexpected<Error> make_stopped_error() {
  return make_error(ErrorCode::unavailable, "this member is no longer the primary");
}

bool is_repeated_after_conflict(const Batch& batch) {
  return is_batched(batch.get_lane()) || batch.lock_policy == LockPolicy::requeue;
}

}  // namespace

Dispatcher::Dispatcher(const ClusterConfig& config, const NodeConfig& member, std::string term_id, BackendPool& pool,
                       CommitObserver observe_commit)
    : pool_(pool),
      observe_commit_(std::move(observe_commit)),
      backup_timeout_s_(kBackupTimeoutFraction * config.settings.catalog_wait_s),
      backup_waiter_(config, member, std::move(term_id)),
      queue_(static_cast<int>(std::thread::hardware_concurrency())),
      timer_thread_([this] { run_timers(); }),
      backup_thread_([this] { run_backup_waits(); }) {}

Dispatcher::~Dispatcher() {
  request_stop();
  std::unique_lock lock(mutex_);
  timer_changed_.notify_all();
  changed_.notify_all();
  changed_.wait(lock, [&] { return job_count_ == 0; });
}

void Dispatcher::submit_call(Call call) {
  std::unique_lock lock(mutex_);
  const Status status = is_stopped_ ? make_stopped_error() : queue_.push_call(call);
  if (status) return start_batches();
  lock.unlock();
  call.respond(tl::unexpected(status.error()));
}

// Starts the batches that were delayed, and answers expired calls.
void Dispatcher::run_timers() {
  for (bool is_stopped = false; !is_stopped;) {
    std::unique_lock lock(mutex_);
    while (!is_stopped_ && get_monotonic_s() < timer_at_s_) {
      timer_changed_.wait_for(lock, Seconds(timer_at_s_ - get_monotonic_s()));
    }
    timer_at_s_ = get_monotonic_s() + kExpiryIntervalS;
    start_batches();
    is_stopped = is_stopped_;
    const double now_s = is_stopped ? INFINITY : get_monotonic_s();
    std::vector<Call> calls = queue_.remove_expired_calls(now_s);
    std::ranges::move(deferred_commits_.remove_expired_calls(now_s), std::back_inserter(calls));
    lock.unlock();
    for (const Call& call : calls) {
      call.respond(is_stopped ? make_stopped_error()
                              : make_error(ErrorCode::unavailable, "the call expired in the catalog server"));
    }
  }
}

void Dispatcher::begin_slow_start() {
  const double end_s = get_monotonic_s() + kSlowStartS;
  pool_.postpone_warm_up(end_s);
  const std::lock_guard lock(mutex_);
  queue_.limit_functions_until(end_s);
}

void Dispatcher::set_replay_lagging(bool is_lagging) {
  const std::lock_guard lock(mutex_);
  queue_.set_replay_lagging(is_lagging);
}

void Dispatcher::set_read_only_functions(std::set<std::string> functions) {
  const std::lock_guard lock(mutex_);
  queue_.set_read_only_functions(std::move(functions));
}

std::vector<int> Dispatcher::take_abandoned_pids() {
  const std::lock_guard lock(mutex_);
  return std::exchange(abandoned_pids_, {});
}

// Precondition: mutex_ is held.
void Dispatcher::start_batches() {
  if (!is_stopped_ && !has_barrier_call_ && get_monotonic_s() >= deferred_commits_.get_barrier_due_at_s())
    queue_barrier();
  while (!is_stopped_) {
    std::optional<Batch> next = queue_.pop_batch(get_monotonic_s());
    if (!next) break;
    ++job_count_;
    const auto batch = std::make_shared<Batch>(std::move(*next));
    pool_.start_job(batch->get_function(), std::bind_front(&Dispatcher::run_batch, this, batch));
  }
  const double due_at_s =
      std::min(queue_.get_next_start_at_s(), has_barrier_call_ ? INFINITY : deferred_commits_.get_barrier_due_at_s());
  if (due_at_s < timer_at_s_) {
    timer_at_s_ = due_at_s;
    timer_changed_.notify_one();
  }
}

TransactionOptions Dispatcher::select_options(const Batch& batch) const {
  double replicated_after_s = 0;
  if (batch.get_durability() == Durability::deferred) replicated_after_s = immediate_commit_at_s_ + kDeferralWindowS;
  if (batch.get_durability() == Durability::unreplicated) replicated_after_s = confirmed_at_s_ + kUnreplicatedWindowS;
  const bool is_replicated = get_monotonic_s() > replicated_after_s;
  TransactionOptions options{is_replicated, is_replicated && requires_standby_, kUnbatchedLockTimeoutS};
  if (batch.work_class == WorkClass::lock_wait) {
    options.lock_timeout_s = kLockWaitTurnS;
  } else if (is_repeated_after_conflict(batch)) {
    options.lock_timeout_s =
        std::clamp(kLockTimeoutBatchCount * batch_duration_s_, kMinBatchLockTimeoutS, kLockWaitTurnS);
  }
  return options;
}

std::function<void()> Dispatcher::run_batch(const std::shared_ptr<Batch>& batch,
                                            Result<catalog::Connection*> connection) {
  const double started_at_s = get_monotonic_s();
  const double abandon_at_s = std::max(started_at_s + kMinAbandonDelayS,
                                       std::ranges::max_element(batch->calls, {}, &Call::deadline_s)->deadline_s);
  const int64_t last_deferred_number = deferred_commits_.get_last_sequence_number();
  Result<Commit> commit = connection.and_then([&](catalog::Connection* backend) -> Result<Commit> {
    if (is_stopped_) return make_stopped_error();
    return execute_transaction(*backend, *batch, select_options(*batch), [&] {
      if (get_monotonic_s() <= abandon_at_s) return is_stopped_.load();
      const std::lock_guard lock(mutex_);
      abandoned_pids_.push_back(backend->get_backend_pid());
      return true;
    });
  });
  const double duration_s = get_monotonic_s() - started_at_s;
  // By now PostgreSQL may be in a later term, whose LSNs must not be paired with this term's id.
  if (is_stopped_) commit = make_stopped_error();
  if (commit && is_batched(batch->get_lane()) && batch->work_class != WorkClass::lock_wait) {
    batch_duration_s_ = std::lerp(batch_duration_s_.load(), duration_s, kAverageWeight);
  }
  const bool has_conflict = !commit && connection && has_met_conflict(**connection);
  if (commit || has_conflict) progress_at_s_ = get_monotonic_s();
  const bool has_failed_call = !commit && commit.error().code != ErrorCode::unavailable && batch->calls.size() > 1;
  const bool needs_isolation = has_failed_call || (has_conflict && is_repeated_after_conflict(*batch));

  return [this, batch, duration_s, needs_isolation, last_deferred_number, commit = std::move(commit)]() mutable {
    release_batch(*batch, duration_s, needs_isolation);
    if (!commit) {
      for (const Call& call : batch->calls) call.respond(tl::unexpected(commit.error()));
    } else if (commit->lsn == 0 && batch->get_durability() == Durability::deferred) {
      defer_batch(std::move(*batch), std::move(*commit));
    } else {
      if (batch->get_durability() == Durability::immediate && batch->work_class != WorkClass::control) {
        immediate_commit_at_s_ = get_monotonic_s();
      }
      const Commit barrier{commit->lsn};
      answer_batch(std::move(*batch), std::move(*commit));
      if (barrier.lsn > 0) answer_deferred_batches(last_deferred_number, barrier);
    }
    const std::lock_guard lock(mutex_);
    if (--job_count_ == 0 && is_stopped_) changed_.notify_all();
  };
}

// With `needs_isolation`, moves the calls of `batch`, which was rolled back, into smaller batches. That finds the one
// that fails or waits in a logarithmic number of transactions, while new batches go ahead. An unbatched call returns
// to its queue.
void Dispatcher::release_batch(Batch& batch, double duration_s, bool needs_isolation) {
  const std::lock_guard lock(mutex_);
  queue_.finish_batch(batch, duration_s);
  if (needs_isolation && !is_stopped_ && batch.lock_policy == LockPolicy::requeue) {
    for (Call& call : std::exchange(batch.calls, {})) queue_.requeue_call(std::move(call), get_monotonic_s());
  } else if (needs_isolation && !is_stopped_) {
    std::vector<Call> calls = std::exchange(batch.calls, {});
    std::vector<Batch> parts(std::min(calls.size(), kSplitPartCount),
                             {calls.size() == 1 ? WorkClass::lock_wait : WorkClass::split});
    for (size_t index = 0; index < calls.size(); ++index) {
      parts[index * parts.size() / calls.size()].calls.push_back(std::move(calls[index]));
    }
    for (Batch& part : parts) queue_.push_batch(std::move(part));
  }
  start_batches();
}

void Dispatcher::defer_batch(Batch batch, Commit commit) {
  if (const std::lock_guard lock(mutex_); !is_stopped_) {
    deferred_commits_.add_batch({std::move(batch), std::move(commit), get_monotonic_s()});
    return start_batches();
  }
  for (const Call& call : batch.calls) call.respond(make_stopped_error());
}

// Precondition: mutex_ is held. If the call fails, the next start_batches repeats it.
void Dispatcher::queue_barrier() {
  const auto caller = std::make_shared<int>();
  const auto respond = [this, caller](const Result<std::string_view>&) {
    const std::lock_guard lock(mutex_);
    has_barrier_call_ = false;
  };
  const double now_s = get_monotonic_s();
  Call call{"commit_barrier", catalog::Lane::control, "", "{}", now_s, now_s + kMinAbandonDelayS, false, caller,
            respond};
  has_barrier_call_ = queue_.push_call(call).has_value();
}

void Dispatcher::answer_deferred_batches(int64_t last_sequence_number, const Commit& barrier) {
  std::unique_lock lock(mutex_);
  std::vector<CommittedBatch> confirmed = deferred_commits_.confirm_batches(last_sequence_number, barrier);
  if (deferred_commits_.get_barrier_due_at_s() < timer_at_s_) start_batches();
  lock.unlock();
  for (CommittedBatch& committed : confirmed) answer_batch(std::move(committed.batch), std::move(committed.commit));
}

void Dispatcher::answer_batch(Batch batch, Commit commit) {
  observe_commit_(batch.get_function(), commit.topics);
  const bool needs_backup = backup_waiter_.register_commit(batch, commit);
  for (size_t index = 0; index < batch.calls.size(); ++index) {
    if (!batch.calls[index].waits_for_backup) batch.calls[index].respond(commit.responses[index]);
  }
  if (std::ranges::none_of(batch.calls, &Call::waits_for_backup)) return;
  CommittedBatch committed{std::move(batch), std::move(commit), get_monotonic_s()};
  if (!needs_backup) return answer_after_backup(committed, {});
  const std::lock_guard lock(mutex_);
  backup_waits_.push_back(std::move(committed));
  changed_.notify_all();
}

void Dispatcher::answer_after_backup(const CommittedBatch& committed, const Status& backup_status) {
  const auto& [batch, commit, committed_at_s] = committed;
  if (backup_status && commit.lsn > 0) {
    const std::lock_guard lock(mutex_);
    confirmed_at_s_ = get_monotonic_s();
    // Nothing acts on those commits, and in an idle cluster they would make every node save its position.
    if (batch.get_durability() != Durability::unreplicated)
      confirmed_lsn_ = std::max(confirmed_lsn_.load(), commit.lsn);
  }
  for (size_t index = 0; index < batch.calls.size(); ++index) {
    if (!batch.calls[index].waits_for_backup) continue;
    const std::string_view response = commit.responses[index];
    batch.calls[index].respond(backup_status.map([&] { return response; }));
  }
}

Status Dispatcher::check_backup_wait() const {
  constexpr double kMaxUsualWaitS = 1;
  const double started_at_s = backup_wait_started_at_s_;
  const double wait_s = get_monotonic_s() - started_at_s;
  if (started_at_s == 0 || wait_s <= kMaxUsualWaitS) return {};
  return make_error(ErrorCode::timeout, "no backup node has received the catalog's commits for {:.0f} s", wait_s);
}

// On a thread of its own, so that these waits hold no backend: a backup node needs one before it streams.
void Dispatcher::run_backup_waits() {
  while (true) {
    std::unique_lock lock(mutex_);
    changed_.wait(lock, [&] { return !backup_waits_.empty() || (is_stopped_ && job_count_ == 0); });
    if (backup_waits_.empty()) return;
    const CommittedBatch committed = std::move(backup_waits_.front());
    backup_waits_.pop_front();
    lock.unlock();
    if (backup_wait_started_at_s_ == 0) backup_wait_started_at_s_ = committed.committed_at_s;
    const Status status = backup_waiter_.wait_for_commit(
        committed.committed_at_s, committed.committed_at_s + backup_timeout_s_, [&] { return is_stopped_.load(); });
    if (status) backup_wait_started_at_s_ = 0;
    answer_after_backup(committed, is_stopped_ ? make_stopped_error() : status);
  }
}

}  // namespace fta::catalog_server
