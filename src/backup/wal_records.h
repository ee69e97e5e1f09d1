// Reads and verifies the records of PostgreSQL 15's WAL. pg_waldump can neither combine copies of a segment nor go on
// after damage.
#pragma once

#include <functional>

#include "backup/base_range.h"

namespace fta::backup {

struct WalSource {
  // Returns the kSegmentBytes of the segment at an index, or "".
  std::function<std::string_view(int64_t)> get_segment;
  // If set, the page headers must agree with these.
  const TimelineHistory* history = nullptr;
  std::string_view system_id;
};

struct WalRecord {
  int64_t start_lsn = 0;
  int64_t end_lsn = 0;
  int64_t previous_lsn = 0;  // The start_lsn of the preceding record.
  std::string bytes;         // With its header, but without page headers.

  // Differs from end_lsn for a record that ends its segment early.
  int64_t get_next_lsn() const;
  // Returns the content of a record that pg_logical_emit_message wrote with `prefix`.
  std::optional<std::string_view> find_message(std::string_view prefix) const;
};

// Checks the header of the page that holds `lsn`.
bool has_valid_page_header(const WalSource& source, int64_t lsn);

// Returns the record at `lsn`, or after the page header there, if it is complete and intact.
std::optional<WalRecord> read_record(const WalSource& source, int64_t lsn);

// Returns the first intact record from `lsn`, a multiple of 8, up to `limit_lsn`.
std::optional<WalRecord> find_record(const WalSource& source, int64_t lsn, int64_t limit_lsn);

// Pads the content to kSegmentBytes.
Result<std::string> read_segment_file(const SegmentFile& file);

// A copy of a segment is a prefix of it, padded with zeros.
int64_t get_written_length(std::string_view segment);

// Returns the timeline of `history` that wrote the byte at `lsn`.
int64_t find_timeline(const TimelineHistory& history, int64_t lsn);

// Returns the history of the timeline of `file`, unless its directory has no usable one.
std::optional<TimelineHistory> find_file_history(const SegmentFile& file);

}  // namespace fta::backup
