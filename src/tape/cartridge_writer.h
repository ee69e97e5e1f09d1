// Writes a whole cartridge without a drive, at disk speed, for catalog::ImportTapes.
#pragma once

#include <filesystem>

#include "catalog/import_operations.h"
#include "common/file.h"
#include "tape/format.h"

namespace fta::tape {

// Files with equal paths and sizes get equal positions on every cartridge. The capacity that a list of files needs is
// kLabelBytes plus the sum of their get_segment_length.
class CartridgeWriter {
 public:
  // Locks and labels LIBRARY_DIRECTORY/NAME.tape. Fails with already_exists unless the cartridge is blank.
  static Result<CartridgeWriter> create(const std::filesystem::path& library_directory, const std::string& tape_name,
                                        const Label& label, int64_t capacity_bytes);

  // Errors: end_of_tape.
  Result<catalog::ImportedFile> append(const FileHeader& header, const ByteSource& payload);

  // Syncs the cartridge and releases its lock.
  Status finish();

 private:
  File file_;
  int64_t capacity_bytes_ = 0;
  int64_t position_ = 0;
};

}  // namespace fta::tape
