// Changes the storage class of existing files; see docs/media.md. Served like admin_operations.h.
#pragma once

#include "catalog/namespace_operations.h"

namespace fta::catalog {

BOOST_DEFINE_ENUM_CLASS(MigrationState, scanning, waiting_for_space, copying, finished, cancelled)

struct MigrationRow {
  int64_t migration_id = 0;
  double started_at_s = 0;
  MigrationState state = MigrationState::scanning;
  int64_t migrated_files = 0;
  int64_t migrated_bytes = 0;
  int64_t pending_files = 0;  // Found so far, and not yet migrated.
  int64_t pending_bytes = 0;
  std::string storage_class;
  std::string path;
  FTA_FIELDS(MigrationRow, migration_id, started_at_s, state, migrated_files, migrated_bytes, pending_files,
             pending_bytes, storage_class, path)
};

// Like SetDirectoryClass, but the leader then migrates the existing files. Returns the directory's running migration to
// this class if there is one.
struct StartMigration {
  FTA_OPERATION(start_migration, single, MigrationRow)
  RequestIdentity identity;
  std::string path;
  std::string storage_class;
  FTA_FIELDS(StartMigration, identity, path, storage_class)
};

// From the newest.
struct ListMigrations {
  FTA_OPERATION(list_migrations, single, std::vector<MigrationRow>)
  int64_t migration_id = 0;  // Zero: all.
  int limit = 1000;
  FTA_FIELDS(ListMigrations, migration_id, limit)
};

}  // namespace fta::catalog
