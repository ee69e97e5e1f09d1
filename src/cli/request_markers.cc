#include "cli/request_markers.h"

#include <fcntl.h>
#include <sys/stat.h>

#include "cli/local_files.h"
#include "cli/session.h"

namespace fta::cli {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kMarkerPrefix = ".fta-stage-request-";

fs::path get_marker_path(const fs::path& directory, const std::string& request_id) {
  return directory / (std::string(kMarkerPrefix) + request_id);
}

// The inode number distinguishes a marker from its copies, which no command has locked.
Result<std::string> format_marker(const File& marker, const std::string& request_id) {
  struct stat status {};
  if (::fstat(marker.get_descriptor(), &status) != 0) return make_system_error("fstat", marker.get_path());
  return fmt::format("{} {}", request_id, status.st_ino);
}

bool is_original_marker(const File& marker, const std::string& request_id) {
  const Result<std::string> expected = format_marker(marker, request_id);
  return expected && marker.get_size() == std::ssize(*expected) && read_file(marker.get_path()) == *expected;
}

}  // namespace

Result<File> create_request_marker(const fs::path& directory, const std::string& request_id) {
  File marker = FTA_TRY(open_partial_file(get_marker_path(directory, request_id), directory));
  const std::string content = FTA_TRY(mark_as_local(format_marker(marker, request_id)));
  FTA_TRY(mark_as_local(marker.write_at(0, content)));
  return marker;
}

Status end_marked_request(client::Client& client, const fs::path& directory, const std::string& request_id) {
  Status status = client.delete_stage_request(request_id);
  if (!status && status.error().code != ErrorCode::not_found) return status;
  return mark_as_local(remove_file(get_marker_path(directory, request_id)));
}

Status end_abandoned_requests(client::Client& client, const fs::path& directory) {
  std::error_code error;
  for (fs::directory_iterator entry(directory, error), end; entry != end; entry.increment(error)) {
    const std::string name = entry->path().filename();
    if (!name.starts_with(kMarkerPrefix)) continue;
    const std::string request_id = name.substr(kMarkerPrefix.size());
    if (!entry->is_regular_file(error)) continue;
    const Result<File> marker = File::open(entry->path(), O_RDWR | O_NOFOLLOW);
    if (!marker || !is_original_marker(*marker, request_id) || marker->try_lock() != true) continue;
    Status status = end_marked_request(client, directory, request_id);
    if (!status && status.error().is_retryable()) return status;
  }
  return {};
}

}  // namespace fta::cli
