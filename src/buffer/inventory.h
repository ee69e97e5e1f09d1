// Comparisons of the node's disk with the catalog: at start (R7, R8), and in an audit.
#pragma once

#include "buffer/local_replicas.h"
#include "common/audit.h"
#include "node/context.h"

namespace fta::buffer {

// Calls `visit` for each page of the replicas that the catalog records on this node.
Status visit_recorded_replicas(node::NodeContext& context,
                               const std::function<Status(const std::vector<catalog::ReplicaRecord>&)>& visit);

// Fills the empty table from the disk, reports recorded replicas that are missing or have the wrong length as lost, and
// marks the node ready. Destroys nothing. Waits for as long as the catalog is unavailable.
Status reconcile_inventory(node::NodeContext& context, LocalReplicas& local);

// Reports recorded replicas that are missing or damaged, which also starts their repair, and files that the catalog
// does not record. Safe while the node serves.
Result<AuditReport> audit_replicas(node::NodeContext& context, LocalReplicas& local, bool is_deep);

// Repeats `operation` until its outcome is known, or `stop` is requested.
template <class Operation>
auto call_until_decided(node::NodeContext& context, const Operation& operation, const std::stop_token& stop = {}) {
  while (true) {
    auto result = context.get_catalog().call(operation);
    if (result || result.error().code != ErrorCode::unavailable || !sleep_for(0.1, stop)) return result;
  }
}

}  // namespace fta::buffer
