// The catalog's record of which disk holds the data of each library, buffer node and backup node (R8).
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "catalog/operation.h"

namespace fta::catalog {

BOOST_DEFINE_ENUM_CLASS(DiskKind, library, buffer, backup)

struct DiskOwner {
  DiskKind kind = DiskKind::library;
  std::string name;
  FTA_FIELDS(DiskOwner, kind, name)
  bool operator==(const DiskOwner&) const = default;
};

struct TapeLength {
  std::string name;
  int64_t length = 0;  // Recorded, and not reported lost.
  FTA_FIELDS(TapeLength, name, length)
};

struct DiskRecord {
  std::optional<std::string> disk_id;
  // The next two describe an owner without disk_id, which may have run under version 0.1.0.
  bool has_run = false;
  std::vector<TapeLength> tapes;       // All those of a library.
  std::optional<std::string> machine;  // The only one that may serve the disk. Earlier versions recorded none.
  int64_t generation = 0;              // Increases with each change of disk_id or machine, to at least its Unix ms.
  FTA_FIELDS(DiskRecord, disk_id, has_run, tapes, machine, generation)
};

struct LookUpDisk {
  FTA_OPERATION(look_up_disk, single, DiskRecord)
  DiskOwner owner;
  FTA_FIELDS(LookUpDisk, owner)
};

struct DiskRegistration {
  int64_t generation = 0;
  FTA_FIELDS(DiskRegistration, generation)
};

// Records `disk_id` and `machine`, and ends the owner's alarm. A change of either starts a generation, and fences the
// processes of the previous one. It fails with `precondition_failed` unless the record has the `previous_` values.
struct RegisterDisk {
  FTA_OPERATION(register_disk, single, DiskRegistration)
  DiskOwner owner;
  std::string disk_id;
  std::optional<std::string> previous_disk_id;
  int64_t previous_generation = 0;
  int64_t directory_generation = 0;  // A lower bound of the result, for a catalog that is older than the directory.
  std::string machine;
  FTA_FIELDS(RegisterDisk, owner, disk_id, previous_disk_id, previous_generation, directory_generation, machine)
};

// Raises an alarm for 30 s, so that it ends if the owner is taken out of service.
struct RaiseDiskAlarm {
  FTA_OPERATION(raise_disk_alarm, single, Empty)
  DiskOwner owner;
  std::string message;
  FTA_FIELDS(RaiseDiskAlarm, owner, message)
};

}  // namespace fta::catalog
