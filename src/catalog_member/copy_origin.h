// Records from which member a copy of the catalog descends. The record is a file in PostgreSQL's data directory, so a
// clone or a rewind replaces it with the source's, and thereby reveals itself.
#pragma once

#include <filesystem>

#include "common/fields.h"
#include "common/result.h"

namespace fta::catalog_member {

struct CopyOrigin {
  std::string owner;  // The member that wrote the record.
  std::string origin;
  FTA_FIELDS(CopyOrigin, owner, origin)
};

// Returns empty fields if there is no readable record.
CopyOrigin read_copy_origin(const std::filesystem::path& data_directory);

Status write_copy_origin(const std::filesystem::path& data_directory, const CopyOrigin& record);

}  // namespace fta::catalog_member
