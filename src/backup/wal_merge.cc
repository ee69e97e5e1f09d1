#include "backup/wal_merge.h"

#include <spdlog/spdlog.h>

#include <set>

#include "backup/wal_records.h"
#include "common/file.h"

namespace fta::backup {
namespace {

namespace fs = std::filesystem;

class WalMerger {
 public:
  WalMerger(const std::vector<SegmentFile>& files, const TimelineHistory& history, std::string_view system_id,
            const fs::path& destination)
      : history_(history), system_id_(system_id), destination_(destination) {
    for (const SegmentFile& file : files) {
      const auto file_history = find_file_history(file);
      if (!history.contains(file.segment) || (file_history && !history.contains(*file_history))) continue;
      files_[file.segment.index].push_back(file);
      if (file_history) history_directories_[file.segment.timeline] = file.path.parent_path();
    }
  }

  Result<MergedWal> merge_records(int64_t start_lsn) {
    FTA_TRY(copy_segment_head(start_lsn));
    while (const std::optional<Match> match = FTA_TRY(find_next_record())) {
      FTA_TRY(append_bytes(match->source, match->record.get_next_lsn()));
      previous_lsn_ = match->record.start_lsn;
      copies_.erase(copies_.begin(), copies_.lower_bound(lsn_ / kSegmentBytes));
    }
    if (!output_.empty()) FTA_TRY(write_segment());
    FTA_TRY(write_histories());
    return MergedWal{lsn_, has_later_record()};
  }

 private:
  struct Copy {
    fs::path path;
    std::string content;  // Zero from where history_ leaves its timeline.
  };

  struct Match {
    WalRecord record;
    WalSource source;
    const Copy* copy;
  };

  const std::vector<Copy>& load_copies(int64_t index) {
    const auto [entry, is_new] = copies_.try_emplace(index);
    if (!is_new || !files_.contains(index)) return entry->second;
    for (const SegmentFile& file : files_.at(index)) {
      Result<std::string> content = read_segment_file(file);
      if (!content) {
        spdlog::warn("skipping a copy of the WAL: {}", content.error().message);
      } else {
        entry->second.push_back({file.path, clear_after_fork(std::move(*content), file.segment)});
      }
    }
    return entry->second;
  }

  std::string clear_after_fork(std::string content, const Segment& segment) const {
    content.resize(std::min(history_.get_end_lsn(segment.timeline) - segment.get_start_lsn(), kSegmentBytes));
    content.resize(kSegmentBytes);
    return content;
  }

  // Has `copy` at `own_index`, and for any other segment its copy number `copy_index`.
  WalSource make_source(const Copy& copy, int64_t own_index, size_t copy_index) {
    const auto get_segment = [this, &copy, own_index, copy_index](int64_t index) -> std::string_view {
      if (index == own_index) return copy.content;
      const std::vector<Copy>& copies = load_copies(index);
      return copies.empty() ? std::string_view() : copies[copy_index % copies.size()].content;
    };
    return {get_segment, &history_, system_id_};
  }

  // Of the bytes before the first record, PostgreSQL reads the headers of its segment and its page.
  Status copy_segment_head(int64_t start_lsn) {
    const int64_t index = start_lsn / kSegmentBytes;
    lsn_ = index * kSegmentBytes;
    for (const Copy& copy : load_copies(index)) {
      const WalSource source = make_source(copy, index, 0);
      if (has_valid_page_header(source, lsn_) && has_valid_page_header(source, start_lsn)) {
        return append_bytes(source, start_lsn);
      }
    }
    return make_error(ErrorCode::corrupt, "the WAL has no intact copy of the segment {}",
                      history_.get_segment(index).format_name());
  }

  Result<std::optional<Match>> find_next_record() {
    const int64_t index = lsn_ / kSegmentBytes;
    const size_t next_copy_count = files_.contains(index + 1) ? files_.at(index + 1).size() : 1;
    std::optional<Match> match;
    for (const Copy& copy : load_copies(index)) {
      for (size_t copy_index = 0; copy_index < next_copy_count; ++copy_index) {
        WalSource source = make_source(copy, index, copy_index);
        std::optional<WalRecord> record = read_record(source, lsn_);
        if (!record || (previous_lsn_ != 0 && record->previous_lsn != previous_lsn_)) continue;
        if (match && match->record.bytes != record->bytes) {
          return make_error(ErrorCode::corrupt, "{} and {} hold different histories; restore from only one of them",
                            match->copy->path.string(), copy.path.string());
        }
        match = Match{std::move(*record), std::move(source), &copy};
        break;
      }
    }
    return match;
  }

  Status append_bytes(const WalSource& source, int64_t end_lsn) {
    while (lsn_ < end_lsn) {
      const std::string_view part = source.get_segment(lsn_ / kSegmentBytes).substr(output_.size(), end_lsn - lsn_);
      output_ += part;
      lsn_ += std::ssize(part);
      if (lsn_ % kSegmentBytes == 0) FTA_TRY(write_segment());
    }
    return {};
  }

  // Writes output_ once for each timeline that has begun before lsn_, and clears it.
  Status write_segment() {
    std::set<Segment> segments;
    for (const SegmentFile& file : files_.at(get_last_segment_index(lsn_))) {
      if (file.segment.timeline <= find_timeline(history_, lsn_ - 1)) segments.insert(file.segment);
    }
    for (const Segment& segment : segments) {
      FTA_TRY(replace_file(destination_ / segment.format_name(), clear_after_fork(output_, segment)));
    }
    output_.clear();
    return {};
  }

  // PostgreSQL's search for the newest timeline stops at the first number without a history file.
  Status write_histories() const {
    const int64_t last_timeline = find_timeline(history_, lsn_ - 1);
    for (int64_t timeline = 2; timeline <= last_timeline; ++timeline) {
      const std::string name = TimelineHistory::format_name(timeline);
      const auto directory = history_directories_.find(timeline);
      const std::string text =
          directory == history_directories_.end() ? "" : FTA_TRY(read_file(directory->second / name));
      FTA_TRY(replace_file(destination_ / name, text));
    }
    return {};
  }

  bool has_later_record() {
    for (auto entry = files_.lower_bound(lsn_ / kSegmentBytes); entry != files_.end(); ++entry) {
      const int64_t start_lsn = entry->first * kSegmentBytes;
      for (const Copy& copy : load_copies(entry->first)) {
        const int64_t limit_lsn = start_lsn + get_written_length(copy.content);
        if (find_record(make_source(copy, entry->first, 0), std::max(lsn_, start_lsn), limit_lsn)) return true;
      }
      copies_.erase(entry->first);
    }
    return false;
  }

  const TimelineHistory& history_;
  const std::string_view system_id_;
  const fs::path& destination_;
  std::map<int64_t, std::vector<SegmentFile>> files_;  // By segment index.
  std::map<int64_t, std::vector<Copy>> copies_;        // Those that are loaded.
  std::map<int64_t, fs::path> history_directories_;    // By timeline.
  std::string output_;                                 // The current segment, up to lsn_.
  int64_t lsn_ = 0;
  int64_t previous_lsn_ = 0;
};

}  // namespace

Result<MergedWal> merge_wal(const std::vector<SegmentFile>& files, const TimelineHistory& history,
                            std::string_view system_id, int64_t start_lsn, const fs::path& destination) {
  return WalMerger(files, history, system_id, destination).merge_records(start_lsn);
}

}  // namespace fta::backup
