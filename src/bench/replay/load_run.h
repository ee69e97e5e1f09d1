// The state that the flows of one generate_load call share. Private to load_generator.cc and the *_flow.cc files.
#pragma once

#include <mutex>

#include "bench/replay/load_generator.h"
#include "bench/replay/user_tokens.h"
#include "common/task_pool.h"

namespace fta::bench {

// Thread-safe.
class LoadRun {
 public:
  LoadRun(const Testbed& testbed, std::span<const Operation> operations, UserTokens tokens);

  const Testbed& get_testbed() const { return testbed_; }
  double get_due_s(const Operation& operation) const { return start_s_ + operation.time_s; }

  // Options that retry until the run stops, with the admin token or with the user's token for `kind`.
  client::CallOptions make_call_options() const;
  client::CallOptions make_call_options(const Operation& operation, OperationKind kind) const;

  // Each user has its own threads for each kind of request, so that a backlog delays no other user and no other kind.
  TaskPool& get_put_pool(const Operation& operation) { return user_pools_.at(operation.user).puts; }
  TaskPool& get_read_pool(const Operation& operation) { return user_pools_.at(operation.user).reads; }
  TaskPool& get_poll_pool(const Operation& operation) { return user_pools_.at(operation.user).polls; }
  TaskPool& get_delete_pool(const Operation& operation) { return user_pools_.at(operation.user).deletes; }
  TaskPool& get_archive_poll_pool() { return archive_poll_pool_; }
  TaskPool& get_drive_pool() { return drive_pool_; }
  TaskPool& get_kill_pool() { return kill_pool_; }

  // Each ends a wait now.
  void record_put(const Operation& put);
  void record_archival(const Operation& put);
  void record_recall(const Operation& recall, bool is_buffer_hit);
  void record_delete(const Operation& deletion);

  // A recall has one item for each path, and any other operation has one.
  void finish_item(const Operation& operation);
  // Abandons `item_count` items, which makes the operation unfinished. Ignored once the run is stopping.
  void fail_items(const Operation& operation, const Error& error, int64_t item_count = 1);

  // Returns when no item is pending or progress has stalled, and no task is running.
  LoadOutcome wait_for_outcome();

 private:
  struct Progress {
    int64_t pending_count = 0;
    std::optional<double> acknowledged_s;  // Puts only.
    bool has_failed = false;
  };

  struct UserPools {
    TaskPool puts{256};
    TaskPool reads{128};
    TaskPool polls{64};
    TaskPool deletes{64};
  };

  Progress& get_progress(const Operation& operation) { return progress_[&operation - operations_.data()]; }
  void record_stall(const Operation& operation, double end_s);

  const Testbed& testbed_;
  const std::span<const Operation> operations_;
  const UserTokens tokens_;
  std::stop_source stop_source_;
  std::mutex mutex_;
  std::vector<Progress> progress_;
  int64_t pending_count_ = 0;
  double last_progress_s_ = 0;
  LoadOutcome outcome_;
  std::map<std::string, UserPools> user_pools_;  // Only the constructor adds entries.
  TaskPool archive_poll_pool_{1};
  TaskPool drive_pool_{1};  // Keeps the order of the trace.
  TaskPool kill_pool_{4};
  double start_s_ = 0;
};

// The pause between two polls. It grows with the number of files polled, which bounds the load on the catalog.
double get_poll_interval_s(int64_t polled_file_count);

}  // namespace fta::bench
