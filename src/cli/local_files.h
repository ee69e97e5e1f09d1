// The local side of a download or an extraction.
#pragma once

#include "common/file.h"

namespace fta::cli {

// Also creates the ancestors. An empty `directory` is the working directory.
Status create_local_directory(const std::filesystem::path& directory);

constexpr std::string_view kPartialSuffix = ".partial";

// The same for the same arguments, and beside `local_path`.
std::filesystem::path get_partial_path(const std::filesystem::path& local_path, int64_t content_id);

// Opens or creates the file that will be renamed to `local_path`, and locks it against other commands.
Result<File> open_partial_file(const std::filesystem::path& partial_path, const std::filesystem::path& local_path);

// Renames an open partial file. Fails if another file has taken its name, because only `file` was verified.
Status rename_partial_file(const File& file, const std::filesystem::path& local_path);

}  // namespace fta::cli
