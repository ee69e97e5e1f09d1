#include "backup/wal_files.h"

#include <algorithm>
#include <limits>
#include <sstream>

#include "catalog_member/wal_directory.h"
#include "common/file.h"
#include "common/json.h"

namespace fta::backup {
namespace {

namespace fs = std::filesystem;

constexpr size_t kNamePartLength = 8;  // A segment's name has three parts.
constexpr int64_t kSegmentsPerNamePart = (int64_t{1} << 32) / kSegmentBytes;

// Parses the form "1/2A000028".
int64_t parse_lsn(const std::string& text) {
  int64_t high = 0;
  int64_t low = 0;
  char separator = 0;
  std::istringstream(text) >> std::hex >> high >> separator >> low;
  return high << 32 | low;
}

}  // namespace

std::string Segment::format_name() const {
  return fmt::format("{:08X}{:08X}{:08X}", timeline, index / kSegmentsPerNamePart, index % kSegmentsPerNamePart);
}

std::vector<SegmentFile> list_segment_files(const fs::path& wal_directory) {
  std::vector<SegmentFile> files;
  for (const fs::path& path : fs::directory_iterator(wal_directory)) {
    const bool is_partial = path.extension() == ".partial";
    const std::string name = is_partial ? path.stem() : path.filename();
    if (name.size() != 3 * kNamePartLength || name.find_first_not_of("0123456789ABCDEF") != std::string::npos) continue;
    const auto parse_part = [&](size_t index) {
      return std::stoll(name.substr(index * kNamePartLength, kNamePartLength), nullptr, 16);
    };
    std::error_code error;  // pg_receivewal may just have renamed the file.
    files.push_back({.segment = {parse_part(1) * kSegmentsPerNamePart + parse_part(2), parse_part(0)},
                     .path = path,
                     .is_complete = !is_partial && fs::file_size(path, error) == kSegmentBytes});
  }
  std::ranges::sort(files, {}, &SegmentFile::segment);
  return files;
}

TimelineHistory::TimelineHistory(int64_t timeline, const std::string& text) {
  for (const catalog_member::WalPosition& fork : catalog_member::parse_timeline_history(text)) {
    if (fork.timeline < timeline) end_lsns_[fork.timeline] = fork.lsn;
  }
  end_lsns_[timeline] = std::numeric_limits<int64_t>::max();
}

std::string TimelineHistory::format_name(int64_t timeline) { return fmt::format("{:08X}.history", timeline); }

Result<std::optional<TimelineHistory>> TimelineHistory::read(const fs::path& wal_directory, int64_t timeline) {
  const fs::path path = wal_directory / format_name(timeline);
  if (!fs::exists(path) || fs::is_empty(path)) return std::nullopt;
  return TimelineHistory(timeline, FTA_TRY(read_file(path)));
}

int64_t TimelineHistory::get_fork_lsn() const {
  return end_lsns_.size() > 1 ? std::next(end_lsns_.rbegin())->second : 0;
}

bool TimelineHistory::contains(const TimelineHistory& other) const {
  const auto entry = end_lsns_.find(other.get_timeline());
  return entry != end_lsns_.end() &&
         std::equal(end_lsns_.begin(), entry, other.end_lsns_.begin(), std::prev(other.end_lsns_.end()));
}

Segment TimelineHistory::get_segment(int64_t index) const {
  const auto reaches_end = [&](const auto& entry) { return entry.second / kSegmentBytes > index; };
  const auto entry = std::ranges::find_if(end_lsns_, reaches_end);
  return {index, entry == end_lsns_.end() ? get_timeline() : entry->first};
}

Segment find_first_incomplete_segment(const std::vector<SegmentFile>& files, const TimelineHistory& history,
                                      int64_t index) {
  for (const SegmentFile& file : files) {
    if (file.is_complete && file.segment == history.get_segment(index)) ++index;
  }
  return history.get_segment(index);
}

Result<BaseRange> read_base_range(const fs::path& base) {
  const fs::path path = base / "backup_manifest";
  const Result<json::value> manifest = parse_json(FTA_TRY(read_file(path)));
  try {
    const json::value& range = manifest.value().at("WAL-Ranges").at(0);  // A backup of a primary has one.
    return BaseRange{.timeline = range.at("Timeline").as_int64(),
                     .start_lsn = parse_lsn(std::string(range.at("Start-LSN").as_string())),
                     .end_lsn = parse_lsn(std::string(range.at("End-LSN").as_string()))};
  } catch (const std::exception&) {
    return make_error(ErrorCode::corrupt, "{} has no valid WAL range", path.string());
  }
}

}  // namespace fta::backup
