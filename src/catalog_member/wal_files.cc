#include "catalog_member/wal_files.h"

#include <algorithm>
#include <limits>
#include <sstream>

#include "common/file.h"

namespace fta::catalog_member {
namespace {

namespace fs = std::filesystem;

constexpr size_t kNamePartLength = 8;  // A segment's name has three parts.
constexpr int64_t kSegmentsPerNamePart = (int64_t{1} << 32) / kSegmentBytes;

}  // namespace

int64_t parse_lsn(const std::string& text) {
  int64_t high = 0;
  int64_t low = 0;
  char separator = 0;
  std::istringstream(text) >> std::hex >> high >> separator >> low;
  return high << 32 | low;
}

std::vector<WalPosition> parse_timeline_history(const std::string& text) {
  std::vector<WalPosition> forks;
  std::istringstream history(text);
  for (std::string line; std::getline(history, line);) {
    int64_t timeline = 0;
    std::string lsn;
    if (std::istringstream(line) >> timeline >> lsn) forks.push_back({timeline, parse_lsn(lsn)});
  }
  return forks;
}

std::string Segment::format_name() const {
  return fmt::format("{:08X}{:08X}{:08X}", timeline, index / kSegmentsPerNamePart, index % kSegmentsPerNamePart);
}

std::string format_segment_name(int64_t timeline, int64_t lsn) {
  return Segment{lsn / kSegmentBytes, timeline}.format_name();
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
  for (const WalPosition& fork : parse_timeline_history(text)) {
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

}  // namespace fta::catalog_member
