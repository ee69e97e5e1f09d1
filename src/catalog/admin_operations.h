// What operators see and change. The admin API serves each operation at POST /api/admin/FUNCTION. A name that does not
// exist is not_found, and nothing changes.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "catalog/scheduler_operations.h"

namespace fta::catalog {

// `down` is the operator's setting, `faulty` the server's; an `offline` drive's server is dead.
BOOST_DEFINE_ENUM_CLASS(DriveState, up, down, faulty, offline)

struct DriveRow {
  std::string name;
  std::string library;
  std::string node;
  DriveState state = DriveState::up;
  DriveActivity activity = DriveActivity::idle;
  std::string tape;  // Of the mount, or else the loaded one.
  MountId mount_id;
  std::optional<MountKind> mount_kind;
  FTA_FIELDS(DriveRow, name, library, node, state, activity, tape, mount_id, mount_kind)
};

// By library, in the order of registration.
struct ListDrives {
  FTA_OPERATION(list_drives, single, std::vector<DriveRow>)
  FTA_FIELDS(ListDrives)
};

// A drive that goes down finishes its current file and ends its mount. item_count is the number of drives selected.
struct SetDrivesUp {
  FTA_OPERATION(set_drives_up, single, ItemCount)
  std::vector<std::string> names;
  bool selects_all = false;
  bool is_up = false;
  FTA_FIELDS(SetDrivesUp, names, selects_all, is_up)
};

}  // namespace fta::catalog
