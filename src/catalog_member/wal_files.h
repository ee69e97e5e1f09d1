// PostgreSQL's WAL segments and timeline histories, as files. Members and backup nodes share it.
#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <vector>

#include "catalog_member/election_types.h"
#include "common/result.h"

namespace fta::catalog_member {

constexpr int64_t kSegmentBytes = 16 << 20;

// Returns the index of the segment that holds the last byte before `lsn`.
constexpr int64_t get_last_segment_index(int64_t lsn) { return (lsn - 1) / kSegmentBytes; }

// Parses the form "1/2A000028".
int64_t parse_lsn(const std::string& text);

struct Segment {
  int64_t index = 0;
  int64_t timeline = 0;

  int64_t get_start_lsn() const { return index * kSegmentBytes; }
  std::string format_name() const;
  auto operator<=>(const Segment&) const = default;
};

// Returns the name of the segment of `timeline` that holds `lsn`.
std::string format_segment_name(int64_t timeline, int64_t lsn);

struct SegmentFile {
  Segment segment;
  std::filesystem::path path;
  bool is_complete = false;  // It has the full size, and no suffix `.partial`.
};

// Returns them in the order of Segment.
std::vector<SegmentFile> list_segment_files(const std::filesystem::path& wal_directory);

// Returns where a timeline left each of its ancestors, from the content of its history file.
std::vector<WalPosition> parse_timeline_history(const std::string& text);

// A timeline and its ancestors.
class TimelineHistory {
 public:
  // `text` is the content of the history file of `timeline`. The first timeline has none.
  TimelineHistory(int64_t timeline, const std::string& text);

  static std::string format_name(int64_t timeline);
  // Returns nothing if the file is absent or an empty placeholder.
  static Result<std::optional<TimelineHistory>> read(const std::filesystem::path& wal_directory, int64_t timeline);

  int64_t get_timeline() const { return end_lsns_.rbegin()->first; }
  // Returns the LSN at which the timeline left its parent, or 0.
  int64_t get_fork_lsn() const;
  // Returns the LSN at which this history leaves `timeline`, or 0 if that is no part of it.
  int64_t get_end_lsn(int64_t timeline) const { return end_lsns_.contains(timeline) ? end_lsns_.at(timeline) : 0; }
  // True if the first byte of `segment` is part of this history.
  bool contains(const Segment& segment) const { return segment.get_start_lsn() < get_end_lsn(segment.timeline); }
  // True if `other` is this history or an ancestor's. After a restore, one number can name two timelines.
  bool contains(const TimelineHistory& other) const;
  // Returns the segment that has all of this history's WAL at `index`. After a fork it repeats the parent's part.
  Segment get_segment(int64_t index) const;

 private:
  std::map<int64_t, int64_t> end_lsns_;  // By timeline.
};

// Returns the first segment of `history`, from `index` on, of which the sorted `files` have no complete copy.
Segment find_first_incomplete_segment(const std::vector<SegmentFile>& files, const TimelineHistory& history,
                                      int64_t index);

}  // namespace fta::catalog_member
