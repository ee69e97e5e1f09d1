#include "catalog_member/wal_directory.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <cstring>
#include <set>
#include <sstream>

#include "common/file.h"

namespace fta::catalog_member {
namespace {

constexpr size_t kTimelineLength = 8;
constexpr size_t kSegmentNameLength = 24;
constexpr uint64_t kPageBytes = 8192;
constexpr uint64_t kLongPageHeaderBytes = 40;  // Of a segment's first page.

// PostgreSQL's XLogPageHeaderData and XLogRecord.
struct PageHeader {
  uint64_t unused_fields;
  uint64_t address;
  uint32_t continuation_bytes;  // Of a record that began on an earlier page.
};

struct RecordHeader {
  uint32_t length;
  uint64_t previous_lsn;
  uint64_t unused_fields;
};

template <class Header>
Header read_header(std::string_view bytes, uint64_t offset) {
  Header header{};
  if (offset < bytes.size()) bytes.copy(reinterpret_cast<char*>(&header), sizeof(header), offset);
  return header;
}

uint64_t get_page_header_bytes(uint64_t page_lsn) {
  return page_lsn % kSegmentBytes == 0 ? kLongPageHeaderBytes : sizeof(PageHeader);
}

// Returns the end of the last record that ends on the page, or 0. The rest of a recycled segment holds old records.
uint64_t find_last_record_end(std::string_view segment, uint64_t page_lsn) {
  const auto align = [](uint64_t lsn) { return (lsn + 7) / 8 * 8; };
  const auto page = read_header<PageHeader>(segment, page_lsn % kSegmentBytes);
  uint64_t lsn = align(page_lsn + get_page_header_bytes(page_lsn) + page.continuation_bytes);
  if (page.address != page_lsn || lsn > page_lsn + kPageBytes) return 0;
  uint64_t previous_lsn = 0;
  while (true) {
    const auto record = read_header<RecordHeader>(segment, lsn % kSegmentBytes);
    if (record.length < sizeof(record) || lsn + record.length > page_lsn + kPageBytes) break;
    if (previous_lsn != 0 && record.previous_lsn != previous_lsn) break;
    previous_lsn = std::exchange(lsn, align(lsn + record.length));
  }
  return previous_lsn != 0 || page.continuation_bytes != 0 ? lsn : 0;
}

// Returns the names that `is_selected` accepts, the highest first.
std::set<std::string, std::greater<>> list_names(const std::filesystem::path& directory,
                                                 bool (*is_selected)(std::string_view)) {
  std::set<std::string, std::greater<>> names;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory, error), end; entry != end; entry.increment(error)) {
    if (is_selected(entry->path().filename().native())) names.insert(entry->path().filename());
  }
  return names;
}

bool is_segment_name(std::string_view name) {
  return name.size() == kSegmentNameLength && name.find_first_not_of("0123456789ABCDEF") == name.npos;
}

bool is_history_name(std::string_view name) { return name.ends_with(".history"); }

int64_t parse_timeline(const std::string& name) { return std::stoll(name.substr(0, kTimelineLength), nullptr, 16); }

// A timeline's first segment repeats its parent's up to the fork, and takes precedence over it. Returns true if `name`
// is such a segment, its transfer stopped before the fork, and the parent's segment exists.
Result<bool> is_incomplete_fork_segment(const std::filesystem::path& directory, const std::string& name) {
  const auto history_path = directory / (name.substr(0, kTimelineLength) + ".history");
  if (!std::filesystem::exists(history_path)) return false;
  const std::vector<WalPosition> forks = parse_timeline_history(FTA_TRY(read_file(history_path)));
  if (forks.empty()) return false;
  const uint64_t fork_lsn = forks.back().lsn;
  const std::string parent_name = format_segment_name(forks.back().timeline, forks.back().lsn);
  if (parent_name.substr(kTimelineLength) != name.substr(kTimelineLength) ||
      !std::filesystem::exists(directory / parent_name)) {
    return false;
  }
  const std::string segment = FTA_TRY(read_file(directory / name));
  if (segment.size() != kSegmentBytes) return true;
  for (uint64_t page_lsn = fork_lsn - fork_lsn % kSegmentBytes; page_lsn < fork_lsn; page_lsn += kPageBytes) {
    if (read_header<PageHeader>(segment, page_lsn % kSegmentBytes).address != page_lsn) return true;
  }
  return false;
}

Result<std::vector<std::string>> list_unreached_timeline_files(const std::filesystem::path& wal_directory) {
  std::vector<std::string> unreached_names;
  auto segment_names = list_names(wal_directory, is_segment_name);
  if (segment_names.empty()) return unreached_names;  // A restored backup, whose WAL comes from the archive.
  // A standby confirms a position only when it has flushed all before it, so nothing after a gap was confirmed.
  if (FTA_TRY(is_incomplete_fork_segment(wal_directory, *segment_names.begin()))) {
    unreached_names.push_back(*segment_names.begin());
    segment_names.erase(segment_names.begin());
  }
  // A member whose WAL has diverged fetches the new timeline's history before it is rewound.
  const std::string newest_timeline = segment_names.begin()->substr(0, kTimelineLength);
  for (const std::string& name : list_names(wal_directory, is_history_name)) {
    if (name.substr(0, kTimelineLength) > newest_timeline) unreached_names.push_back(name);
  }
  return unreached_names;
}

}  // namespace

