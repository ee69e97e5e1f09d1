// Makes a member's PostgreSQL execute the election's orders, and reports its state back.
#pragma once

#include "catalog_member/election_runner.h"
#include "catalog_member/postgresql.h"
#include "catalog_member/stall_detector.h"

namespace fta::catalog_member {

struct ExecutorState {
  Order order;
  ServerState server;
  bool is_unable_to_catch_up = false;  // It has stalled, or has forked from the member that it should mirror.
  int stall_count = 0;                 // Since it last fulfilled an order.
  int failure_count = 0;               // Since then.
  std::string problem;                 // The last failure since then.
};

struct ExecutorCallbacks {
  // Passes the state to the election. It has returned before anything that the state announces happens.
  std::function<void(const ExecutorState&)> report_state;
  // Whether the copy may be replaced by a clone of `primary`: because it is damaged, or else after `stall_count`
  // stalls.
  std::function<bool(const std::string& primary, int stall_count)> should_replace_copy;
  // Whether other members differ, and need this copy to decide between them.
  std::function<bool()> is_witness_needed;
  std::function<int64_t()> get_wal_wait_count;  // See ServerLog.
  std::function<Status()> take_server_fault;    // See ServerWatchdog.
  // See WalTransfer.
  std::function<Status(const NodeConfig& source, const WalPosition& position)> fetch_wal_files;
};

// Must be used by one thread, with which its children end.
class OrderExecutor {
 public:
  OrderExecutor(const Members& members, const MemberDirectory& directory, Postgresql& postgresql,
                ElectionRunner& runner, ExecutorCallbacks callbacks)
      : members_(members),
        directory_(directory),
        postgresql_(postgresql),
        runner_(runner),
        callbacks_(std::move(callbacks)) {}

  // Returns after `stop`, with PostgreSQL stopped.
  Status execute_orders(const std::stop_token& stop);

 private:
  static constexpr int kStallTimeoutS = 10;

  // Each of these ends with an error: `cancelled` for a new order, and `timeout` for a stall.
  Status execute_order();
  Status follow_primary();
  Status mirror_member();
  Status lead_members();
  // Reports the server's state until an error. `is_fulfilled` tells whether it need not make progress.
  Status monitor_server(const std::function<Result<bool>()>& is_fulfilled);

  Status open_server();
  Status stop_server();
  Status fence_server();
  Status remove_unreached_timelines();
  Status rewind_copy(const NodeConfig& source, catalog::Connection& connection);
  Status finish_copy(const NodeConfig& source);
  Status run_copy_program(const std::vector<std::string>& arguments);
  // No commit that the copy has confirmed is after `confirmed_bound`.
  Status abandon_copy(WalPosition confirmed_bound);
  Status protect_commits(const WalPosition& confirmed_bound);
  Status abandon_whole_copy();
  Status discard_damaged_copy(const NodeConfig& primary);
  Status recover_from_stall();
  // The count outlasts the supervisor, which can restart more often than a rebuild becomes due.
  void load_failed_start_count();
  void save_failed_start_count(int count);
  // A repeated failure counts once for each second since the previous one. Returns true if it completes a stall.
  bool record_failed_start();

  // Rule 12. Precondition: the server confirms nothing, and state_ has the position that the member will report.
  void check_retained_wal();
  void record_flushed_position(const WalState& wal);

  Result<WalState> refresh_state();
  void report_progress(OrderProgress progress);
  // Waits for `duration_s`. Fails if there is a new order, or if the member has stalled.
  Status wait_for_progress(double duration_s);
  bool is_order_obsolete();
  Result<NodeConfig> find_upstream() const;

  const Members& members_;
  const MemberDirectory& directory_;
  Postgresql& postgresql_;
  ElectionRunner& runner_;
  const ExecutorCallbacks callbacks_;
  std::stop_token stop_;
  ExecutorState state_;
  StallDetector stall_detector_{kStallTimeoutS};
  int failed_start_count_ = 0;      // Of this copy, since its server last replayed all of its WAL.
  bool has_server_exited_ = false;  // By itself, since it last began to follow a primary.
  std::optional<double> start_failed_at_s_;
  double next_sample_at_s_ = 0;
  int64_t promoted_term_ = 0;
  WalPosition flushed_position_;      // Up to which the disk must have WAL.
  bool can_confirm_commits_ = false;  // The server has led or followed since it was last fenced or stopped.
  bool has_unchecked_stop_ = false;   // It was stopped in that state, after the last check_retained_wal.
};

}  // namespace fta::catalog_member
