#include <spdlog/spdlog.h>

#include <list>
#include <unordered_set>

#include "common/fault_point.h"
#include "tape/delivery.h"
#include "tape/prefetch_plan.h"
#include "tape/segment_check.h"
#include "tape/sessions.h"

namespace fta::tape {
namespace {

using catalog::DriveActivity;
using catalog::RecallJob;

constexpr int kMinJobPageSize = 48;
constexpr int kMaxJobPageSize = 500;
constexpr double kJobRefreshIntervalS = 1;
constexpr size_t kMaxDeliveryCount = 16;
constexpr size_t kMaxFailedFileCount = 1000;
constexpr double kBackpressurePollIntervalS = 0.001;

// Sweeps the tape forward, and returns to the first queued job when none is left ahead of the head. A job moves from
// queued_ to reserved_ when the head is near it, and from there to publishing_ when the drive has read it.
class ReadSession {
 public:
  explicit ReadSession(Mount& mount) : mount_(mount), drive_(mount.drive) {}

  Status run_session() {
    const Status status = read_files();
    reserved_.clear();
    for (const Delivery& delivery : publishing_) wait_for_delivery(delivery);
    FTA_TRY(status);
    FTA_TRY(collect_deliveries());
    return buffer_error_ && published_count_ == 0 ? tl::unexpected(*buffer_error_) : Status{};
  }

 private:
  Status read_files() {
    while (!mount_.stop.stop_requested() && failed_file_ids_.size() < kMaxFailedFileCount) {
      FTA_TRY(collect_deliveries());
      const bool is_queue_empty = queued_.empty() && reserved_.empty();
      if (is_queue_empty || get_monotonic_s() - refreshed_at_s_ > kJobRefreshIntervalS) FTA_TRY(refresh_jobs());
      if (publishing_.size() >= kMaxDeliveryCount) {
        wait_for_delivery(publishing_.front());
      } else if (!queued_.empty() || !reserved_.empty()) {
        FTA_TRY(read_next_file());
      } else if (publishing_.empty()) {
        break;
      } else {
        for (const Delivery& delivery : publishing_) wait_for_delivery(delivery);
      }
    }
    return {};
  }

  void wait_for_delivery(const Delivery& delivery) {
    drive_.set_activity(DriveActivity::wait_for_data);
    static_cast<void>(delivery.wait_for_result());  // collect_deliveries handles the result.
  }

  // Each refresh discards the unread rest of the page, so the page is sized by what the drive took from the last one.
  Status refresh_jobs() {
    page_size_ = std::clamp(3 * std::exchange(taken_job_count_, 0), kMinJobPageSize, kMaxJobPageSize);
    const int64_t position =
        reserved_.empty() ? drive_.get_device().get_position() : reserved_.back().get_job().segment.position;
    FTA_TRY(fetch_jobs(position));
    if (queued_.empty() && reserved_.empty()) FTA_TRY(fetch_jobs(0));
    refreshed_at_s_ = get_monotonic_s();
    return reserved_.empty() ? queue_prefetches(position) : Status{};
  }

  Status queue_prefetches(int64_t position) {
    if (!prefetch_plan_ && !queued_.empty()) {
      const catalog::GetPrefetchOffer request{mount_.order.mount_id, queued_.front().segment.position};
      const catalog::PrefetchOffer offer = FTA_TRY(mount_.call_blocking_drive(request));
      prefetch_plan_.emplace(mount_.context.config.settings, mount_.order.capacity_bytes, offer);
    }
    if (!prefetch_plan_ || refused_since_s_ || !refused_sizes_.empty()) return {};
    for (int64_t index = 0; const catalog::Segment& segment : prefetch_plan_->list_next_files(position, queued_)) {
      queued_.insert(queued_.begin() + index++, RecallJob{segment});
    }
    return {};
  }

  // A delivery leaves publishing_ only between calls, so a job is either still known here or absent from the answer.
  Status fetch_jobs(int64_t start_position) {
    std::unordered_set<FileId> skipped_file_ids = failed_file_ids_;
    for (const auto* deliveries : {&reserved_, &publishing_}) {
      for (const Delivery& delivery : *deliveries) skipped_file_ids.insert(delivery.get_job().segment.file_id);
    }
    queued_.clear();
    while (true) {
      const auto jobs = FTA_TRY(
          mount_.call_blocking_drive(catalog::GetRecallJobs{mount_.order.mount_id, start_position, page_size_}));
      for (const RecallJob& job : jobs) {
        if (!skipped_file_ids.contains(job.segment.file_id) && can_buffer_file(job)) queued_.push_back(job);
      }
      if (!queued_.empty() || std::ssize(jobs) < page_size_) return {};
      page_size_ = kMaxJobPageSize;
      start_position = jobs.back().segment.position + 1;
    }
  }

  bool can_buffer_file(const RecallJob& job) const {
    const auto refused = refused_sizes_.find(job.space_class);
    return refused == refused_sizes_.end() || job.segment.size < refused->second;
  }

  // Reserving only shortly before the read keeps a long locate from timing out the connection to the buffer.
  void reserve_ahead() {
    while (!queued_.empty() && reserved_.size() + publishing_.size() < kMaxDeliveryCount && !refused_since_s_) {
      const int64_t distance_bytes = queued_.front().segment.position - drive_.get_device().get_position();
      if (distance_bytes < 0 || distance_bytes > mount_.limits.lead_bytes) return;
      reserve_next();
    }
  }

