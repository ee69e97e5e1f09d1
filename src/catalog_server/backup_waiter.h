// Holds answers back until a backup node has their WAL, and a record that they are confirmed. See docs/backup.md.
#pragma once

#include <atomic>
#include <optional>

#include "catalog_server/transaction.h"

namespace fta::catalog_server {

// One thread waits for all transactions in turn, so that one poll releases all that it covers.
class BackupWaiter {
 public:
  // `member` is the one whose transactions wait, in the term `term_id`. Connects only when needed.
  BackupWaiter(const ClusterConfig& config, const NodeConfig& member, std::string term_id);

  // Must be called for every commit, before any answer. Returns true if it needs wait_for_commit. Thread-safe.
  bool register_commit(const Batch& batch, const Commit& commit);

  // Returns once the backup has every commit that was registered before the monotonic time `registered_at_s`.
  // Fails with `halted`, or else with `unavailable`. After `deadline_s` it starts no query, so a backlog of overdue
  // transactions costs no time. The query in progress continues, because its result serves the later transactions.
  Status wait_for_commit(double registered_at_s, double deadline_s, const catalog::AbandonCheck& is_stopped);

 private:
  // A WAL message that follows the commits that were registered before created_at_s.
  struct Confirmation {
    double created_at_s = 0;
    int64_t lsn = 0;
  };

  Status poll_backup(const catalog::AbandonCheck& is_stopped);

  const bool is_synchronous_;
  const std::string term_id_;
  const std::map<std::string, std::string> connection_parameters_;
  std::atomic<bool> has_backup_nodes_ = false;  // At any time in this term.
  std::atomic<int64_t> committed_lsn_ = 0;
  std::unique_ptr<catalog::Connection> connection_;
  std::optional<Confirmation> pending_;
  Confirmation received_;    // The last one that a backup node has flushed.
  int64_t warned_lsn_ = -1;  // received_.lsn at the last warning.
};

}  // namespace fta::catalog_server
