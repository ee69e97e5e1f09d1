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
  // An independent copy has agreed with this one since the owner's start, and the page guard has covered it since.
  bool has_witness = false;
  bool had_source_witness = false;  // `has_witness` of the copy from which this one was cloned.
  bool operator==(const CopyOrigin&) const = default;
  FTA_FIELDS(CopyOrigin, owner, origin, has_witness, had_source_witness)
};

// Returns empty fields if there is no readable record.
CopyOrigin read_copy_origin(const std::filesystem::path& data_directory);

Status write_copy_origin(const std::filesystem::path& data_directory, const CopyOrigin& record);

}  // namespace fta::catalog_member
