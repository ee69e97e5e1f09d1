// The audit of the whole cluster.
#pragma once

#include "common/audit.h"
#include "node/context.h"

namespace fta::admin {

// Audits the catalog, every buffer node and every library, in parallel. A library is audited by the first of its tape
// servers that answers. A part that cannot be audited makes the outcome incomplete. `stop` cancels every part but the
// catalog's.
Result<AuditOutcome> audit_cluster(const node::NodeContext& context, const AuditRequest& request,
                                   const std::stop_token& stop);

}  // namespace fta::admin
