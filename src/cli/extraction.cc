#include "cli/extraction.h"

#include <fcntl.h>

#include <boost/locale/encoding_utf.hpp>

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
    if (!fs::exists(status)) return rename_partial_file(file, path);
    if (fs::is_regular_file(status) && FTA_TRY(has_same_bytes(file, path))) return remove_file(file.get_path());
  }
  return make_error(ErrorCode::already_exists, "{} exists with other content", paths.back().string());
}

// Shortens `name` if necessary, at the start of a UTF-8 character.
std::string append_suffix(const std::string& name, const std::string& suffix) {
  return boost::locale::conv::utf_to_utf<char>(name.substr(0, kMaxNameBytes - suffix.size())) + suffix;
}

// A tape can hold a file, and later files below a directory of the same name.
fs::path select_local_directory(fs::path directory, const fs::path& relative_path) {
  for (const fs::path& name : relative_path) {
    std::error_code ignored;
    const bool is_taken = fs::exists(directory / name, ignored) && !fs::is_directory(directory / name, ignored);
    directory /= is_taken ? append_suffix(name, ".directory") : name.string();
  }
  return directory;
}

}  // namespace

Status write_extracted_file(const fs::path& output_directory, const std::string& path, int64_t unique_number,
                            const std::function<Status(const File&)>& write_content) {
  // `path` is input like any other: it must not leave output_directory.
  const fs::path relative_path = FTA_TRY(normalize_path(path)).substr(1);
  const fs::path directory = select_local_directory(output_directory, relative_path.parent_path());
  FTA_TRY(create_local_directory(directory));
  const std::string name = relative_path.filename();
  const std::vector<fs::path> paths = {directory / name,
                                       directory / append_suffix(name, fmt::format(".{}", unique_number))};
  const File file = FTA_TRY(open_partial_file(get_partial_path(paths[0], unique_number), paths[0]));
  Status status = mark_as_local(file.truncate(0)).and_then([&] { return write_content(file); }).and_then([&] {
    return mark_as_local(rename_unless_present(file, paths));
  });
  if (!status) FTA_TRY(mark_as_local(remove_file(file.get_path())));
  return status;
}

}  // namespace fta::cli
