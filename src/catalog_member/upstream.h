// Queries to the member from which this one is about to stream, on a connection from connect_as_superuser.
#pragma once

#include "catalog/connection.h"
#include "catalog_member/wal_directory.h"

namespace fta::catalog_member {

struct UpstreamHistory {
  int64_t timeline = 0;
  std::vector<WalPosition> forks;  // Where it left each earlier timeline.

  // True if a copy at `position` can continue with the upstream's WAL.
  bool contains_position(const WalPosition& position) const;
};

// Fails if `system_id` is not empty and not the upstream's (R7).
Result<UpstreamHistory> read_upstream_history(catalog::Connection& connection, const std::string& system_id);

// Creates the slot, or ends the connection that has it. A slot keeps WAL for its member. It also admits one connection
// at a time, and PostgreSQL would count two connections of one standby as two confirmations.
Status take_replication_slot(catalog::Connection& connection, const std::string& slot_name);

}  // namespace fta::catalog_member
