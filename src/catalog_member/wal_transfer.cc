#include "catalog_member/wal_transfer.h"

#include "catalog_member/upstream.h"
#include "common/file.h"

namespace fta::catalog_member {

namespace fs = std::filesystem;

Result<std::vector<std::string>> list_wal_files_after(const fs::path& wal_directory, const WalPosition& position) {
  const WalPosition end = FTA_TRY(find_wal_end(wal_directory));
  const std::string history_text = read_file(wal_directory / TimelineHistory::format_name(end.timeline)).value_or("");
  const UpstreamHistory history{end.timeline, parse_timeline_history(history_text)};
  if (end <= position || !history.contains_position(position)) {
    return make_error(ErrorCode::unavailable, "its WAL does not continue at timeline {}, LSN {:X}", position.timeline,
                      position.lsn);
  }
  std::vector<std::string> names;
  for (int64_t timeline = position.timeline + 1; timeline <= end.timeline; ++timeline)
    names.push_back(TimelineHistory::format_name(timeline));
  const TimelineHistory timelines(end.timeline, history_text);
  for (int64_t index = position.lsn / kSegmentBytes; index <= get_last_segment_index(end.lsn); ++index) {
    names.push_back(timelines.get_segment(index).format_name());
  }
  return names;
}

Result<std::string> read_wal_file(const fs::path& wal_directory, const std::string& name) {
  return read_file(wal_directory / fs::path(name).filename());
}

Status fetch_wal_files(const Members& members, const NodeConfig& source, const fs::path& wal_directory,
                       const WalPosition& position) {
  const std::string own_name = format_segment_name(position.timeline, position.lsn);
  for (const std::string& name :
       FTA_TRY(members.call<std::vector<std::string>>(source, "/wal-files", to_json(position)))) {
    http::ClientRequest request = members.make_request(source, "/wal-file");
    request.body = name;
    http::Response response = FTA_TRY(members.get_client().send(request));
    if (!response.is_success() || (!name.ends_with(".history") && response.body.size() != kSegmentBytes))
      return make_error(ErrorCode::unavailable, "{} lacks the WAL file {}", source.name, name);
    // The source's disk may be damaged.
    if (const size_t length = position.lsn % kSegmentBytes; length > 0 && name.ends_with(own_name.substr(8))) {
      response.body.replace(0, length, FTA_TRY(read_file(wal_directory / own_name)), 0, length);
    }
    FTA_TRY(replace_file(wal_directory / name, response.body));
  }
  return {};
}

}  // namespace fta::catalog_member
