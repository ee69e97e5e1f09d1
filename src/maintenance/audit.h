// The catalog's part of the audit.
#pragma once

#include "catalog/catalog.h"
#include "node/audit_report.h"

namespace fta::maintenance {

// Checks that names, files, replicas, segments, tape totals and queues agree, in one snapshot. Reports at most 1,000
// violations.
Result<node::AuditReport> audit_catalog(catalog::Catalog& catalog);

}  // namespace fta::maintenance
