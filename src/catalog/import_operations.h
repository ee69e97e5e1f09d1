// Bulk loading of files whose tapes were written outside the cluster.
#pragma once

#include <string>
#include <vector>

#include "catalog/tape_operations.h"

namespace fta::catalog {

struct ImportIncarnation {
  Incarnation incarnation;
  FTA_FIELDS(ImportIncarnation, incarnation)
};

// Issues an incarnation for an importer's IdGenerator.
struct BeginImport {
  FTA_OPERATION(begin_import, single, ImportIncarnation)
  FTA_FIELDS(BeginImport)
};

struct ImportedFile {
  FileId file_id;
  std::string path;
  int64_t size = 0;
  uint32_t adler32 = 0;
  int64_t position = 0;  // The same on every tape of the group.
  int64_t length = 0;
  FTA_FIELDS(ImportedFile, file_id, path, size, adler32, position, length)
};

// Records `files`, in position order, as archived on a group of idle scratch tapes with the same layout: one tape per
// copy of the default storage class, labelled with its current generation. Marks the tapes full. Errors:
// already_exists, precondition_failed.
struct ImportTapes {
  FTA_OPERATION(import_tapes, bulk, Empty)
  std::vector<TapeId> tape_ids;
  int64_t capacity_bytes = 0;
  std::vector<ImportedFile> files;
  FTA_FIELDS(ImportTapes, tape_ids, capacity_bytes, files)
};

}  // namespace fta::catalog
