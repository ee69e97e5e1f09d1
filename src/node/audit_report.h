// The request and response of `POST /api/internal/audit`.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "common/fields.h"

namespace fta::node {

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

}  // namespace fta::node
