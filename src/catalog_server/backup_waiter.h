// Holds answers back until a backup node has their WAL. See docs/backup.md.
#pragma once

#include "catalog/connection.h"

namespace fta::catalog_server {

// Not thread-safe. One thread waits for all transactions in turn, so that one poll releases all that it covers.
class BackupWaiter {
 public:
  // `member` is the one whose transactions wait. Connects only when needed.
  BackupWaiter(const ClusterConfig& config, const NodeConfig& member);

  // False if wait_for_lsn always returns at once.
  bool is_enabled() const { return is_enabled_; }

  // Returns once the backup has the WAL before `lsn`, which must be at or after the end of the caller's commit record
  // and must have been flushed. LSNs of different terms are not comparable, so each term needs its own BackupWaiter.
  // Fails with `halted`, or else with `unavailable`. After `deadline_s` it starts no query, so a backlog of overdue
  // transactions costs no time. The query in progress continues, because its result serves the later transactions.
  Status wait_for_lsn(int64_t lsn, double deadline_s, const catalog::AbandonCheck& is_stopped);

 private:
  Result<int64_t> query_backup_lsn(const catalog::AbandonCheck& is_stopped);

  const bool is_enabled_;
  const std::map<std::string, std::string> connection_parameters_;
  std::string node_names_json_;
  std::unique_ptr<catalog::Connection> connection_;
  int64_t backup_lsn_ = 0;
  int64_t warned_lsn_ = -1;  // backup_lsn_ at the last warning.
};

}  // namespace fta::catalog_server
