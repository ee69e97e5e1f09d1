#include "cli/local_files.h"

#include <fcntl.h>
#include <sys/stat.h>

#include "cli/session.h"

namespace fta::cli {

namespace fs = std::filesystem;

namespace {

bool is_at_opened_path(const File& file) {
  struct stat opened {};
  struct stat named {};
  return ::fstat(file.get_descriptor(), &opened) == 0 && ::lstat(file.get_path().c_str(), &named) == 0 &&
         opened.st_dev == named.st_dev && opened.st_ino == named.st_ino;
}

}  // namespace

Status create_local_directory(const fs::path& directory) {
  std::error_code error;
  if (!directory.empty()) fs::create_directories(directory, error);
  if (error)
    return make_error(ErrorCode::invalid_argument, "create directory {}: {}", directory.string(), error.message());
  return {};
}

fs::path get_partial_path(const fs::path& local_path, int64_t content_id) {
  const uint32_t name_hash = compute_crc32c(local_path.filename().string());
  return local_path.parent_path() / fmt::format(".fta-{:08x}-{}{}", name_hash, content_id, kPartialSuffix);
}

Result<File> open_partial_file(const fs::path& partial_path, const fs::path& local_path) {
  File file = FTA_TRY(mark_as_local(File::open(partial_path, O_RDWR | O_CREAT | O_NOFOLLOW, 0666)));
  // The previous holder of the lock can have renamed the file to its destination since the open.
  if (!FTA_TRY(mark_as_local(file.try_lock())) || !is_at_opened_path(file))
    return make_error(ErrorCode::already_exists, "another `fta` command is writing {}", local_path.string());
  return file;
}

Status rename_partial_file(const File& file, const fs::path& local_path) {
  if (is_at_opened_path(file)) return rename_file(file.get_path(), local_path);
  return make_error(ErrorCode::already_exists, "another program replaced or removed {}", file.get_path());
}

}  // namespace fta::cli
