// The route through which the admin API audits a buffer node or a library.
#pragma once

#include "common/audit.h"
#include "node/context.h"

namespace fta::node {

// `stop` is requested when the caller abandons the audit.
using AuditFunction = std::function<Result<AuditReport>(bool is_deep, const std::stop_token& stop)>;

void add_audit_route(const NodeContext& context, AuditFunction audit);

// Returns the error `cancelled` if `stop` is requested.
Status check_audit_not_cancelled(const std::stop_token& stop, const AuditReport& partial_report);

}  // namespace fta::node
