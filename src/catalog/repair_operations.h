// The operation with which a buffer node gives up a replica without evidence of wrong bytes.
#pragma once

#include "catalog/replica_operations.h"

namespace fta::catalog {

// Like ReportLostReplicas, for a replica whose reads fail. It may be intact, so the record is removed only if the file
// has another copy under its lock: verified_replica_id is still available, the file is safe on tape, or a healthy tape
// copy has been read back. Otherwise the call requests those read-backs and returns false, and the replica must stay.
struct ReportUnreadableReplica {
  FTA_OPERATION(report_unreadable_replica, single, bool)
  Incarnation incarnation;
  ReplicaKey replica;
  std::optional<ReplicaId> verified_replica_id;  // Another replica of the file, which the caller has read in full.
  FTA_FIELDS(ReportUnreadableReplica, incarnation, replica, verified_replica_id)
};

}  // namespace fta::catalog
