// JSON bodies that the client and the servers share, other than catalog operations.
#pragma once

#include <string>
#include <vector>

#include "catalog/namespace_operations.h"

namespace fta::client {

inline constexpr size_t kMaxBulkPaths = 100'000;

struct DeleteOutcome {
  int64_t deleted_count = 0;
  std::vector<std::string> not_found;
  FTA_FIELDS(DeleteOutcome, deleted_count, not_found)
};

struct AuditFinding {
  std::string source;  // "catalog", or the name of the node that found it.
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
