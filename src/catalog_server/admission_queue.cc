#include "catalog_server/admission_queue.h"

#include <algorithm>
#include <cmath>
#include <numeric>

namespace fta::catalog_server {
namespace {

using catalog::Lane;

constexpr int kControlReserve = 2;
constexpr std::array<int, kWorkClassCount> kClassLimits = {6, 2, 10, 3, 12};

constexpr size_t kMaxBatchCallCount = 256;
constexpr size_t kMaxBatchBytes = 1 << 20;
// With two, one batch executes while the other waits for the standbys. Each further one needs kCallsPerExtraBatch more
// calls in the queue, so that a function uses more cores only once its transactions are large.
constexpr int kMinConcurrentBatchCount = 2;
constexpr size_t kCallsPerExtraBatch = 32;
constexpr int kFunctionLimit = 4;

// The unbatched calls of one user and lane that run at once. A user is sole if no other has called for kActiveS.
constexpr int kContendedBulkLimit = 2;
constexpr int kContendedUserLimit = 4;
constexpr int kSoleUserLimit = 8;
constexpr int kClusterUserLimit = 4;
constexpr double kActiveS = 1;

// So many of all users' unbatched calls may keep their backend while they wait for a lock.
constexpr int kLockWaiterLimit = 4;
constexpr double kRequeueDelayS = 0.2;

// A call is refused if the oldest call before it has already waited this fraction of its timeout. Otherwise, under
// overload, each call would run just as its caller gives up.
constexpr double kMaxWaitFraction = 1.0 / 3;
constexpr size_t kMaxQueuedBytes = 256 << 20;  // Per user.
constexpr size_t kCallOverheadBytes = 1 << 10;

constexpr double kPacedIntervalS = 0.04;
constexpr double kThrottledIntervalS = 0.25;

// A transaction costs as much as about 20 calls. So after a batch of several calls, the next one waits for more of
// them.
constexpr double kIntervalPerCallS = 0.0005;
constexpr double kMaxIntervalS = 0.008;

// The minimum time between the starts of two transactions of a function.
double get_batch_interval_s(Lane lane, size_t queued_call_count, size_t last_call_count) {
  if (lane == Lane::paced) return queued_call_count < kMaxBatchCallCount ? kPacedIntervalS : 0;
  if (last_call_count <= 1 || queued_call_count >= kCallsPerExtraBatch) return 0;
  return std::min(kMaxIntervalS, kIntervalPerCallS * static_cast<double>(last_call_count - 1));
}

WorkClass classify_call(const Call& call) {
  if (call.lane == Lane::control || call.lane == Lane::tick) return WorkClass::control;
  const bool is_long = call.lane == Lane::bulk || call.lane == Lane::utility;
  return call.user.empty() && !is_long ? WorkClass::node : WorkClass::shared;
}

size_t get_charged_bytes(const Call& call) { return call.request.size() + kCallOverheadBytes; }

size_t to_index(WorkClass work_class) { return static_cast<size_t>(work_class); }

}  // namespace

AdmissionQueue::AdmissionQueue(int core_count)
    : core_count_(core_count), sole_bulk_limit_(std::clamp(core_count * 3 / 4, kContendedBulkLimit, kSoleUserLimit)) {}

Status AdmissionQueue::push_call(Call& call) {
  User& user = users_[call.user];
  const FunctionQueue& queue = queues_[{classify_call(call), call.lane, call.function, call.durability}];
  const auto earlier = queue.calls.find(&user);
  const double wait_s = earlier == queue.calls.end() ? 0 : call.arrived_at_s - earlier->second.front().arrived_at_s;
  const bool is_overloaded =
      user.queued_bytes > kMaxQueuedBytes || wait_s > kMaxWaitFraction * (call.deadline_s - call.arrived_at_s);
  if (is_overloaded && call.lane != Lane::control) {
    return make_error(ErrorCode::unavailable, "overload: earlier calls of {} by user {:?} have waited for {:.1f} s",
                      call.function, call.user, wait_s);
  }
  user.active_at_s = call.arrived_at_s;
  if (&user != cluster_user_ && &user != latest_users_[0]) latest_users_ = {&user, latest_users_[0]};
  append_call(std::move(call));
  return {};
}

void AdmissionQueue::requeue_call(Call call, double now_s) {
  call.arrived_at_s = now_s;  // The wait for a lock is no overload.
  call.retry_at_s = now_s + kRequeueDelayS;
  append_call(std::move(call));
}

void AdmissionQueue::append_call(Call call) {
  User& user = users_[call.user];
  const auto entry = queues_.try_emplace({classify_call(call), call.lane, call.function, call.durability}).first;
  FunctionQueue& queue = entry->second;
  if (user.queued_bytes == 0) user.used_s = std::max(user.used_s, virtual_time_s_);  // Idle time earns no credit.
  user.queued_bytes += get_charged_bytes(call);
  ++user.call_count;
  ++queue.call_count;
  if (std::ranges::count(waiting_queues_, entry) == 0) waiting_queues_.push_back(entry);
  queue.calls[&user].push_back(std::move(call));
}

void AdmissionQueue::push_batch(Batch batch) {
  for (const Call& call : batch.calls) ++users_[call.user].call_count;
  batches_[batch.work_class].push_back(std::move(batch));
}

bool AdmissionQueue::has_free_backend(WorkClass work_class) const {
  const int running_count = std::reduce(running_counts_.begin(), running_counts_.end());
  const int unused_reserve = std::max(0, kControlReserve - running_counts_[to_index(WorkClass::control)]);
  return running_counts_[to_index(work_class)] < kClassLimits[to_index(work_class)] &&
         running_count + (work_class == WorkClass::control ? 0 : unused_reserve) < kBackendCount;
}

bool AdmissionQueue::is_throttled(const QueueKey& key) const {
  return is_replay_lagging_ && key.lane == Lane::bulk && !read_only_functions_.contains(key.function);
}

bool AdmissionQueue::can_start_function(const QueueKey& key, const FunctionQueue& queue, double now_s) {
  if (now_s < functions_limited_until_s_ && key.work_class != WorkClass::control && queue.running_count >= core_count_)
    return false;
  const int extra_batch_count = static_cast<int>(queue.call_count / kCallsPerExtraBatch);
  const double interval_s = get_batch_interval_s(key.lane, queue.call_count, queue.last_call_count);
  const double due_at_s = is_throttled(key) ? throttled_until_s_ : queue.started_at_s + interval_s;
  if (now_s < due_at_s) {
    next_start_at_s_ = std::min(next_start_at_s_, due_at_s);
    return false;
  }
  if (!is_batched(key.lane)) return key.work_class == WorkClass::shared || queue.running_count < kFunctionLimit;
  return queue.running_count < std::min(kMinConcurrentBatchCount + extra_batch_count, kFunctionLimit);
}

bool AdmissionQueue::can_start_user(const QueueKey& key, User& user, double now_s) const {
  if (is_batched(key.lane) || key.work_class != WorkClass::shared) return true;
  if (&user == cluster_user_) return user.running_counts[key.lane] < kClusterUserLimit;
  const User* other = latest_users_[latest_users_[0] == &user ? 1 : 0];
  const bool is_sole = !other || now_s >= other->active_at_s + kActiveS;
  const int running_count = user.running_counts[key.lane];
  if (key.lane == Lane::bulk) return running_count < (is_sole ? sole_bulk_limit_ : kContendedBulkLimit);
  return running_count < (is_sole ? kSoleUserLimit : kContendedUserLimit);
}

std::optional<Batch> AdmissionQueue::pop_batch(double now_s) {
  next_start_at_s_ = INFINITY;
  std::erase_if(waiting_queues_, [](const auto& entry) { return entry->second.call_count == 0; });
  for (size_t index = 0; index < kWorkClassCount; ++index) {
    const auto work_class = static_cast<WorkClass>(index);
    if (!has_free_backend(work_class)) continue;
    while (std::optional<Batch> batch = pop_class_batch(work_class, now_s)) {
      if (batch->calls.empty()) continue;
      ++running_counts_[index];
      return batch;
    }
  }
  return {};
}

// Users take turns, so that the waiting calls of one do not delay another's.
Batch AdmissionQueue::pop_lock_wait_batch() {
  std::deque<Batch>& batches = batches_[WorkClass::lock_wait];
  const auto get_turn_number = [&](const Batch& batch) -> int64_t& {
    return users_.at(batch.calls.front().user).lock_turn_number;
  };
  const auto next = std::ranges::min_element(batches, {}, get_turn_number);
  get_turn_number(*next) = ++lock_turn_count_;
  Batch batch = std::move(*next);
  batches.erase(next);
  return batch;
}

// Selects the user with the least database time, and of its functions the one that has not run for longest. The batch
// is empty if its calls have all expired.
std::optional<Batch> AdmissionQueue::pop_class_batch(WorkClass work_class, double now_s) {
  if (std::deque<Batch>& batches = batches_[work_class]; !batches.empty()) {
    if (work_class == WorkClass::lock_wait) return pop_lock_wait_batch();
    Batch batch = std::move(batches.front());
    batches.pop_front();
    return batch;
  }
  auto best = queues_.end();
  User* best_user = nullptr;
  for (const auto& entry : waiting_queues_) {
    const auto& [key, queue] = *entry;
    if (key.work_class != work_class || queue.call_count == 0 || !can_start_function(key, queue, now_s)) continue;
    for (const auto& [user, calls] : queue.calls) {
      if (now_s < calls.front().retry_at_s) {
        next_start_at_s_ = std::min(next_start_at_s_, calls.front().retry_at_s);
        continue;
      }
      const bool is_better = !best_user || std::tie(user->used_s, queue.started_at_s) <
                                               std::tie(best_user->used_s, best->second.started_at_s);
      if (is_better && can_start_user(key, *user, now_s)) std::tie(best, best_user) = std::pair(entry, user);
    }
  }
  if (!best_user) return {};
  auto& [key, queue] = *best;
  Batch batch = fill_batch(key, queue, best_user, now_s);
  if (batch.calls.empty()) return batch;
  ++queue.running_count;
  queue.started_at_s = now_s;
  queue.last_call_count = batch.calls.size();
  if (is_throttled(key)) throttled_until_s_ = now_s + kThrottledIntervalS;
  if (work_class == WorkClass::shared) {
    virtual_time_s_ = std::max(virtual_time_s_, best_user->used_s);
    if (!is_batched(key.lane)) ++best_user->running_counts[key.lane];
    if (!is_batched(key.lane) && best_user != cluster_user_) {
      batch.lock_policy = lock_waiter_count_ < kLockWaiterLimit ? LockPolicy::wait : LockPolicy::requeue;
      if (batch.lock_policy == LockPolicy::wait) ++lock_waiter_count_;
    }
  }
  return batch;
}

// Takes one call of each user in turn.
Batch AdmissionQueue::fill_batch(const QueueKey& key, FunctionQueue& queue, User* first_user, double now_s) {
  std::deque<User*> users{first_user};
  if (is_batched(key.lane)) {
    users.clear();
    for (const auto& [user, calls] : queue.calls) users.push_back(user);
    std::ranges::sort(users, {}, &User::used_s);
  }
  Batch batch{key.work_class};
  const size_t max_call_count = is_batched(key.lane) ? kMaxBatchCallCount : 1;
  for (size_t byte_count = 0; !users.empty() && batch.calls.size() < max_call_count && byte_count < kMaxBatchBytes;) {
    User* user = users.front();
    users.pop_front();
    Call call = pop_call(queue, user);
    if (queue.calls.contains(user)) users.push_back(user);
    byte_count += call.request.size();
    (call.has_expired(now_s) ? expired_calls_ : batch.calls).push_back(std::move(call));
  }
  return batch;
}

Call AdmissionQueue::pop_call(FunctionQueue& queue, User* user) {
  std::deque<Call>& calls = queue.calls.at(user);
  Call call = std::move(calls.front());
  calls.pop_front();
  if (calls.empty()) queue.calls.erase(user);
  --queue.call_count;
  user->queued_bytes -= get_charged_bytes(call);
  return call;
}

void AdmissionQueue::finish_batch(const Batch& batch, double duration_s) {
  --running_counts_[to_index(batch.work_class)];
  if (batch.lock_policy == LockPolicy::wait) --lock_waiter_count_;
  const auto queue = queues_.find({batch.work_class, batch.get_lane(), batch.get_function(), batch.get_durability()});
  if (queue != queues_.end()) --queue->second.running_count;
  for (const Call& call : batch.calls) {
    User& user = users_.at(call.user);
    --user.call_count;
    if (batch.work_class != WorkClass::shared) continue;
    user.used_s += duration_s / static_cast<double>(batch.calls.size());
    if (!is_batched(call.lane)) --user.running_counts[call.lane];
  }
}

std::vector<Call> AdmissionQueue::remove_expired_calls(double now_s) {
  for (auto& [key, queue] : queues_) {
    for (auto next = queue.calls.begin(); next != queue.calls.end();) {
      User* user = (next++)->first;
      while (queue.calls.contains(user) && queue.calls.at(user).front().has_expired(now_s)) {
        expired_calls_.push_back(pop_call(queue, user));
      }
    }
  }
  for (auto& [work_class, batches] : batches_) {
    for (Batch& batch : batches) {
      for (Call& call : std::exchange(batch.calls, {})) {
        (call.has_expired(now_s) ? expired_calls_ : batch.calls).push_back(std::move(call));
      }
    }
    std::erase_if(batches, [](const Batch& batch) { return batch.calls.empty(); });
  }
  for (const Call& call : expired_calls_) --users_.at(call.user).call_count;
  std::erase_if(users_, [&](const auto& entry) {
    const User& user = entry.second;
    return user.call_count == 0 && user.used_s <= virtual_time_s_ && &user != cluster_user_ &&
           std::ranges::count(latest_users_, &user) == 0;
  });
  return std::exchange(expired_calls_, {});
}

}  // namespace fta::catalog_server