  void reserve_next() {
    reserved_.emplace_back(workers_, mount_, queued_.front());
    if (prefetch_plan_) prefetch_plan_->remove_file(queued_.front().segment.file_id);
    queued_.pop_front();
    ++taken_job_count_;
  }

  Status read_next_file() {
    const catalog::Segment segment = (reserved_.empty() ? queued_.front() : reserved_.front().get_job()).segment;
    Status status = drive_.locate(segment.position);
    if (reserved_.empty()) reserve_next();
    if (status) {
      reserve_ahead();
      drive_.set_activity(DriveActivity::wait_for_data);
      if (const Status reservation = reserved_.front().wait_for_reservation(); !reservation) {
        handle_refusal(reservation.error());
        return {};
      }
      refused_since_s_.reset();
      status = transfer_segment(reserved_.front());
    }
    if (status) {
      publishing_.splice(publishing_.end(), reserved_, reserved_.begin());
      return {};
    }
    reserved_.pop_front();
    failed_file_ids_.insert(segment.file_id);
    return report_read_failure(mount_, segment, status.error());
  }

  // Releases the later reservations, which may be holding the space, and retries the file in place. After
  // space_timeout_s, the mount skips files of that class and size.
  void handle_refusal(const Error& error) {
    const RecallJob job = reserved_.front().get_job();
    // In the order of their start, because a later delivery can be waiting for the thread of an earlier one.
    for (int64_t index = 0; !reserved_.empty(); reserved_.pop_front()) {
      queued_.insert(queued_.begin() + index++, reserved_.front().get_job());
    }
    if (!refused_since_s_) refused_since_s_ = get_monotonic_s();
    if (get_monotonic_s() - *refused_since_s_ < mount_.limits.space_timeout_s) {
      sleep_for(mount_.limits.poll_interval_s, mount_.stop);
      return;
    }
    spdlog::info("no buffer space for {} bytes: mount_id={} file_id={}: {}", job.segment.size, mount_.order.mount_id,
                 job.segment.file_id, error.message);
    if (published_count_ == 0) mount_.buffer_monitor.record_blocked_work();
    refused_sizes_[job.space_class] = job.segment.size;
    std::erase_if(queued_, [&](const RecallJob& queued_job) { return !can_buffer_file(queued_job); });
  }

  // Returns only the drive's errors.
  Status transfer_segment(Delivery& delivery) {
    FTA_FAULT_POINT("recall.before_read");
    for (int64_t remaining_bytes = delivery.get_job().segment.length; remaining_bytes > 0;) {
      FTA_TRY(mount_.check_not_revoked());
      if (get_buffered_bytes() >= mount_.limits.buffer_bytes) {
        drive_.set_activity(DriveActivity::wait_for_data);
        sleep_for(kBackpressurePollIntervalS);
        continue;
      }
      const int64_t chunk_bytes = std::min(remaining_bytes, mount_.limits.command_bytes);
      std::string chunk = mount_.chunks.take_chunk(chunk_bytes);
      chunk.resize(chunk_bytes);
      FTA_TRY(drive_.read(chunk));
      remaining_bytes -= std::ssize(chunk);
      if (!delivery.get_records().push(std::move(chunk))) break;
      reserve_ahead();
    }
    return {};
  }

  int64_t get_buffered_bytes() {
    int64_t byte_count = reserved_.front().get_records().get_byte_count();
    for (Delivery& delivery : publishing_) byte_count += delivery.get_records().get_byte_count();
    return byte_count;
  }

  Status collect_deliveries() {
    for (auto delivery = publishing_.begin(); delivery != publishing_.end();) {
      if (!delivery->wait_until_finished(0)) {
        ++delivery;
        continue;
      }
      const RecallJob job = delivery->get_job();
      const catalog::Segment& segment = job.segment;
      const Status status = delivery->wait_for_result();
      delivery = publishing_.erase(delivery);
      if (status) {
        ++published_count_;
        continue;
      }
      if (status.error().code == ErrorCode::unavailable && repeated_file_ids_.insert(segment.file_id).second) {
        spdlog::warn("reading a file again for another buffer node: mount_id={} file_id={}: {}", mount_.order.mount_id,
                     segment.file_id, status.error().message);
        queued_.push_front(job);
        continue;
      }
      failed_file_ids_.insert(segment.file_id);
      if (status.error().code == ErrorCode::corrupt) {
        FTA_TRY(report_read_failure(mount_, segment, status.error()));
      } else {
        spdlog::warn("the recall stays queued: mount_id={} file_id={}: {}", mount_.order.mount_id, segment.file_id,
                     status.error().message);
        buffer_error_ = status.error();
      }
    }
    return {};
  }

  Mount& mount_;
  Drive& drive_;
  TaskPool workers_{kMaxDeliveryCount};
  std::optional<PrefetchPlan> prefetch_plan_;  // Made for the position of the mount's first job.
  std::deque<RecallJob> queued_;
  std::list<Delivery> reserved_;
  std::list<Delivery> publishing_;
  double refreshed_at_s_ = 0;
  int page_size_ = kMinJobPageSize;
  int taken_job_count_ = 0;                       // Since the last refresh.
  std::unordered_set<FileId> failed_file_ids_;    // Left to the next mount.
  std::unordered_set<FileId> repeated_file_ids_;  // Their first buffer node failed or turned slow.
  std::map<catalog::SpaceClass, int64_t> refused_sizes_;
  std::optional<double> refused_since_s_;
  std::optional<Error> buffer_error_;
  int64_t published_count_ = 0;
};

}  // namespace

Status run_read_session(Mount& mount) { return ReadSession(mount).run_session(); }

}  // namespace fta::tape
