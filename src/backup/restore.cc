#include "backup/restore.h"

#include <fmt/chrono.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "backup/confirmation.h"
#include "backup/segment_copies.h"
#include "backup/wal_merge.h"
#include "backup/wal_records.h"
#include "common/file.h"
#include "common/process.h"

namespace fta::backup {
namespace {

namespace fs = std::filesystem;

bool is_chain(const fs::path& source) { return fs::exists(source / "wal"); }

// Returns the chain of the newest base backup in `source`, and the linked chains that follow it.
PathList select_chains(const fs::path& source) {
  if (is_chain(source)) return {source};
  PathList chains;
  for (const fs::path& chain : list_chains(source)) {
    if (!list_bases(chain).empty()) chains.clear();
    if (is_restorable(chain)) chains.push_back(chain);
  }
  return chains;
}

bool contains_confirmation(const TimelineHistory& history, const Confirmation& confirmation) {
  const int64_t lsn = confirmation.position.lsn;
  const std::optional<TimelineHistory> own_history = find_file_history(confirmation.file);
  if (!own_history) return history.get_end_lsn(confirmation.file.segment.timeline) >= lsn;
  for (int64_t timeline = find_timeline(*own_history, lsn - 1); timeline > 0; --timeline) {
    if (std::min(history.get_end_lsn(timeline), lsn) != std::min(own_history->get_end_lsn(timeline), lsn)) return false;
  }
  return true;
}

// Returns the history of the highest timeline that has WAL beyond its fork, and every confirmed commit.
Result<TimelineHistory> select_history(std::vector<SegmentFile> files, const std::vector<Confirmation>& confirmations) {
  std::ranges::sort(files, std::greater(),
                    [](const SegmentFile& file) { return std::pair(file.segment.timeline, file.segment.index); });
  for (const SegmentFile& file : files) {
    const std::optional<TimelineHistory> history = find_file_history(file);
    if (!history || !std::ranges::all_of(confirmations, std::bind_front(contains_confirmation, *history))) continue;
    const int64_t written_length = get_written_length(read_segment_file(file).value_or(""));
    if (written_length > 0 && file.segment.get_start_lsn() + written_length > history->get_fork_lsn()) return *history;
  }
  if (confirmations.empty()) return make_error(ErrorCode::corrupt, "the backups have no readable WAL");
  std::string choices;
  for (const auto& [position, file] : confirmations) {
    const auto written_at = fs::file_time_type::clock::to_sys(fs::last_write_time(file.path));
    choices += fmt::format("\n  {}: timeline {}, confirmed up to LSN {:X}, written until {:%F %T} UTC",
                           file.path.parent_path().parent_path().string(), file.segment.timeline, position.lsn,
                           fmt::gmtime(std::chrono::system_clock::to_time_t(written_at)));
  }
  return make_error(ErrorCode::corrupt,
                    "the backups hold different histories, and none has all confirmed commits. Repeat the command with "
                    "only the directories of the history to keep:{}",
                    choices);
}

Status copy_verified_base(const fs::path& base, const fs::path& destination, const fs::path& postgresql_bin_directory) {
  fs::remove_all(destination);
  fs::create_directories(destination / "pg_wal");
  for (const fs::path& path : list_entries(base, "")) {
    if (path.filename() == "pg_wal") continue;  // merge_wal reads it, and tolerates damage.
    std::error_code error;
    fs::copy(path, destination / path.filename(), fs::copy_options::recursive, error);
    if (error) return make_error(ErrorCode::io_error, "copy {}: {}", path.string(), error.message());
  }
  FTA_TRY(run_child({postgresql_bin_directory / "pg_verifybackup", "--quiet", "--no-parse-wal", destination}));
  return {};
}

// Returns the one that it has copied.
Result<fs::path> copy_newest_intact_base(PathList bases, const fs::path& destination,
                                         const fs::path& postgresql_bin_directory) {
  std::ranges::stable_sort(bases, std::greater(),
                           [](const fs::path& base) { return read_base_range(base).value_or(BaseRange()); });
  for (const fs::path& base : bases) {
    const Status status = copy_verified_base(base, destination, postgresql_bin_directory);
    if (status) return base;
    spdlog::warn("skipping {}: {}", base.string(), status.error().message);
  }
  return make_error(ErrorCode::corrupt, "none of the {} base backups could be copied and verified", bases.size());
}

}  // namespace

Result<fs::path> assemble_data_directory(const PathList& sources, const fs::path& destination,
                                         const fs::path& postgresql_bin_directory) {
  PathList bases;
  std::vector<SegmentFile> files;
  std::vector<Confirmation> confirmations;
  for (const fs::path& source : sources) {
    const PathList chains = select_chains(source);
    if (chains.empty()) return make_error(ErrorCode::not_found, "{} has no complete base backup", source.string());
    for (const fs::path& chain : chains) {
      std::ranges::copy(list_bases(chain), std::back_inserter(bases));
      std::ranges::copy(list_segment_files(chain / "wal"), std::back_inserter(files));
      std::ranges::copy(list_saved_segments(chain), std::back_inserter(files));
    }
    if (const auto confirmation = find_last_confirmation(chains)) confirmations.push_back(*confirmation);
  }
  if (bases.empty()) {
    return make_error(ErrorCode::not_found, "{} has no complete base backup; add another backup node's directory",
                      sources.front().string());
  }
  for (const fs::path& base : bases) {
    if (fs::exists(base / "pg_wal")) std::ranges::copy(list_segment_files(base / "pg_wal"), std::back_inserter(files));
  }
  const TimelineHistory history = FTA_TRY(select_history(files, confirmations));
  fs::path base = FTA_TRY(copy_newest_intact_base(bases, destination, postgresql_bin_directory));
  const BaseRange range = FTA_TRY(read_base_range(base));
  if (range.end_lsn > history.get_end_lsn(range.timeline)) {
    return make_error(ErrorCode::corrupt, "the WAL of timeline {} does not continue {}; restore from only one of them",
                      history.get_timeline(), base.string());
  }
  const std::string system_id = FTA_TRY(read_file(destination / "global/pg_control")).substr(0, sizeof(uint64_t));
  const MergedWal wal = FTA_TRY(merge_wal(files, history, system_id, range.start_lsn, destination / "pg_wal"));
  const auto is_merged = [&](const Confirmation& confirmation) { return confirmation.position.lsn <= wal.end_lsn; };
  const std::string gap =
      fmt::format("the WAL has a gap in the segment {}: no copy has an intact record at offset {}",
                  history.get_segment(wal.end_lsn / kSegmentBytes).format_name(), wal.end_lsn % kSegmentBytes);
  if (wal.end_lsn < range.end_lsn) return make_error(ErrorCode::corrupt, "{}, which {} needs", gap, base.string());
  if (!wal.has_gap && std::ranges::all_of(confirmations, is_merged)) return base;
  if (!std::ranges::all_of(sources, is_chain)) {
    return make_error(ErrorCode::corrupt,
                      "{}. Add another backup node's directory, or name only chains, such as {}, to restore what "
                      "precedes the gap",
                      gap, base.parent_path().string());
  }
  spdlog::warn("{}; later commits are not restored", gap);
  return base;
}

}  // namespace fta::backup
