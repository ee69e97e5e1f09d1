// The batch sizes and timeouts of sessions. They follow from the drive's physics and from archive_deadline_s.
#pragma once

#include <algorithm>
#include <optional>

#include "common/archive_deadline.h"
#include "tape/format.h"

namespace fta::tape {

struct SessionLimits {
  int64_t buffer_bytes;      // Memory of one drive for data on its way to or from the tape.
  int64_t command_bytes;     // Payload per drive command, in whole blocks. The time between two commands is lost.
  int64_t lead_bytes;        // How far ahead of the head jobs are claimed and buffer space is reserved.
  int64_t fetch_lead_bytes;  // How far ahead of the head a file is opened. One that is deleted by then is not written.
  int64_t rate_bytes_per_s;
  int fetch_thread_count;  // Hides the round trip per small file, and adds up streams that are slower than the drive.
  double max_bypass_s;     // How long staying with a dataset may delay an older job. Zero for the baselines.
  double local_wait_s;     // local_archive_wait_s.
  double poll_interval_s;
  double linger_s;
  double flush_s;
  double flush_age_s;
  double batch_deadline_s;  // The age of a batch's oldest file at which its flush must start. Zero: no batches.
  double space_timeout_s;
  double stream_timeout_s;  // Without progress of the other drive of a segment stream.
  double load_timeout_s;    // Covers the rewind and unload by the drive that holds the cartridge.

  // For a write mount whose claim was empty; is_waiting is that of catalog::ArchiveClaim.
  double get_claim_interval_s(bool is_waiting) const {
    return std::max(poll_interval_s, is_waiting * std::max(max_bypass_s, local_wait_s) / 8);
  }
  double get_linger_s(bool is_waiting) const {
    return linger_s + is_waiting * std::max(max_bypass_s, 2 * local_wait_s);
  }
};

// See catalog::ClaimArchiveJobs.
struct ClaimSize {
  int64_t min_bytes;
  int64_t max_bytes;
  int64_t max_batch_bytes;
  int64_t batch_bytes_per_s;
};

// One to three seconds of work at the rate that the mount has reached so far. Claimed jobs are hidden from the other
// drives and from the scheduler, so a mount that is fed slowly must not claim at the nominal rate. A batch is
// all that it can write by the deadline, after the `pending_bytes` of earlier claims and their flush.
inline ClaimSize derive_claim_size(const SessionLimits& limits, int64_t written_bytes, double elapsed_s,
                                   int64_t pending_bytes = 0) {
  const auto rate = static_cast<double>(limits.rate_bytes_per_s);
  const auto min_bytes =
      static_cast<int64_t>(std::clamp(static_cast<double>(written_bytes) / std::max(elapsed_s, 1e-3), rate / 10, rate));
  const auto batch_bytes =
      static_cast<int64_t>((limits.batch_deadline_s - limits.flush_s) * static_cast<double>(min_bytes));
  return {min_bytes, 3 * min_bytes, batch_bytes - pending_bytes, min_bytes};
}

// The complete files that a write mount has not flushed yet.
struct UnflushedFiles {
  double age_s = 0;       // Since the first was written.
  double max_wait_s = 0;  // Since the oldest was queued.
};

// A flush is possible only between files, so this looks ahead to the end of the next one, or of its whole batch.
// `batch_bytes` is set for the files of a batch: to its size for the first, and to zero for the others. Batches are
// flushed as late as the archive deadline allows. Files that are nearly late already are flushed by age, so that a
// backlog adds no flushes.
inline bool should_flush_before(const SessionLimits& limits, const UnflushedFiles& files, int64_t file_bytes,
                                std::optional<int64_t> batch_bytes) {
  if (limits.batch_deadline_s == 0) batch_bytes.reset();
  const double transfer_s =
      static_cast<double>(batch_bytes.value_or(file_bytes)) / static_cast<double>(limits.rate_bytes_per_s);
  const double allowed_age_s = limits.batch_deadline_s - (files.max_wait_s - files.age_s);
  if (batch_bytes == 0) return files.age_s >= limits.batch_deadline_s;
  if (batch_bytes && allowed_age_s >= limits.flush_age_s / 4) return files.age_s + transfer_s > allowed_age_s;
  return std::max(files.age_s, transfer_s) >= limits.flush_age_s;
}

inline SessionLimits derive_session_limits(const Settings& settings, int drive_count) {
  constexpr int64_t kProcessBufferBytes = 192 << 20;
  constexpr int64_t kMaxDriveBufferBytes = 64 << 20;
  constexpr double kFlushAgeFactor = 30;            // Keeps flushes near 3% of a streaming drive's time.
  constexpr double kMaxBatchFactor = 10;            // Of flush_age_s. Longer batches would save under 0.3% of the time.
  constexpr double kArchiveDeadlineMargin = 0.025;  // For recording the batch.
  const int64_t rate = std::min(settings.drive_rate_bytes_per_s, int64_t{1} << 40);
  const double exchange_s = settings.mount_s + settings.unmount_s;
  const bool is_adaptive = settings.scheduling_policy == SchedulingPolicy::adaptive;
  const double archive_deadline_s = get_archive_deadline_s(settings);
  const double flush_age_s = std::max(0.1, kFlushAgeFactor * settings.flush_s);
  const double batch_deadline_s =
      std::min((1 - kArchiveDeadlineMargin) * archive_deadline_s - settings.flush_s, kMaxBatchFactor * flush_age_s);
  const int64_t buffer_bytes =
      std::max(2 * kDataBlockBytes, std::min({rate, kMaxDriveBufferBytes, kProcessBufferBytes / drive_count}));
  return {.buffer_bytes = buffer_bytes,
          .command_bytes = std::clamp<int64_t>(buffer_bytes / kDataBlockBytes / 8, 1, 8) * kDataBlockBytes,
          .lead_bytes = rate / 2 + 1,
          .fetch_lead_bytes = std::min(buffer_bytes, rate),
          .rate_bytes_per_s = rate,
          .fetch_thread_count = 4,
          .max_bypass_s = is_adaptive ? std::max(1.0, exchange_s) : 0,
          .local_wait_s = is_adaptive ? settings.local_archive_wait_s : 0,
          .poll_interval_s = std::clamp(settings.flush_s / 2, 0.02, 0.25),
          .linger_s = std::max(0.2, 2 * settings.flush_s),
          .flush_s = settings.flush_s,
          .flush_age_s = flush_age_s,
          .batch_deadline_s = batch_deadline_s > flush_age_s ? batch_deadline_s : 0,
          .space_timeout_s = std::max(1.0, exchange_s / 4),
          .stream_timeout_s = settings.lease_timeout_s + 2.0 * kDataBlockBytes / static_cast<double>(rate),
          .load_timeout_s = 3 + 2 * (settings.full_locate_s + exchange_s)};
}

}  // namespace fta::tape
