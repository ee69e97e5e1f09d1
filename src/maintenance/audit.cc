#include "maintenance/audit.h"

namespace fta::maintenance {

Result<node::AuditReport> audit_catalog(catalog::Catalog& catalog) {
  constexpr double kTimeoutS = 3600;  // It scans every table.
  return from_json<node::AuditReport>(
      FTA_TRY(catalog.call_function("check_invariants", catalog::Lane::bulk, "{}", kTimeoutS)));
}

}  // namespace fta::maintenance
