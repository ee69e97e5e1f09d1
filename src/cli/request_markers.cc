#include "cli/request_markers.h"

#include <fcntl.h>

#include "cli/local_files.h"
#include "cli/session.h"

namespace fta::cli {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kMarkerPrefix = ".fta-stage-request-";

fs::path get_marker_path(const fs::path& directory, const std::string& request_id) {
  return directory / (std::string(kMarkerPrefix) + request_id);
}

}  // namespace

Result<File> create_request_marker(const fs::path& directory, const std::string& request_id) {
  File marker = FTA_TRY(open_partial_file(get_marker_path(directory, request_id), directory));
  FTA_TRY(mark_as_local(marker.write_at(0, request_id)));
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
    if (entry->file_size(error) != request_id.size() || read_file(entry->path()) != request_id) continue;
    const Result<File> marker = File::open(entry->path(), O_RDWR | O_NOFOLLOW);
    if (!marker || marker->try_lock() != true) continue;
    Status status = end_marked_request(client, directory, request_id);
    if (!status && status.error().is_retryable()) return status;
  }
  return {};
}

}  // namespace fta::cli
