#include "backup/wal_records.h"

#include <fcntl.h>

#include <algorithm>
#include <array>

#include "common/checksum.h"
#include "common/file.h"

namespace fta::backup {
namespace {

constexpr int64_t kPageBytes = 8192;
constexpr int64_t kAlignmentBytes = 8;
constexpr int64_t kMaxRecordBytes = int64_t{1} << 30;
constexpr uint16_t kPageMagic = 0xD110;
constexpr uint16_t kContinuationFlag = 1;
constexpr uint16_t kLongHeaderFlag = 2;
constexpr uint16_t kRemovableFlag = 4;
constexpr uint16_t kOverwriteFlag = 8;  // After a crash, the page replaces the rest of an incomplete record.
constexpr uint8_t kXlogResourceId = 0;
constexpr uint8_t kMessageResourceId = 21;
constexpr uint8_t kSwitchInfo = 0x40;

// PostgreSQL's XLogLongPageHeaderData. Only a segment's first page has the fields from system_id on.
struct PageHeader {
  uint16_t magic;
  uint16_t flags;
  uint32_t timeline;
  int64_t address;
  uint32_t continuation_bytes;
  uint32_t padding;
  std::array<char, 8> system_id;
  uint32_t segment_bytes;
  uint32_t page_bytes;
};

// PostgreSQL's XLogRecord.
struct RecordHeader {
  uint32_t length;
  uint32_t transaction_id;
  int64_t previous_lsn;
  uint8_t info;
  uint8_t resource_id;
  uint32_t crc32c;
};

template <class Header>
Header decode_header(std::string_view bytes) {
  Header header{};
  bytes.copy(reinterpret_cast<char*>(&header), sizeof(header));
  return header;
}

// Returns the bytes from `lsn` to the end of its page, or "".
std::string_view get_page_rest(const WalSource& source, int64_t lsn) {
  const std::string_view segment = source.get_segment(lsn / kSegmentBytes);
  return segment.empty() ? segment : segment.substr(lsn % kSegmentBytes, kPageBytes - lsn % kPageBytes);
}

bool is_page_valid(const WalSource& source, const PageHeader& page, int64_t lsn, size_t continuation_bytes) {
  const bool is_long = lsn % kSegmentBytes == 0;
  const int expected_flags = (is_long ? kLongHeaderFlag : 0) | (continuation_bytes > 0 ? kContinuationFlag : 0);
  if (page.magic != kPageMagic || page.address != lsn || page.continuation_bytes != continuation_bytes ||
      (page.flags & ~(kRemovableFlag | kOverwriteFlag)) != expected_flags ||
      (source.history != nullptr && page.timeline != find_timeline(*source.history, lsn))) {
    return false;
  }
  return !is_long || (page.segment_bytes == kSegmentBytes && page.page_bytes == kPageBytes &&
                      (source.system_id.empty() || std::ranges::equal(page.system_id, source.system_id)));
}

bool has_valid_checksum(std::string_view record) {
  const uint32_t data_crc32c = compute_crc32c(record.substr(sizeof(RecordHeader)));
  return compute_crc32c(record.substr(0, offsetof(RecordHeader, crc32c)), data_crc32c) ==
         decode_header<RecordHeader>(record).crc32c;
}

}  // namespace

int64_t WalRecord::get_next_lsn() const {
  const auto header = decode_header<RecordHeader>(bytes);
  const bool is_switch = header.resource_id == kXlogResourceId && (header.info & 0xF0) == kSwitchInfo;
  return is_switch ? (get_last_segment_index(end_lsn) + 1) * kSegmentBytes : end_lsn;
}

std::optional<std::string_view> WalRecord::find_message(std::string_view prefix) const {
  if (decode_header<RecordHeader>(bytes).resource_id != kMessageResourceId) return std::nullopt;
  const size_t offset = bytes.find(std::string(prefix) + '\0', sizeof(RecordHeader));
  if (offset == std::string::npos) return std::nullopt;
  return std::string_view(bytes).substr(offset + prefix.size() + 1);
}

bool has_valid_page_header(const WalSource& source, int64_t lsn) {
  const int64_t page_lsn = lsn - lsn % kPageBytes;
  const auto page = decode_header<PageHeader>(get_page_rest(source, page_lsn));
  return is_page_valid(source, page, page_lsn, page.continuation_bytes);
}

std::optional<WalRecord> read_record(const WalSource& source, int64_t lsn) {
  WalRecord record;
  size_t remaining_bytes = 0;
  do {
    if (lsn % kPageBytes == 0) {
      const auto page = decode_header<PageHeader>(get_page_rest(source, lsn));
      if ((page.flags & kOverwriteFlag) != 0) remaining_bytes = 0;
      if (!is_page_valid(source, page, lsn, remaining_bytes)) return std::nullopt;
      lsn += static_cast<int64_t>(lsn % kSegmentBytes == 0 ? sizeof(PageHeader) : offsetof(PageHeader, system_id));
    }
    std::string_view part = get_page_rest(source, lsn);
    if (remaining_bytes == 0) {
      record = {.start_lsn = lsn};
      remaining_bytes = decode_header<uint32_t>(part);
      if (remaining_bytes < sizeof(RecordHeader) || remaining_bytes > kMaxRecordBytes) return std::nullopt;
    }
    part = part.substr(0, remaining_bytes);
    record.bytes += part;
    remaining_bytes -= part.size();
    lsn += std::ssize(part);
  } while (remaining_bytes > 0);
  record.previous_lsn = decode_header<RecordHeader>(record.bytes).previous_lsn;
  record.end_lsn = (lsn + kAlignmentBytes - 1) / kAlignmentBytes * kAlignmentBytes;
  if (record.previous_lsn >= record.start_lsn || !has_valid_checksum(record.bytes)) return std::nullopt;
  return record;
}

std::optional<WalRecord> find_record(const WalSource& source, int64_t lsn, int64_t limit_lsn) {
  for (; lsn < limit_lsn; lsn += kAlignmentBytes) {
    if (std::optional<WalRecord> record = read_record(source, lsn)) return record;
  }
  return std::nullopt;
}

Result<std::string> read_segment_file(const SegmentFile& file) {
  std::string content(kSegmentBytes, '\0');
  FTA_TRY(FTA_TRY(File::open(file.path, O_RDONLY)).read_at(0, content));
  return content;
}

int64_t get_written_length(std::string_view segment) {
  static const std::string zero_page(kPageBytes, '\0');
  while (segment.ends_with(zero_page)) segment.remove_suffix(kPageBytes);
  return static_cast<int64_t>(segment.find_last_not_of('\0') + 1);
}

int64_t find_timeline(const TimelineHistory& history, int64_t lsn) {
  if (lsn >= history.get_fork_lsn()) return history.get_timeline();
  int64_t timeline = 1;
  while (history.get_end_lsn(timeline) <= lsn) ++timeline;
  return timeline;
}

std::optional<TimelineHistory> find_file_history(const SegmentFile& file) {
  if (file.segment.timeline == 1) return TimelineHistory(1, "");
  auto history = TimelineHistory::read(file.path.parent_path(), file.segment.timeline).value_or(std::nullopt);
  return history && history->get_fork_lsn() > 0 ? history : std::nullopt;
}

}  // namespace fta::backup
