// Freezes the rows of PostgreSQL's own tables soon after they are written (R10). Autovacuum would take 50 million
// transactions, until which one damaged page of pg_xact can hide the catalog's tables and functions. A primary then
// marks those rows as aborted, and sends the marks to its standbys.
#pragma once

#include <map>

#include "catalog_member/session.h"

namespace fta::catalog_member {

// Not thread-safe.
class SystemTableFreezer {
 public:
  explicit SystemTableFreezer(ConnectionParameters member) : member_(std::move(member)) {}

  // Precondition: the member is the primary. Freezes each table that has changed since its last freeze, and after
  // reset() all of them.
  Status freeze_changed_tables(const std::stop_token& stop);
  void reset();

 private:
  struct LastChange {
    int64_t change_count = -1;
    int64_t end_id = 0;  // Only earlier transactions had changed the table when change_count was read.
  };

  const ConnectionParameters member_;
  std::optional<Session> session_;
  std::map<std::string, LastChange> last_changes_;  // By table.
};

}  // namespace fta::catalog_member
