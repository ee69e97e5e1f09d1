// Decides which calls run next, and which share a transaction. docs/catalog-server.md states the rules.
#pragma once

#include <array>
#include <deque>
#include <map>
#include <optional>
#include <set>

#include "catalog_server/call.h"

namespace fta::catalog_server {

// It has no I/O and no clock. Not thread-safe.
class AdmissionQueue {
 public:
  // At most this many batches run at once.
  static constexpr int kBackendCount = 20;

  explicit AdmissionQueue(int core_count);

  // Moves `call` into the queue. Leaves it, and fails with `unavailable`, if its user has too long a backlog.
  Status push_call(Call& call);

  // Queues a batch of the class `split` or `lock_wait`.
  void push_batch(Batch batch);

  // Queues a finished call of LockPolicy::requeue again, behind its user's others and with a delay.
  void requeue_call(Call call, double now_s);

  // Returns the next batch that may run now. It counts as running until finish_batch.
  std::optional<Batch> pop_batch(double now_s);

  // After pop_batch has returned nothing: when the next batch is due that waits only for time to pass, or infinity.
  double get_next_start_at_s() const { return next_start_at_s_; }

  // Charges `duration_s` to the users of `batch`.
  void finish_batch(const Batch& batch, double duration_s);

  // Removes the calls that have expired by `now_s`.
  std::vector<Call> remove_expired_calls(double now_s);

  // Until `end_s`, a function outside the class `control` runs on at most one backend for each core. Each further
  // backend would plan its statements again, at the cost of the other functions.
  void limit_functions_until(double end_s) { functions_limited_until_s_ = end_s; }

  // While `is_lagging`, bulk calls other than those of `read_only_functions` start at a low rate.
  void set_replay_lagging(bool is_lagging) { is_replay_lagging_ = is_lagging; }
  void set_read_only_functions(std::set<std::string> functions) { read_only_functions_ = std::move(functions); }

 private:
  struct User {
    double used_s = 0;  // Database time, on the scale of virtual_time_s_.
    double active_at_s = 0;
    int64_t lock_turn_number = 0;  // Of its last batch in the class `lock_wait`.
    size_t queued_bytes = 0;
    int call_count = 0;                           // Queued or running.
    std::map<catalog::Lane, int> running_counts;  // Of unbatched calls in the class `shared`.
  };

  struct QueueKey {
    WorkClass work_class;
    catalog::Lane lane;
    std::string function;
    catalog::Durability durability;
    auto operator<=>(const QueueKey&) const = default;
  };

  struct FunctionQueue {
    std::map<User*, std::deque<Call>> calls;  // No deque is empty.
    size_t call_count = 0;
    int running_count = 0;
    double started_at_s = 0;  // Of its last batch.
    size_t last_call_count = 0;
  };

  void append_call(Call call);
  Batch pop_lock_wait_batch();
  bool has_free_backend(WorkClass work_class) const;
  bool is_throttled(const QueueKey& key) const;
  bool can_start_function(const QueueKey& key, const FunctionQueue& queue, double now_s);
  bool can_start_user(const QueueKey& key, User& user, double now_s) const;
  std::optional<Batch> pop_class_batch(WorkClass work_class, double now_s);
  Batch fill_batch(const QueueKey& key, FunctionQueue& queue, User* first_user, double now_s);
  static Call pop_call(FunctionQueue& queue, User* user);

  const int core_count_;
  const int sole_bulk_limit_;
  std::map<std::string, User> users_;
  User* const cluster_user_ = &users_[""];
  std::array<const User*, 2> latest_users_{};  // The last two distinct users to call, other than cluster_user_.
  double virtual_time_s_ = 0;                  // The highest used_s with which a user has started a batch.
  std::map<QueueKey, FunctionQueue> queues_;
  std::vector<decltype(queues_)::iterator> waiting_queues_;  // Includes each queue that has a call.
  std::map<WorkClass, std::deque<Batch>> batches_;
  std::vector<Call> expired_calls_;
  std::array<int, kWorkClassCount> running_counts_{};
  int lock_waiter_count_ = 0;  // Running batches of LockPolicy::wait.
  int64_t lock_turn_count_ = 0;
  double next_start_at_s_ = 0;
  std::set<std::string> read_only_functions_;
  bool is_replay_lagging_ = false;
  double throttled_until_s_ = 0;
  double functions_limited_until_s_ = 0;
};

}  // namespace fta::catalog_server
