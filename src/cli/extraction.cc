#include "cli/extraction.h"

#include <fcntl.h>

#include "cli/session.h"
#include "common/path.h"

namespace fta::cli {

namespace fs = std::filesystem;

Status write_extracted_file(const fs::path& output_directory, const std::string& path, int64_t unique_number,
                            const std::function<Status(const File&)>& write_content) {
  // `path` is input like any other: it must not leave output_directory.
  fs::path output_path = output_directory / FTA_TRY(normalize_path(path)).substr(1);
  std::error_code error;
  fs::create_directories(output_path.parent_path(), error);
  if (error)
    return make_error(ErrorCode::internal, "create {}: {}", output_path.parent_path().string(), error.message());
  if (fs::exists(output_path, error)) output_path += fmt::format(".{}", unique_number);
  if (fs::exists(output_path, error)) return make_error(ErrorCode::already_exists, "{} exists", output_path.string());

  const fs::path partial_path = output_path.parent_path() / fmt::format(".fta-{}.partial", unique_number);
  const File file = FTA_TRY(mark_as_local(File::open(partial_path, O_WRONLY | O_CREAT | O_TRUNC | O_NOFOLLOW, 0666)));
  Status written = write_content(file);
  FTA_TRY(mark_as_local(written ? rename_file(partial_path, output_path) : remove_file(partial_path)));
  return written;
}

}  // namespace fta::cli
