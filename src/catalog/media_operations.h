// Retires and removes media, and finds deleted files on them; see docs/media.md. Served like admin_operations.h. What
// is still in use fails with precondition_failed.
#pragma once

#include "catalog/namespace_operations.h"

namespace fta::catalog {

// Repacks and erases the tapes, which are never written again. The rest of their pools must have space for the files.
struct RetireTapes {
  FTA_OPERATION(retire_tapes, single, ItemCount)
  std::vector<std::string> names;
  RequestIdentity identity;
  FTA_FIELDS(RetireTapes, names, identity)
};

// For tapes that are empty and erased.
struct RemoveTapes {
  FTA_OPERATION(remove_tapes, single, ItemCount)
  std::vector<std::string> names;
  RequestIdentity identity;
  FTA_FIELDS(RemoveTapes, names, identity)
};

struct PoolRow {
  std::string name;
  int64_t tape_count = 0;
  int64_t capacity_bytes = 0;
  int64_t live_bytes = 0;
  std::vector<std::string> classes;
  FTA_FIELDS(PoolRow, name, tape_count, capacity_bytes, live_bytes, classes)
};

struct ListPools {
  FTA_OPERATION(list_pools, single, std::vector<PoolRow>)
  FTA_FIELDS(ListPools)
};

// Succeeds if the pool exists.
struct CreatePool {
  FTA_OPERATION(create_pool, single, Empty)
  std::string name;
  RequestIdentity identity;
  FTA_FIELDS(CreatePool, name, identity)
};

// For a pool with no tape and no job. Also removes the classes that name it, which no directory may have.
struct RemovePool {
  FTA_OPERATION(remove_pool, single, Empty)
  RequestIdentity identity;
  std::string name;
  FTA_FIELDS(RemovePool, identity, name)
};

struct LibraryRow {
  std::string name;
  std::string failure_domain;
  int64_t tape_count = 0;
  int64_t drive_count = 0;
  FTA_FIELDS(LibraryRow, name, failure_domain, tape_count, drive_count)
};

struct ListLibraries {
  FTA_OPERATION(list_libraries, single, std::vector<LibraryRow>)
  bool selects_removed = false;  // Instead of the others.
  FTA_FIELDS(ListLibraries, selects_removed)
};

// For libraries with no tape and no drive. One returns if a server registers drives for it.
struct RemoveLibraries {
  FTA_OPERATION(remove_libraries, single, ItemCount)
  std::vector<std::string> names;
  RequestIdentity identity;
  FTA_FIELDS(RemoveLibraries, names, identity)
};

struct DeletedCopy {
  std::string tape;
  int64_t position = 0;
  FTA_FIELDS(DeletedCopy, tape, position)
};

struct DeletedFile {
  FileId file_id;
  std::string path;  // At the time of the delete.
  int64_t size = 0;
  std::vector<DeletedCopy> copies;  // Those not known to be reclaimed. Only the header at the position is proof.
  FTA_FIELDS(DeletedFile, file_id, path, size, copies)
};

struct DeletedFilePage {
  bool is_purge_pending = false;  // The page is empty, and must be requested again.
  std::vector<DeletedFile> files;
  int64_t next_batch_number = 0;  // Zero on the last page.
  int64_t disputed_count = 0;     // Files of the delete that no page has yet, because a dispute defers their purge.
  FTA_FIELDS(DeletedFilePage, is_purge_pending, files, next_batch_number, disputed_count)
};

// One page of the files of a DeleteRecord.
struct ListDeletedFiles {
  FTA_OPERATION(list_deleted_files, bulk, DeletedFilePage)
  int64_t delete_id = 0;
  int64_t after_batch_number = 0;
  FTA_FIELDS(ListDeletedFiles, delete_id, after_batch_number)
};

}  // namespace fta::catalog
