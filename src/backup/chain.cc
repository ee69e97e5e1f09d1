#include "backup/chain.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>

#include "backup/backup_directory.h"
#include "common/file.h"

namespace fta::backup {
namespace {

namespace fs = std::filesystem;

// A chain's WAL, divided by a history.
struct WalComparison {
  std::vector<SegmentFile> shared_files;
  std::set<int64_t> foreign_timelines;
  PathList forked_paths;
};

Result<WalComparison> compare_wal(const fs::path& wal_directory, const TimelineHistory& history) {
  WalComparison comparison;
  for (const fs::path& path : list_entries(wal_directory, "0")) {
    if (path.extension() != ".history") continue;
    const int64_t timeline = std::strtoll(path.stem().c_str(), nullptr, 16);
    const auto stored_history = FTA_TRY(TimelineHistory::read(wal_directory, timeline));
    if (!stored_history || history.contains(*stored_history)) continue;
    comparison.foreign_timelines.insert(timeline);
    comparison.forked_paths.push_back(path);
  }
  for (const SegmentFile& file : list_segment_files(wal_directory)) {
    if (history.contains(file.segment) && !comparison.foreign_timelines.contains(file.segment.timeline)) {
      comparison.shared_files.push_back(file);
    } else {
      comparison.forked_paths.push_back(file.path);
    }
  }
  std::ranges::reverse(comparison.forked_paths);  // A history must outlast the segments that it shows to be foreign.
  return comparison;
}

// Returns the segments of `base` that are known to be complete: pg_basebackup pads the last one that it receives.
std::vector<SegmentFile> list_complete_base_segments(const fs::path& base) {
  try {
    std::vector<SegmentFile> files = list_segment_files(base / "pg_wal");
    if (!files.empty()) files.pop_back();
    return files;
  } catch (const fs::filesystem_error&) {
    return {};  // The chain's own WAL must then be complete.
  }
}

// Checks that the newest base backup lies in `history`, and that the WAL from it to `resume_index` is complete.
Status check_continuity(const fs::path& chain, const TimelineHistory& history, const WalComparison& comparison,
                        int64_t resume_index) {
  int64_t index = comparison.shared_files.front().segment.index;
  if (const fs::path base = find_newest_base({chain}); !base.empty()) {
    const BaseRange range = FTA_TRY(read_base_range(base));
    if (range.end_lsn > history.get_end_lsn(range.timeline) || comparison.foreign_timelines.contains(range.timeline)) {
      return make_error(ErrorCode::corrupt, "{} is not in the primary's history", base.string());
    }
    // In a chain of release 0d23ab8, wal/ starts with the base backup's last segment, which can lie after its end.
    const int64_t end_index = get_last_segment_index(range.end_lsn);
    index = find_first_incomplete_segment(list_complete_base_segments(base), history, end_index).index;
  }
  const Segment incomplete = find_first_incomplete_segment(comparison.shared_files, history, index);
  if (incomplete.index >= resume_index) return {};
  return make_error(ErrorCode::corrupt, "it lacks the segment {}", incomplete.format_name());
}

// Checks that `file` starts like the primary's copy. It has zeros where it was not yet written.
Status check_head(const SegmentFile& file, const std::string& expected) {
  std::string head(expected.size(), '\0');
  FTA_TRY(FTA_TRY(File::open(file.path, O_RDONLY)).read_at(0, head));
  if (std::ranges::equal(head, expected, [](char stored, char byte) { return stored == 0 || stored == byte; }))
    return {};
  return make_error(ErrorCode::corrupt, "{} differs from the primary's segment", file.path.string());
}

// pg_receivewal refuses a partial segment of another size, which a crash during its creation leaves.
Status prepare_partial_segment(const fs::path& wal_directory, const Segment& segment) {
  const fs::path short_path = wal_directory / segment.format_name();
  const fs::path path = short_path.string() + ".partial";
  if (fs::exists(short_path)) FTA_TRY(rename_file(short_path, path));
  FTA_TRY(FTA_TRY(File::open(path, O_WRONLY | O_CREAT)).truncate(kSegmentBytes));
  return sync_directory(wal_directory);
}

}  // namespace

Result<fs::path> create_chain(const fs::path& directory, const Segment& segment) {
  PathList chains = list_chains(directory);
  if (!chains.empty() && !is_restorable(chains.back())) chains.pop_back();
  fs::path chain = get_next_entry(directory, "chain-", chains);
  FTA_TRY(move_to_trash(chain, directory));
  FTA_TRY(create_synced_directories(chain / "wal"));
  FTA_TRY(prepare_partial_segment(chain / "wal", segment));
  return chain;
}

Status prepare_continuation(const fs::path& chain, const TimelineHistory& history,
                            const SegmentHeadReader& read_segment_head) {
  const WalComparison comparison = FTA_TRY(compare_wal(chain / "wal", history));
  if (comparison.shared_files.empty()) return make_error(ErrorCode::corrupt, "it shares no WAL with the primary");
  const SegmentFile& last_file = comparison.shared_files.back();
  const Segment last_segment = history.get_segment(last_file.segment.index);
  const bool has_last_segment = last_file.is_complete && last_file.segment == last_segment;
  const Segment next_segment = has_last_segment ? history.get_segment(last_segment.index + 1) : last_segment;
  FTA_TRY(check_continuity(chain, history, comparison, next_segment.index));
  const int64_t shared_bytes = history.get_end_lsn(last_file.segment.timeline) - last_segment.get_start_lsn();
  FTA_TRY(check_head(last_file, FTA_TRY(read_segment_head(last_segment)).substr(0, shared_bytes)));
  if (FTA_TRY(read_segment_head(next_segment)).empty()) {
    return make_error(ErrorCode::corrupt, "the primary no longer has the segment {}", next_segment.format_name());
  }

  const fs::path fork_directory = chain / fmt::format("fork-{:08}", history.get_timeline());
  for (const fs::path& path : comparison.forked_paths) {
    spdlog::info("moving {} to {}: it lies beyond a fork", path.string(), fork_directory.string());
    FTA_TRY(create_synced_directories(fork_directory));
    FTA_TRY(rename_file(path, fork_directory / path.filename()));
  }
  return prepare_partial_segment(chain / "wal", next_segment);
}

}  // namespace fta::backup
