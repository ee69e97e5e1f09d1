#include "cluster/wal_directory.h"

#include <spdlog/spdlog.h>

#include <cstring>
#include <set>
#include <sstream>

#include "common/file.h"

namespace fta::cluster {
namespace {

constexpr size_t kTimelineLength = 8;
constexpr size_t kSegmentNameLength = 24;
constexpr uint64_t kSegmentBytes = 16 << 20;
constexpr uint64_t kPageBytes = 8192;
constexpr size_t kPageAddressOffset = 8;  // Of xlp_pageaddr in a page's header.

std::string format_segment_name(uint64_t timeline, uint64_t lsn) {
  return fmt::format("{:08X}{:08X}{:08X}", timeline, lsn >> 32, (lsn & 0xffffffff) / kSegmentBytes);
}

// A timeline's first segment repeats its parent's up to the fork, and takes precedence over it. Returns true if `name`
// is such a segment, its transfer stopped before the fork, and the parent's segment exists.
Result<bool> is_incomplete_fork_segment(const std::filesystem::path& directory, const std::string& name) {
  const auto history_path = directory / (name.substr(0, kTimelineLength) + ".history");
  if (!std::filesystem::exists(history_path)) return false;
  uint64_t parent_timeline = 0;
  uint64_t fork_lsn = 0;
  std::istringstream history(FTA_TRY(read_file(history_path)));
  for (std::string line; std::getline(history, line);) {  // The last entry is this timeline's fork.
    uint64_t timeline = 0, high = 0, low = 0;
    char separator = 0;
    if (!(std::istringstream(line) >> timeline >> std::hex >> high >> separator >> low)) continue;
    parent_timeline = timeline;
    fork_lsn = high << 32 | low;
  }
  const std::string parent_name = format_segment_name(parent_timeline, fork_lsn);
  if (parent_name.substr(kTimelineLength) != name.substr(kTimelineLength) ||
      !std::filesystem::exists(directory / parent_name)) {
    return false;
  }
  const std::string segment = FTA_TRY(read_file(directory / name));
  if (segment.size() != kSegmentBytes) return true;
  for (uint64_t page_lsn = fork_lsn - fork_lsn % kSegmentBytes; page_lsn < fork_lsn; page_lsn += kPageBytes) {
    uint64_t page_address = 0;
    std::memcpy(&page_address, segment.data() + page_lsn % kSegmentBytes + kPageAddressOffset, sizeof(page_address));
    if (page_address != page_lsn) return true;
  }
  return false;
}

}  // namespace

Result<std::vector<std::string>> list_unreached_timeline_files(const std::filesystem::path& wal_directory) {
  std::vector<std::string> unreached_names;
  std::set<std::string, std::greater<>> segment_names;
  std::vector<std::string> history_names;
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator(wal_directory, error)) {
    const std::string name = entry.path().filename();
    if (name.ends_with(".history")) history_names.push_back(name);
    if (name.size() == kSegmentNameLength) segment_names.insert(name);
  }
  if (segment_names.empty()) return unreached_names;  // A restored backup, whose WAL comes from the archive.
  // A standby confirms a position only when it has flushed all before it, so nothing after a gap was confirmed.
  if (FTA_TRY(is_incomplete_fork_segment(wal_directory, *segment_names.begin()))) {
    unreached_names.push_back(*segment_names.begin());
    segment_names.erase(segment_names.begin());
  }
  // A member whose WAL has diverged fetches the new timeline's history before it is rewound.
  const std::string newest_timeline = segment_names.begin()->substr(0, kTimelineLength);
  for (const std::string& name : history_names) {
    if (name.substr(0, kTimelineLength) > newest_timeline) unreached_names.push_back(name);
  }
  return unreached_names;
}

Status remove_unreached_timelines(const std::filesystem::path& wal_directory) {
  const std::vector<std::string> names = FTA_TRY(list_unreached_timeline_files(wal_directory));
  for (const std::string& name : names) {
    spdlog::warn("removing pg_wal/{}, whose timeline this member has not reached", name);
    FTA_TRY(remove_file(wal_directory / name));
  }
  return {};
}

}  // namespace fta::cluster
