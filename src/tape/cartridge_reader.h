// Lists and extracts a tape file without a drive or a catalog.
#pragma once

#include <filesystem>
#include <functional>

#include "common/file.h"
#include "tape/format.h"

namespace fta::tape {

// Takes no lock, so a drive may be changing what follows the recorded end of data. Thread-safe.
class CartridgeReader {
 public:
  // `path` names a NAME.tape file. Errors: not_found, corrupt (also for a blank tape).
  static Result<CartridgeReader> open(const std::filesystem::path& path);

  const Label& get_label() const { return label_; }

  // Visits the headers in position order without reading the data, and stops at the first error of `visit`. Fails with
  // `corrupt`, after visiting the files before it, at a damaged header or an incomplete last file.
  Status list_files(const std::function<Status(int64_t position, const FileHeader&)>& visit) const;

  Result<FileHeader> read_file_header(int64_t position) const { return read_header(make_source(position)); }

  // Passes the verified content of the file at `position` to `sink`. After an error, discard what `sink` has received.
  Result<FileHeader> extract_file(int64_t position, const ByteSink& sink) const;

 private:
  ByteSource make_source(int64_t position) const;

  File file_;
  Label label_;
};

}  // namespace fta::tape
