#include "backup/confirmation.h"

#include "backup/wal_records.h"
#include "catalog/backup_operations.h"
#include "common/json.h"

namespace fta::backup {
namespace {

// Answers wait during the search, so it runs backwards in windows. Only WAL that an earlier release wrote reaches the
// limit, because every running scheduler causes confirmations.
constexpr int64_t kWindowBytes = 64 << 10;
constexpr int kMaxSearchedFileCount = 64;

// Returns a position with lsn 0 if `segment` has no confirmation.
catalog::CatalogPosition search_segment(const WalSource& source, const Segment& segment) {
  catalog::CatalogPosition last;
  int64_t limit_lsn = segment.get_start_lsn() + get_written_length(source.get_segment(segment.index));
  while (last.lsn == 0 && limit_lsn > segment.get_start_lsn()) {
    const int64_t start_lsn = (limit_lsn - 1) / kWindowBytes * kWindowBytes;
    for (auto record = find_record(source, start_lsn, limit_lsn); record;
         record = find_record(source, record->get_next_lsn(), limit_lsn)) {
      const auto message = record->find_message(catalog::kConfirmationPrefix);
      if (!message) continue;
      const auto position = parse_json<catalog::CatalogPosition>(*message);
      if (position && position->lsn > last.lsn) last = *position;
    }
    limit_lsn = start_lsn;
  }
  return last;
}

std::optional<Confirmation> search_chain(const std::filesystem::path& chain) {
  std::vector<SegmentFile> files = list_segment_files(chain / "wal");
  std::ranges::reverse(files);
  files.resize(std::min<size_t>(files.size(), kMaxSearchedFileCount));
  std::optional<Confirmation> last;
  std::string next_content;  // A record can continue there.
  for (const SegmentFile& file : files) {
    // At a fork, the parent's copy of the segment can be the longer one.
    if (last && last->file.segment.index != file.segment.index) break;
    std::string content = read_segment_file(file).value_or("");
    const WalSource source{
        [&](int64_t index) -> std::string_view { return index == file.segment.index ? content : next_content; }};
    const catalog::CatalogPosition position = search_segment(source, file.segment);
    if (position.lsn > (last ? last->position.lsn : 0)) last = Confirmation{position, file};
    next_content = std::move(content);
  }
  return last;
}

}  // namespace

std::optional<Confirmation> find_last_confirmation(const PathList& chains) {
  for (auto chain = chains.rbegin(); chain != chains.rend(); ++chain) {
    if (!is_restorable(*chain)) continue;
    if (std::optional<Confirmation> confirmation = search_chain(*chain)) return confirmation;
  }
  return std::nullopt;
}

}  // namespace fta::backup
