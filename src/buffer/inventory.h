// Comparisons of the node's disk with the catalog: at start (R7, R8), and in an audit.
#pragma once

#include "buffer/local_replicas.h"
#include "catalog/retry.h"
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
// does not record. Safe while the node serves. Fails with `cancelled` after `stop`.
Result<AuditReport> audit_replicas(node::NodeContext& context, LocalReplicas& local, bool is_deep,
                                   const std::stop_token& stop);

// Repeats `operation` until its outcome is known.
template <class Operation>
auto call_until_decided(node::NodeContext& context, const Operation& operation) {
  return catalog::retry_while_unavailable([&] { return context.get_catalog().call(operation); });
}

}  // namespace fta::buffer
