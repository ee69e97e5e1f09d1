// The transactions of Durability::deferred that have committed on the primary, and whose answers wait for a quorum.
//
// A barrier is any quorum commit in the same term. It confirms each transaction that had ended before the barrier's
// transaction began: whatever that one wrote or read is earlier in the WAL, and the primary was not deposed (R1).
#pragma once

#include <atomic>
#include <map>

#include "catalog_server/transaction.h"

namespace fta::catalog_server {

struct CommittedBatch {
  Batch batch;
  Commit commit;
  double committed_at_s = 0;
};

// It has no I/O and no clock. Only get_last_sequence_number is thread-safe.
class DeferredCommits {
 public:
  void add_batch(CommittedBatch committed);

  // Call it before a transaction begins, and pass the result to confirm_batches after its quorum commit.
  int64_t get_last_sequence_number() const { return last_sequence_number_; }

  // Removes and returns the batches up to `last_sequence_number`, with the LSNs of `barrier`.
  std::vector<CommittedBatch> confirm_batches(int64_t last_sequence_number, const Commit& barrier);

  // Returns when the oldest batch needs a barrier of its own, or infinity.
  double get_barrier_due_at_s() const;

  // Removes the batches whose calls have all expired by `now_s`.
  std::vector<Call> remove_expired_calls(double now_s);

 private:
  std::map<int64_t, CommittedBatch> batches_;  // By sequence number.
  std::atomic<int64_t> last_sequence_number_ = 0;
};

}  // namespace fta::catalog_server
