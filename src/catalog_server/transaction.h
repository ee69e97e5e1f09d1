// Runs one batch on one backend.
#pragma once

#include "catalog/connection.h"
#include "catalog_server/call.h"

namespace fta::catalog_server {

struct TransactionOptions {
  bool is_replicated = true;
  bool requires_standby = true;
  double lock_timeout_s = 0;
};

struct Commit {
  int64_t lsn = 0;                     // Just before its commit record. Zero if it was not replicated.
  std::vector<std::string> topics;     // The arguments of wake_subscribers.
  std::vector<std::string> responses;  // One for each call.
};

// Returns once the transaction has committed. The errors are those of Connection::execute_sql.
Result<Commit> execute_transaction(catalog::Connection& connection, const Batch& batch,
                                   const TransactionOptions& options, const catalog::AbandonCheck& should_abandon);

// True if the last transaction was rolled back because of another one: by a lock timeout, a deadlock or a race.
bool has_met_conflict(const catalog::Connection& connection);

}  // namespace fta::catalog_server
