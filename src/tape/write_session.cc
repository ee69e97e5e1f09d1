#include <future>

#include "common/fault_point.h"
#include "common/progress.h"
#include "tape/archive_feed.h"
#include "tape/sessions.h"

namespace fta::tape {
namespace {

using catalog::DriveActivity;

constexpr size_t kFlushFileCount = 10'000;
constexpr int64_t kFlushBytes = 32'000'000'000;

Status record_batch(const Mount& mount, const catalog::RecordSegments& batch) {
  const ProgressWatch watch("the record of a batch", Waits::exempt);
  const bool is_relabel = batch.start_position == 0;
  if (is_relabel) FTA_FAULT_POINT("relabel.before_record");
  if (!batch.segments.empty()) FTA_FAULT_POINT("archive.before_record");
  FTA_TRY(mount.call(batch));
  if (is_relabel) FTA_FAULT_POINT("relabel.after_record");
  if (!batch.segments.empty()) FTA_FAULT_POINT("archive.after_record");
  return mount.drive.get_device().write_memory(mount.make_memory(batch.end_position));
}

class WriteSession {
 public:
  explicit WriteSession(Mount& mount)
      : mount_(mount),
        drive_(mount.drive),
        batch_{mount.order.mount_id, mount.mounted.tape.generation, mount.mounted.tape.end_position,
               mount.mounted.tape.end_position} {}

  ~WriteSession() {
    const ExpectedWait wait;
    if (record_.valid()) record_.wait();
  }

  Status run_session() {
    FTA_TRY(move_to_end());
    std::optional<ArchiveFeed> feed;  // Destroyed last: a stalled read must not delay the record.
    if (mount_.order.kind == catalog::MountKind::write && !mount_.stop.stop_requested()) {
      FTA_TRY(write_files(feed.emplace(mount_, mount_.order.capacity_bytes - batch_.end_position)));
    }
    FTA_TRY(flush());
    FTA_TRY(wait_for_record());
    drive_.get_checked_state() = {mount_.get_label(), batch_.end_position};
    mount_.outcome.is_tail_erased = true;
    return {};
  }

 private:
  Status move_to_end() {
    FTA_TRY(drive_.locate(batch_.end_position));
    if (FTA_TRY(drive_.get_device().get_end_of_data()) > batch_.end_position) {
      // The checks and the locate can take minutes, in which the tape can be disabled or disputed.
      const catalog::BeginMount request{.mount_id = mount_.order.mount_id, .will_erase = true};
      if (FTA_TRY(mount_.call_blocking_drive(request)).tape.is_disputed) {
        return make_error(ErrorCode::fenced, "the records of tape {} are disputed", mount_.order.tape_name);
      }
      FTA_TRY(discard_tail());
      FTA_TRY(flush());
      FTA_TRY(mount_.update_memory());
      FTA_TRY(mount_.call_blocking_drive(catalog::FinishErase{mount_.order.mount_id}));
    }
    if (batch_.end_position > 0) return {};
    FTA_FAULT_POINT("relabel.before_write");
    mark_unflushed();
    FTA_TRY(drive_.write(encode_label(mount_.get_label())));
    FTA_FAULT_POINT("relabel.after_write");
    batch_.end_position = kLabelBytes;
    return {};
  }

  // Moves the head to the end of the last complete file, and erases what follows.
  Status discard_tail() {
    FTA_TRY(drive_.locate(batch_.end_position));
    if (FTA_TRY(drive_.get_device().get_end_of_data()) == batch_.end_position) return {};
    if (batch_.end_position == 0) FTA_FAULT_POINT("relabel.before_erase");
    mark_unflushed();
    return drive_.get_device().erase();
  }

  Status write_files(ArchiveFeed& feed) {
    const SessionLimits& limits = mount_.limits;
    double last_work_s = get_monotonic_s();
    while (!mount_.stop.stop_requested() && !mount_.outcome.is_tape_full) {
      const ArchiveFeed::State state = FTA_TRY(feed.wait_for_file(0));
      if (is_flush_due(state)) {
        FTA_TRY(flush());
      } else if (state.next_file) {
        if (wait_for_records(*state.next_file)) feed.finish_file(FTA_TRY(write_file(feed, *state.next_file)));
        last_work_s = get_monotonic_s();
      } else if (state.is_tape_full) {
        mount_.outcome.is_tape_full = true;
      } else if (state.is_queue_empty && get_monotonic_s() - last_work_s > limits.get_linger_s(state.is_waiting)) {
        break;
      } else {
        drive_.set_activity(state.is_queue_empty ? DriveActivity::idle : DriveActivity::wait_for_catalog);
        FTA_TRY(feed.wait_for_file(limits.poll_interval_s));
      }
    }
    return {};
  }

