#include "tape/archive_feed.h"

#include <spdlog/spdlog.h>

#include <cmath>

#include "common/fault_point.h"
#include "common/progress.h"

namespace fta::tape {
namespace {

constexpr int kMaxClaimFileCount = 500;
constexpr double kFirstRetryDelayS = 0.25;
constexpr double kMaxRetryDelayS = 30;

// The buffer nodes in this server's failure domain.
std::vector<NodeId> list_local_nodes(const node::NodeContext& context) {
  const auto list = context.membership.get_nodes();
  std::vector<NodeId> node_ids;
  for (const catalog::NodeInfo& node : list->nodes) {
    if (node.role == Role::buffer && node.failure_domain == context.node.failure_domain)
      node_ids.push_back(node.node_id);
  }
  return node_ids;
}

Result<ByteSource> open_payload(const Mount& mount, const catalog::ArchiveJob& job, const std::stop_token& stop) {
  if (job.stream_source) return open_segment_stream(mount.context, job, mount.limits.stream_timeout_s, stop);
  // The drive would wait for the timeout of each replica.
  BufferMonitor& monitor = mount.buffer_monitor;
  if (monitor.are_unreachable(job.replicas) || monitor.is_stalled()) {
    return make_error(ErrorCode::unavailable, "no buffer node with a replica answers");
  }
  const std::shared_ptr<buffer::ReplicaReader> reader = FTA_TRY(monitor.run_transfer_step([&] {
    return mount.replicas.open_bulk_reader({job.file_id, job.size, job.adler32}, job.replicas);
  }));
  return make_part_source([&monitor, reader] { return monitor.run_transfer_step([&] { return reader->read(); }); });
}

}  // namespace

ArchiveFeed::ArchiveFeed(const Mount& mount, int64_t free_bytes) : mount_(mount), free_bytes_(free_bytes) {
  for (int index = 0; index < mount.limits.fetch_thread_count; ++index) {
    threads_.emplace_back([this](const std::stop_token& stop) { fetch_files(stop); });
  }
  threads_.emplace_back([this](const std::stop_token& stop) {
    if (const Status status = claim_jobs(stop); !status) set_error(status.error());
  });
}

ArchiveFeed::~ArchiveFeed() {
  const ExpectedWait wait;
  threads_.clear();
}

Result<ArchiveFeed::State> ArchiveFeed::wait_for_file(double timeout_s) {
  std::unique_lock lock(mutex_);
  const ExpectedWait wait;
  if (files_.empty() && !is_tape_full_ && !error_) claim_finished_.wait_for(lock, Seconds(timeout_s));
  if (error_) return tl::unexpected(*error_);
  return State{files_.empty() ? nullptr : files_.front(), is_queue_empty_, is_waiting_, is_tape_full_};
}

void ArchiveFeed::consume_bytes(int64_t byte_count) {
  const std::scoped_lock lock(mutex_);
  consumed_offset_ += byte_count;
  in_flight_bytes_ = byte_count;
  // Waking a thread delays the drive's next command, so the fetch threads refill a quarter of the buffer at a time.
  if (consumed_offset_ - notified_offset_ >= mount_.limits.fetch_lead_bytes / 4) {
    notified_offset_ = consumed_offset_;
    fetch_possible_.notify_all();
  }
  if (needs_claim()) claim_needed_.notify_one();
}

void ArchiveFeed::finish_file(bool is_written) {
  int64_t skipped_bytes = 0;
  {
    const std::scoped_lock lock(mutex_);
    const ClaimedFile& file = *files_.front();
    skipped_bytes = file.stream_offset + file.header.get_length() - consumed_offset_;
    if (!is_written) {
      free_bytes_ += file.header.get_length();
      is_tape_full_ = false;
    }
    if (small_files_.remove_file(file.header)) fetch_possible_.notify_all();
    files_.pop_front();
  }
  consume_bytes(skipped_bytes);
}

bool ArchiveFeed::needs_claim() const {
  return !is_tape_full_ && claimed_offset_ - consumed_offset_ < mount_.limits.lead_bytes &&
         std::ssize(files_) < kMaxClaimFileCount / 2;
}

Status ArchiveFeed::claim_jobs(const std::stop_token& stop) {
  const double started_at_s = get_monotonic_s();
  std::unique_lock lock(mutex_);
  while (claim_needed_.wait(lock, stop, [&] { return needs_claim(); }) && !stop.stop_requested() &&
         !mount_.stop.stop_requested()) {
    const ProgressWatch watch("the claim of archive jobs", Waits::exempt);
    const int64_t pending_bytes = claimed_offset_ - consumed_offset_ + in_flight_bytes_;
    const ClaimSize size =
        derive_claim_size(mount_.limits, consumed_offset_, get_monotonic_s() - started_at_s, pending_bytes);
    const catalog::ClaimArchiveJobs request{
        .mount_id = mount_.order.mount_id,
        .claim_id = mount_.context.membership.get_id_generator().generate_id<ClaimId>(),
        .max_bypass_s = mount_.limits.max_bypass_s,
        .local_wait_s = mount_.limits.local_wait_s,
        .local_node_ids = mount_.limits.local_wait_s > 0 ? list_local_nodes(mount_.context) : std::vector<NodeId>(),
        .max_file_count = kMaxClaimFileCount,
        .min_bytes = size.min_bytes,
        .max_bytes = size.max_bytes,
        .max_batch_bytes = size.max_batch_bytes,
        .batch_bytes_per_s = size.batch_bytes_per_s,
        .tape_free_bytes = free_bytes_,
        .framing_bytes = get_segment_length(0, 0) + kRecordFramingBytes,
        .framing_ratio = static_cast<double>(kRecordFramingBytes) / kDataBlockBytes};
    lock.unlock();
    catalog::ArchiveClaim claim = FTA_TRY(mount_.call(request));
    if (!claim.jobs.empty()) FTA_FAULT_POINT("archive.after_claim");
    lock.lock();
    is_queue_empty_ = claim.jobs.empty();
    is_waiting_ = claim.is_waiting;
    is_tape_full_ = claim.is_tape_full && free_bytes_ == request.tape_free_bytes;
    for (catalog::ArchiveJob& job : claim.jobs) {
      auto file = std::make_shared<ClaimedFile>();
      file->header = {job.file_id, job.size, job.adler32, job.copy_number, job.path};
      file->stream_offset = claimed_offset_;
      claimed_offset_ += file->header.get_length();
      free_bytes_ -= file->header.get_length();
      file->queued_at_s = get_monotonic_s() - job.age_s;
      if (claim.is_batch) file->batch_bytes = 0;
      file->job = std::move(job);
      files_.push_back(file);
      unfetched_files_.push_back(std::move(file));
    }
    if (claim.is_batch && !is_queue_empty_) {
      ClaimedFile& first = **(files_.end() - std::ssize(claim.jobs));
      first.batch_bytes = claimed_offset_ - first.stream_offset;
    }
    claim_finished_.notify_one();
    if (is_queue_empty_) {
      const ExpectedWait wait;
      claim_needed_.wait_for(lock, stop, Seconds(mount_.limits.get_claim_interval_s(is_waiting_)),
                             [] { return false; });
    } else {
      fetch_possible_.notify_all();
    }
  }
  return {};
}

void ArchiveFeed::fetch_files(const std::stop_token& stop) {
  const auto can_fetch = [&] {
    return !unfetched_files_.empty() && small_files_.can_add_file(unfetched_files_.front()->header) &&
           unfetched_files_.front()->stream_offset < consumed_offset_ + mount_.limits.fetch_lead_bytes;
  };
  while (true) {
    std::unique_lock lock(mutex_);
    if (!fetch_possible_.wait(lock, stop, can_fetch) || stop.stop_requested()) return;
    const std::shared_ptr<ClaimedFile> file = std::move(unfetched_files_.front());
    unfetched_files_.pop_front();
    small_files_.add_file(file->header);
    lock.unlock();
    const ProgressWatch watch("the read of a file to archive", Waits::exempt);
    const Status status = fetch_file(*file, stop);
    if (status || stop.stop_requested()) continue;
    const catalog::ArchiveJob& job = file->job;
    // not_on_disk is also the normal result for a file that was deleted after the claim.
    spdlog::log(status.error().code == ErrorCode::not_on_disk ? spdlog::level::info : spdlog::level::warn,
                "deferring archive job: mount_id={} file_id={}: {}", mount_.order.mount_id, job.file_id,
                status.error().message);
    file->records.abort(status.error());
    const bool is_blocked = mount_.buffer_monitor.are_unreachable(job.replicas);
    if (is_blocked) mount_.buffer_monitor.record_blocked_work();
    const double delay_s =
        std::min(is_blocked || mount_.buffer_monitor.is_stalled() ? BufferLink::kMaxRetryDelayS : kMaxRetryDelayS,
                 std::ldexp(kFirstRetryDelayS, job.attempt_count));
    const auto deferred =
        mount_.call(catalog::DeferArchiveJob{mount_.order.mount_id, job.file_id, job.copy_number, delay_s});
    if (!deferred) return set_error(deferred.error());
  }
}

Status ArchiveFeed::fetch_file(ClaimedFile& file, const std::stop_token& stop) {
  const ByteSource payload = FTA_TRY(open_payload(mount_, file.job, stop));
  int64_t offset = file.stream_offset;
  for (SegmentEncoder encoder(file.header); !encoder.is_finished();) {
    {
      std::unique_lock lock(mutex_);
      const ExpectedWait wait;
      fetch_possible_.wait(lock, stop, [&] { return offset < consumed_offset_ + mount_.limits.buffer_bytes; });
    }
    if (stop.stop_requested()) return make_error(ErrorCode::cancelled, "the mount has ended");
    const int64_t max_bytes = mount_.limits.command_bytes;
    const int64_t remaining_bytes = file.stream_offset + file.header.get_length() - offset;
    std::string records = FTA_TRY(
        encoder.encode_next(payload, max_bytes, mount_.chunks.take_chunk(std::min(max_bytes, remaining_bytes))));
    offset += std::ssize(records);
    file.records.push(std::move(records));
  }
  return {};
}

void ArchiveFeed::set_error(const Error& error) {
  const std::scoped_lock lock(mutex_);
  error_ = error;
  claim_finished_.notify_one();
}

}  // namespace fta::tape
