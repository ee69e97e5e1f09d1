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
  // The same, but does not read the label, so that the files behind a damaged one can be salvaged.
  static Result<CartridgeReader> open_without_label(const std::filesystem::path& path);

  const Label& get_label() const { return label_; }

  // Visits the headers in position order without reading the data, and stops at the first error of `visit`. Fails with
  // `corrupt`, after visiting the other files, if a header is damaged or the last file is incomplete.
  Status list_files(const std::function<Status(int64_t position, const FileHeader&)>& visit) const;

  Result<FileHeader> read_file_header(int64_t position) const { return read_header(make_source(position)); }

  // Passes the verified content of the file at `position` to `sink`. After an error, discard what `sink` has received.
  Result<FileHeader> extract_file(int64_t position, const ByteSink& sink) const;

 private:
  ByteSource make_source(int64_t position) const;
  Result<int64_t> find_next_header(int64_t position, int64_t end_position) const;

  File file_;
  Label label_;
};

}  // namespace fta::tape