  bool is_flush_due(const ArchiveFeed::State& state) const {
    if (batch_.segments.empty()) return false;
    if (batch_.segments.size() >= kFlushFileCount || batch_.end_position - batch_.start_position >= kFlushBytes)
      return true;
    const double now_s = get_monotonic_s();
    const UnflushedFiles files{now_s - *unflushed_since_s_, now_s - oldest_queued_at_s_};
    if (!state.next_file) return state.is_queue_empty || files.age_s >= mount_.limits.flush_age_s;
    return should_flush_before(mount_.limits, files, state.next_file->header.size, state.next_file->batch_bytes);
  }

  bool wait_for_records(ArchiveFeed::ClaimedFile& file) {
    if (file.records.get_byte_count() > 0) return true;
    drive_.set_activity(DriveActivity::wait_for_data);
    return file.records.wait_until_ready(mount_.limits.poll_interval_s);
  }

  // Returns false, with the head back at the start of the file, if its source fails or it does not fit.
  Result<bool> write_file(ArchiveFeed& feed, ArchiveFeed::ClaimedFile& file) {
    const FileHeader& header = file.header;
    const int64_t end_position = batch_.end_position + header.get_length();
    if (end_position > mount_.order.capacity_bytes) {
      mount_.outcome.is_tape_full = true;
      return false;
    }
    while (drive_.get_device().get_position() < end_position) {
      FTA_TRY(mount_.check_not_revoked());
      if (!wait_for_records(file)) continue;
      Result<std::string> records = file.records.pop();
      if (!records) return discard_tail().map([] { return false; });
      feed.consume_bytes(std::ssize(*records));
      mark_unflushed();
      FTA_TRY(drive_.write(*records));
      mount_.chunks.return_chunk(std::move(*records));
      FTA_FAULT_POINT("archive.after_block");
    }
    oldest_queued_at_s_ = batch_.segments.empty() ? file.queued_at_s : std::min(oldest_queued_at_s_, file.queued_at_s);
    batch_.segments.push_back(
        {header.file_id, header.copy_number, batch_.end_position, header.get_length(), header.size, header.adler32});
    batch_.end_position = end_position;
    if (file.job.is_repack) drive_.count_repack_bytes(header.size);
    return true;
  }

  void mark_unflushed() {
    if (!unflushed_since_s_) unflushed_since_s_ = get_monotonic_s();
  }

  // Starts to record the batch, and returns while that is in progress.
  Status flush() {
    if (!unflushed_since_s_) return {};
    if (!batch_.segments.empty()) FTA_FAULT_POINT("archive.before_flush");
    FTA_TRY(drive_.flush());
    if (!batch_.segments.empty()) FTA_FAULT_POINT("archive.after_flush");
    unflushed_since_s_.reset();
    if (batch_.end_position == batch_.start_position) return {};
    FTA_TRY(wait_for_record());
    catalog::RecordSegments next_batch{batch_.mount_id, batch_.generation, batch_.end_position, batch_.end_position};
    record_ = std::async(std::launch::async, record_batch, std::cref(mount_), std::exchange(batch_, next_batch));
    return {};
  }

  Status wait_for_record() {
    if (!record_.valid()) return {};
    drive_.set_activity(DriveActivity::wait_for_catalog);
    const ExpectedWait wait;
    return record_.get();
  }

  Mount& mount_;
  Drive& drive_;
  catalog::RecordSegments batch_;  // The complete files that are not flushed yet.
  std::optional<double> unflushed_since_s_;
  double oldest_queued_at_s_ = 0;  // Of the files in batch_.
  std::future<Status> record_;
};

}  // namespace

Status run_write_session(Mount& mount) { return WriteSession(mount).run_session(); }

}  // namespace fta::tape
