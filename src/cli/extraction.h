// Writes a file from a tape to a local directory.
#pragma once

#include <functional>

#include "common/file.h"

namespace fta::cli {

// Creates `output_directory`/`path` with the content that `write_content` writes, unless that fails. It overwrites
// nothing: where the name exists with other content, it gets the suffix "." `unique_number`, and a directory whose name
// a file has gets ".directory". A repeat changes nothing.
Status write_extracted_file(const std::filesystem::path& output_directory, const std::string& path,
                            int64_t unique_number, const std::function<Status(const File&)>& write_content);

}  // namespace fta::cli
