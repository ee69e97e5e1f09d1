// JSON bodies that the client and the servers share, other than catalog operations.
#pragma once

#include <string>
#include <vector>

#include "catalog/namespace_operations.h"

namespace fta::client {

inline constexpr size_t kMaxBulkPaths = 100'000;

// These take the JSON of catalog::LookUpEntry, ListDirectory and GetDirectoryUsage, and need a storage scope.
inline constexpr const char* kStatTarget = "/api/files/stat";
inline constexpr const char* kListTarget = "/api/files/list";
inline constexpr const char* kUsageTarget = "/api/files/usage";

// GET /api/admin/status and POST /api/admin/audit stand beside the operations of catalog/admin_operations.h.
inline constexpr const char* kStatusTarget = "/api/admin/status";
inline constexpr const char* kAuditTarget = "/api/admin/audit";

struct DeleteOutcome {
  int64_t deleted_count = 0;
  std::vector<std::string> not_found;
  FTA_FIELDS(DeleteOutcome, deleted_count, not_found)
};

struct AuditFinding {
  std::string source;  // "catalog", or the name of a buffer node or a library.
  std::string kind;
  std::string subject;
  std::string detail;
  FTA_FIELDS(AuditFinding, source, kind, subject, detail)
};

// The cluster is clean only if is_complete and there is no violation.
struct AuditOutcome {
  std::vector<AuditFinding> violations;
  bool is_complete = false;
  std::vector<std::string> errors;  // One for each node or library that could not be audited.
  int64_t checked_count = 0;
  FTA_FIELDS(AuditOutcome, violations, is_complete, errors, checked_count)
};

}  // namespace fta::client