int64_t find_newest_timeline(const std::filesystem::path& wal_directory) {
  const auto names = list_names(wal_directory, is_history_name);
  return names.empty() ? 1 : parse_timeline(*names.begin());
}

Status remove_timelines_after(const std::filesystem::path& wal_directory, int64_t timeline) {
  for (const auto is_selected : {is_segment_name, is_history_name}) {
    for (const std::string& name : list_names(wal_directory, is_selected)) {
      if (parse_timeline(name) > timeline) FTA_TRY(remove_file(wal_directory / name));
    }
  }
  return {};
}

Status create_timeline_histories(const std::filesystem::path& wal_directory, int64_t timeline, int64_t next_timeline) {
  std::vector<WalPosition> forks;
  if (timeline > 1)
    forks = parse_timeline_history(FTA_TRY(read_file(wal_directory / TimelineHistory::format_name(timeline))));
  std::string text;
  for (const WalPosition& fork : forks) {
    const std::filesystem::path path = wal_directory / TimelineHistory::format_name(fork.timeline);
    if (fork.timeline > 1 && !std::filesystem::exists(path)) FTA_TRY(replace_file(path, text));
    text += fmt::format("{}\t{:X}/{:X}\tpromotion\n", fork.timeline, fork.lsn >> 32, fork.lsn & 0xffffffff);
  }
  // The other timelines are no ancestors, and get an empty file. The promotion syncs the directory.
  for (int64_t skipped = 2; skipped < next_timeline; ++skipped) {
    FTA_TRY(File::open(wal_directory / TimelineHistory::format_name(skipped), O_RDONLY | O_CREAT));
  }
  return {};
}

Status remove_unreached_timelines(const std::filesystem::path& wal_directory) {
  const std::vector<std::string> names = FTA_TRY(list_unreached_timeline_files(wal_directory));
  for (const std::string& name : names) {
    spdlog::warn("removing pg_wal/{}, whose timeline this member has not reached", name);
    FTA_TRY(remove_file(wal_directory / name));
  }
  return {};
}

Result<WalPosition> find_wal_end(const std::filesystem::path& wal_directory) {
  for (const std::string& name : list_names(wal_directory, is_segment_name)) {
    const auto parse_part = [&](size_t index) { return std::stoul(name.substr(8 * index, 8), nullptr, 16); };
    const uint64_t start_lsn = (parse_part(1) << 32) + parse_part(2) * kSegmentBytes;
    const File file = FTA_TRY(File::open(wal_directory / name, O_RDONLY));
    std::string segment(sizeof(PageHeader), '\0');
    FTA_TRY(file.read_at(0, segment));
    if (read_header<PageHeader>(segment, 0).address != start_lsn) continue;  // Not yet written.
    segment.resize(kSegmentBytes);
    FTA_TRY(file.read_at(0, segment));
    for (uint64_t page_end = start_lsn + kSegmentBytes; page_end > start_lsn; page_end -= kPageBytes) {
      if (const uint64_t lsn = find_last_record_end(segment, page_end - kPageBytes); lsn != 0) {
        return WalPosition{static_cast<int64_t>(parse_part(0)), static_cast<int64_t>(lsn)};
      }
    }
  }
  return make_error(ErrorCode::not_found, "{} has no WAL record", wal_directory.string());
}

bool has_replayed_flushed_wal(const std::filesystem::path& wal_directory, const WalPosition& position,
                              const WalPosition& flushed) {
  if (position.timeline < flushed.timeline) return false;
  if (position.lsn >= flushed.lsn) return true;
  if (flushed.lsn % kPageBytes != 0) return false;
  const auto skip_page_header = [](uint64_t lsn) {
    return lsn % kPageBytes == 0 ? lsn + get_page_header_bytes(lsn) : lsn;
  };
  std::string length_bytes(sizeof(uint32_t), '\0');
  const auto segment = File::open(wal_directory / format_segment_name(position.timeline, position.lsn), O_RDONLY);
  if (!segment || !segment->read_at(static_cast<int64_t>(skip_page_header(position.lsn) % kSegmentBytes), length_bytes))
    return false;
  // The next record is incomplete if it is longer than the flushed pages.
  uint64_t flushed_bytes = 0;
  for (uint64_t lsn = position.lsn; std::cmp_less(lsn, flushed.lsn); lsn += kPageBytes - lsn % kPageBytes) {
    flushed_bytes += kPageBytes - skip_page_header(lsn) % kPageBytes;
  }
  return read_header<uint32_t>(length_bytes, 0) > flushed_bytes;
}

}  // namespace fta::catalog_member
