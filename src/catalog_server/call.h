// A call from its arrival until its answer, and the transactions that carry calls.
#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "catalog/operation.h"
#include "common/result.h"

namespace fta::catalog_server {

struct Call {
  std::string function;
  catalog::Lane lane = catalog::Lane::single;
  std::string user;  // Empty for the cluster's own work.
  std::string request;
  double arrived_at_s = 0;
  double deadline_s = 0;
  bool waits_for_backup = false;
  std::weak_ptr<const void> caller;
  std::function<void(Result<std::string_view>)> respond;  // Called once. It must not block.
  catalog::Durability durability = catalog::Durability::immediate;
  double retry_at_s = 0;  // Of a call that has met a lock and is queued again.

  // True if nobody waits for the answer any longer.
  bool has_expired(double now_s) const { return now_s > deadline_s || caller.expired(); }
};

// In the order of priority.
enum class WorkClass {
  control,    // Sessions, leases, and the scheduler leader's tick.
  split,      // A part of a batch that failed or met a lock.
  node,       // The other work of drives and nodes.
  lock_wait,  // One batched call that has met a lock.
  shared,     // Users, and the cluster's own bulk work, in fair shares.
};
inline constexpr size_t kWorkClassCount = 5;

// What a transaction does about a lock that is not released soon. Users' unbatched calls have one of the last two.
enum class LockPolicy {
  by_lane,  // A batch is split, and an unbatched call waits.
  wait,     // It keeps its backend.
  requeue,  // It frees its backend, and is repeated later.
};

// Calls of one function, lane and durability, for one transaction.
struct Batch {
  WorkClass work_class = WorkClass::shared;
  std::vector<Call> calls;  // Not empty.
  LockPolicy lock_policy = LockPolicy::by_lane;

  const std::string& get_function() const { return calls.front().function; }
  catalog::Lane get_lane() const { return calls.front().lane; }
  catalog::Durability get_durability() const { return calls.front().durability; }
};

inline bool is_batched(catalog::Lane lane) {
  return lane == catalog::Lane::batched || lane == catalog::Lane::paced || lane == catalog::Lane::control;
}

}  // namespace fta::catalog_server
