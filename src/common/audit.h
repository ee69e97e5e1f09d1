// The messages of an audit: an AuditReport for one node or library, and an AuditOutcome for the cluster.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "common/fields.h"

namespace fta {

inline constexpr const char* kAuditPath = "/api/internal/audit";

struct AuditRequest {
  bool is_deep = false;  // Also read the data and verify its checksums.
  FTA_FIELDS(AuditRequest, is_deep)
};

struct AuditViolation {
  std::string kind;
  std::string subject;
  std::string detail;
  FTA_FIELDS(AuditViolation, kind, subject, detail)
};

struct AuditReport {
  std::vector<AuditViolation> violations;
  int64_t checked_count = 0;
  FTA_FIELDS(AuditReport, violations, checked_count)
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

}  // namespace fta
