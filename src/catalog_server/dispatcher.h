// Takes the calls of one term through admission, a transaction and the waits for a quorum and the backup, to their
// answers.
#pragma once

#include <span>

#include "catalog_server/admission_queue.h"
#include "catalog_server/backend_pool.h"
#include "catalog_server/backup_waiter.h"
#include "catalog_server/deferred_commits.h"

namespace fta::catalog_server {

// Thread-safe.
class Dispatcher {
 public:
  using CommitObserver = std::function<void(const std::string& function, std::span<const std::string> topics)>;

  Dispatcher(const ClusterConfig& config, const NodeConfig& member, std::string term_id, BackendPool& pool,
             CommitObserver observe_commit);
  // Returns once every call has been answered.
  ~Dispatcher();

  // Does not block.
  void submit_call(Call call);

  // Makes all calls fail soon with `unavailable`. Transactions are abandoned, never cancelled (R1).
  void request_stop() { is_stopped_ = true; }
  bool is_stopped() const { return is_stopped_; }

  // Reserves the cores for the first calls of a term, which have to plan their statements.
  void begin_slow_start();

  void set_member_count(size_t member_count) { requires_standby_ = member_count > 1; }
  void set_replay_lagging(bool is_lagging);
  void set_read_only_functions(std::set<std::string> functions);

  // Returns the highest LSN of an answered call that a quorum and the backup have, or zero (R7).
  int64_t get_confirmed_lsn() const { return confirmed_lsn_; }

  // Returns the monotonic time at which a transaction last committed or met a lock.
  double get_progress_at_s() const { return progress_at_s_; }

  // See catalog::CheckBackupWait.
  Status check_backup_wait() const;

  // Returns the process ids of the backends that have been abandoned since the previous call.
  std::vector<int> take_abandoned_pids();

 private:
  void run_timers();
  void start_batches();
  std::function<void()> run_batch(const std::shared_ptr<Batch>& batch, Result<catalog::Connection*> connection);
  TransactionOptions select_options(const Batch& batch) const;
  void release_batch(Batch& batch, double duration_s, bool needs_isolation);
  void defer_batch(Batch batch, Commit commit);
  void queue_barrier();
  void answer_deferred_batches(int64_t last_sequence_number, const Commit& barrier);
  void answer_batch(Batch batch, Commit commit);
  void answer_after_backup(const CommittedBatch& committed, const Status& backup_status);
  void run_backup_waits();

  BackendPool& pool_;
  const CommitObserver observe_commit_;
  const double backup_timeout_s_;
  BackupWaiter backup_waiter_;
  std::atomic<double> backup_wait_started_at_s_ = 0;  // Zero after a wait has succeeded.
  std::atomic<bool> is_stopped_ = false;
  std::atomic<bool> requires_standby_ = true;
  std::atomic<int64_t> confirmed_lsn_ = 0;
  std::atomic<double> confirmed_at_s_ = 0;         // When a quorum and the backup last had a commit.
  std::atomic<double> immediate_commit_at_s_ = 0;  // Without probes and barriers.
  std::atomic<double> progress_at_s_ = 0;
  std::atomic<double> batch_duration_s_ = 0;  // A moving average, over the batched lanes.

  std::mutex mutex_;
  std::condition_variable changed_;
  AdmissionQueue queue_;
  DeferredCommits deferred_commits_;
  bool has_barrier_call_ = false;  // That of queue_barrier is unanswered.
  int job_count_ = 0;
  std::vector<int> abandoned_pids_;
  std::deque<CommittedBatch> backup_waits_;
  double timer_at_s_ = 0;
  std::condition_variable timer_changed_;
  std::jthread timer_thread_;
  std::jthread backup_thread_;
};

}  // namespace fta::catalog_server
