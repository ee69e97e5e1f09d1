#include "cli/extraction.h"

#include <fcntl.h>

#include "cli/local_files.h"
#include "cli/session.h"
#include "common/path.h"

namespace fta::cli {
namespace {

namespace fs = std::filesystem;

constexpr int64_t kCompareBlockBytes = 512 << 10;

// False if `path` cannot be opened.
Result<bool> has_same_bytes(const File& file, const fs::path& path) {
  const int64_t size = FTA_TRY(file.get_size());
  const auto other_file = File::open(path, O_RDONLY);
  if (!other_file || other_file->get_size() != size) return false;
  std::string block;
  std::string other_block;
  for (int64_t offset = 0; offset < size; offset += kCompareBlockBytes) {
    block.resize(std::min(kCompareBlockBytes, size - offset));
    other_block.resize(block.size());
    if (FTA_TRY(file.read_at(offset, block)) != FTA_TRY(other_file->read_at(offset, other_block))) return false;
    if (block != other_block) return false;
  }
  return true;
}

// Gives the complete `file` the first of `paths` that is free, or removes it if an earlier one has the same bytes.
Status rename_unless_present(const File& file, const std::vector<fs::path>& paths) {
  FTA_TRY(file.check_deferred_writes());
  for (const fs::path& path : paths) {
    std::error_code ignored;
    const fs::file_status status = fs::symlink_status(path, ignored);
    if (!fs::exists(status)) return rename_file(file.get_path(), path);
    if (fs::is_regular_file(status) && FTA_TRY(has_same_bytes(file, path))) return remove_file(file.get_path());
  }
  return make_error(ErrorCode::already_exists, "{} exists with other content", paths.back().string());
}

}  // namespace

Status write_extracted_file(const fs::path& output_directory, const std::string& path, int64_t unique_number,
                            const std::function<Status(const File&)>& write_content) {
  // `path` is input like any other: it must not leave output_directory.
  const fs::path output_path = output_directory / FTA_TRY(normalize_path(path)).substr(1);
  FTA_TRY(create_local_directory(output_path.parent_path()));
  const fs::path partial_path = output_path.parent_path() / fmt::format(".fta-{}.partial", unique_number);
  const File file = FTA_TRY(open_partial_file(partial_path, output_path));
  const std::vector<fs::path> paths = {output_path, fmt::format("{}.{}", output_path.string(), unique_number)};
  Status status = mark_as_local(file.truncate(0)).and_then([&] { return write_content(file); }).and_then([&] {
    return mark_as_local(rename_unless_present(file, paths));
  });
  if (!status) FTA_TRY(mark_as_local(remove_file(partial_path)));
  return status;
}

}  // namespace fta::cli
