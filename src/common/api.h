// Targets, limits and JSON bodies that the client and the servers share, other than catalog operations.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "common/fields.h"
#include "common/result.h"

namespace fta {

inline constexpr size_t kMaxBulkPaths = 100'000;

// These take the JSON of catalog::LookUpEntry, ListDirectory and GetDirectoryUsage, and need a storage scope.
inline constexpr const char* kStatTarget = "/api/files/stat";
inline constexpr const char* kListTarget = "/api/files/list";
inline constexpr const char* kUsageTarget = "/api/files/usage";
// Takes catalog::CheckDelete, and needs the scope of a delete.
inline constexpr const char* kCheckDeleteTarget = "/api/files/check-delete";

// The `error` of a directory in the answer of /api/v1/archiveinfo.
inline constexpr const char* kDirectoryLocalityError = "is a directory";

// GET /api/admin/status and POST /api/admin/audit stand beside the operations of catalog/admin_operations.h.
inline constexpr const char* kStatusTarget = "/api/admin/status";
inline constexpr const char* kAuditTarget = "/api/admin/audit";

// On tape servers. Takes a CartridgeLockQuery, and returns whether a drive of any server holds that cartridge.
inline constexpr const char* kCartridgeLockTarget = "/api/internal/cartridge-lock";

struct CartridgeLockQuery {
  std::string tape;
  FTA_FIELDS(CartridgeLockQuery, tape)
};

// A deep audit reads whole disks. A dead node is detected by its lease.
inline constexpr double kAuditTimeoutS = 7 * 86'400;

// Takes catalog::RepairNames, which reads every name.
inline constexpr const char* kRepairNamesTarget = "/api/admin/repair_names";
inline constexpr double kRepairNamesTimeoutS = 3600;

// In the counters of a node's report and of the status, this prefix and an activity's name are the key of drive
// seconds.
inline constexpr std::string_view kDriveSecondsPrefix = "drive_s.";

// An item of a bulk call that failed alone.
struct PathFailure {
  std::string path;
  ErrorCode code = ErrorCode::internal;
  std::string error;
  FTA_FIELDS(PathFailure, path, code, error)
};

struct ReleaseOutcome {
  std::vector<PathFailure> failed;
  FTA_FIELDS(ReleaseOutcome, failed)
};

struct DeleteOutcome {
  int64_t deleted_count = 0;
  std::vector<std::string> not_found;
  std::vector<PathFailure> failed;
  FTA_FIELDS(DeleteOutcome, deleted_count, not_found, failed)
};

struct NameFailure {
  std::string name;
  ErrorCode code = ErrorCode::internal;
  std::string error;
  FTA_FIELDS(NameFailure, name, code, error)
};

// Of an operator's call that changes a list of drives, tapes or nodes.
struct NameListOutcome {
  int64_t item_count = 0;
  std::vector<NameFailure> failed;
  std::vector<std::string> warnings;
  FTA_FIELDS(NameListOutcome, item_count, failed, warnings)
};

}  // namespace fta
