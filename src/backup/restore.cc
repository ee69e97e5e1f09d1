#include "backup/restore.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "backup/base_range.h"
#include "common/file.h"
#include "common/process.h"

namespace fta::backup {
namespace {

namespace fs = std::filesystem;

// Returns the chain of the newest base backup in `source`, and the linked chains that follow it.
PathList select_chains(const fs::path& source) {
  if (fs::exists(source / "wal")) return {source};
  PathList chains;
  for (const fs::path& chain : list_chains(source)) {
    if (!list_bases(chain).empty()) chains.clear();
    if (is_restorable(chain)) chains.push_back(chain);
  }
  return chains;
}

// A copy of a segment is a prefix of it, padded with zeros.
int64_t get_written_length(const std::string& content) {
  return static_cast<int64_t>(content.find_last_not_of('\0') + 1);
}

// Returns the history of the highest timeline that has WAL beyond its fork. Until then, its first segment would hide
// the parent's longer one.
Result<TimelineHistory> find_newest_history(const std::vector<SegmentFile>& files) {
  TimelineHistory newest(1, "");
  for (const SegmentFile& file : files) {
    if (file.segment.timeline <= newest.get_timeline()) continue;
    const auto history = FTA_TRY(TimelineHistory::read(file.path.parent_path(), file.segment.timeline));
    const int64_t end_lsn = file.segment.get_start_lsn() + get_written_length(FTA_TRY(read_file(file.path)));
    if (history && end_lsn > history->get_fork_lsn()) newest = *history;
  }
  return newest;
}

// Of two copies, the longer one wins. `size` is 0 for a file that needs no padding.
Status merge_file(const fs::path& source, const fs::path& destination, size_t size) {
  std::string content = FTA_TRY(read_file(source));
  const int64_t existing_length = fs::exists(destination) ? get_written_length(FTA_TRY(read_file(destination))) : 0;
  if (get_written_length(content) <= existing_length) return {};
  content.resize(std::max(content.size(), size));
  return replace_file(destination, content);
}

Status merge_wal(const std::vector<SegmentFile>& files, int64_t newest_timeline, const fs::path& wal_directory) {
  for (const SegmentFile& file : files) {
    FTA_TRY(merge_file(file.path, wal_directory / file.segment.format_name(), kSegmentBytes));
    const std::string history_name = TimelineHistory::format_name(file.segment.timeline);
    const fs::path history_path = file.path.parent_path() / history_name;
    if (fs::exists(history_path)) FTA_TRY(merge_file(history_path, wal_directory / history_name, 0));
  }
  // PostgreSQL's search for the newest timeline stops at the first number without a history file.
  for (int64_t timeline = 2; timeline < newest_timeline; ++timeline) {
    const fs::path path = wal_directory / TimelineHistory::format_name(timeline);
    if (!fs::exists(path)) FTA_TRY(replace_file(path, ""));
  }
  return {};
}

}  // namespace

Result<fs::path> assemble_data_directory(const PathList& sources, const fs::path& destination,
                                         const fs::path& postgresql_bin_directory) {
  PathList wal_directories;
  std::map<BaseRange, fs::path> bases;
  for (const fs::path& source : sources) {
    const PathList chains = select_chains(source);
    for (const fs::path& chain : chains) wal_directories.push_back(chain / "wal");
    if (const fs::path base = find_newest_base(chains); !base.empty()) bases[FTA_TRY(read_base_range(base))] = base;
    if (chains.empty()) return make_error(ErrorCode::not_found, "{} has no complete base backup", source.string());
  }
  if (bases.empty()) {
    return make_error(ErrorCode::not_found, "{} has no complete base backup; add another backup node's directory",
                      sources.front().string());
  }
  const BaseRange& range = bases.rbegin()->first;
  const fs::path& base = bases.rbegin()->second;

  std::vector<SegmentFile> files = list_segment_files(base / "pg_wal");
  // pg_basebackup gives no suffix to a segment that it has only begun.
  for (SegmentFile& file : files) file.is_complete &= file.segment.get_start_lsn() < range.end_lsn;
  for (const fs::path& directory : wal_directories)
    std::ranges::copy(list_segment_files(directory), std::back_inserter(files));
  std::ranges::sort(files, {}, &SegmentFile::segment);
  const TimelineHistory history = FTA_TRY(find_newest_history(files));
  std::erase_if(files, [&](const SegmentFile& file) { return !history.contains(file.segment); });
  if (files.empty() || range.end_lsn > history.get_end_lsn(range.timeline)) {
    return make_error(ErrorCode::corrupt, "the WAL of timeline {} does not continue {}", history.get_timeline(),
                      base.string());
  }
  const Segment incomplete = find_first_incomplete_segment(files, history, range.start_lsn / kSegmentBytes);
  if (incomplete.index < files.back().segment.index) {
    const std::string message = fmt::format("the WAL has a gap in the segment {}", incomplete.format_name());
    if (sources.size() > 1 || sources.front() / "wal" != wal_directories.front()) {
      return make_error(ErrorCode::corrupt,
                        "{}. Add another backup node's directory, or name only {} to restore what precedes the gap",
                        message, base.parent_path().string());
    }
    spdlog::warn("{}; later commits are not restored", message);
    std::erase_if(files, [&](const SegmentFile& file) { return file.segment.index > incomplete.index; });
  }
  const int64_t timeline = FTA_TRY(find_newest_history(files)).get_timeline();
  std::erase_if(files, [&](const SegmentFile& file) { return file.segment.timeline > timeline; });

  fs::copy(base, destination, fs::copy_options::recursive);
  FTA_TRY(run_child({postgresql_bin_directory / "pg_verifybackup", "--quiet", destination}));
  FTA_TRY(merge_wal(files, timeline, destination / "pg_wal"));
  return base;
}

}  // namespace fta::backup
