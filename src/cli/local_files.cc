#include "cli/local_files.h"

#include <fcntl.h>

#include "cli/session.h"

namespace fta::cli {

namespace fs = std::filesystem;

Status create_local_directory(const fs::path& directory) {
  std::error_code error;
  if (!directory.empty()) fs::create_directories(directory, error);
  if (error)
    return make_error(ErrorCode::invalid_argument, "create directory {}: {}", directory.string(), error.message());
  return {};
}

fs::path get_partial_path(const fs::path& local_path, int64_t content_id) {
  const uint32_t name_hash = compute_crc32c(local_path.filename().string());
  return local_path.parent_path() / fmt::format(".fta-{:08x}-{}.partial", name_hash, content_id);
}

Result<File> open_partial_file(const fs::path& partial_path, const fs::path& local_path) {
  File file = FTA_TRY(mark_as_local(File::open(partial_path, O_RDWR | O_CREAT | O_NOFOLLOW, 0666)));
  if (!FTA_TRY(mark_as_local(file.try_lock())))
    return make_error(ErrorCode::already_exists, "another `fta` command is writing {}", local_path.string());
  return file;
}

}  // namespace fta::cli
