// The batch sizes and timeouts of sessions. They follow from the drive's physics, so they need no configuration.
#pragma once

#include <algorithm>

#include "common/config.h"
#include "tape/format.h"

namespace fta::tape {

struct SessionLimits {
  int64_t buffer_bytes;   // Memory of one drive for data on its way to or from the tape.
  int64_t command_bytes;  // Payload per drive command, in whole blocks. The time between two commands is lost.
  int64_t lead_bytes;     // How far ahead of the head jobs are claimed and buffer space is reserved.
  int64_t rate_bytes_per_s;
  int fetch_thread_count;  // Hides the round trip per small file, and adds up streams that are slower than the drive.
  double max_bypass_s;     // How long staying with a dataset may delay an older job. Zero for the baselines.
  double poll_interval_s;
  double linger_s;
  double flush_age_s;
  double space_timeout_s;
  double load_timeout_s;  // Covers the rewind and unload by the drive that holds the cartridge.

  // For a write mount whose claim was empty; is_waiting is that of catalog::ArchiveClaim.
  double get_claim_interval_s(bool is_waiting) const {
    return std::max(poll_interval_s, is_waiting * max_bypass_s / 8);
  }
  double get_linger_s(bool is_waiting) const { return linger_s + is_waiting * max_bypass_s; }
};

struct ClaimSize {
  int64_t min_bytes;
  int64_t max_bytes;
};

// One to three seconds of work at the rate that the mount has reached so far. Claimed jobs are hidden from the other
// drives and from the scheduler, so a mount that is fed slowly must not claim at the nominal rate.
inline ClaimSize derive_claim_size(const SessionLimits& limits, int64_t written_bytes, double elapsed_s) {
  const auto rate = static_cast<double>(limits.rate_bytes_per_s);
  const auto min_bytes =
      static_cast<int64_t>(std::clamp(static_cast<double>(written_bytes) / std::max(elapsed_s, 1e-3), rate / 10, rate));
  return {min_bytes, 3 * min_bytes};
}

inline SessionLimits derive_session_limits(const Settings& settings, int drive_count) {
  constexpr int64_t kProcessBufferBytes = 192 << 20;
  constexpr int64_t kMaxDriveBufferBytes = 64 << 20;
  constexpr double kFlushAgeFactor = 30;  // Keeps flushes near 3% of a streaming drive's time.
  const int64_t rate = std::min(settings.drive_rate_bytes_per_s, int64_t{1} << 40);
  const double exchange_s = settings.mount_s + settings.unmount_s;
  const int64_t buffer_bytes =
      std::max(2 * kDataBlockBytes, std::min({rate, kMaxDriveBufferBytes, kProcessBufferBytes / drive_count}));
  return {.buffer_bytes = buffer_bytes,
          .command_bytes = std::clamp<int64_t>(buffer_bytes / kDataBlockBytes / 8, 1, 8) * kDataBlockBytes,
          .lead_bytes = rate / 2 + 1,
          .rate_bytes_per_s = rate,
          .fetch_thread_count = 4,
          .max_bypass_s = settings.scheduling_policy == SchedulingPolicy::adaptive ? std::max(1.0, exchange_s) : 0,
          .poll_interval_s = std::clamp(settings.flush_s / 2, 0.02, 0.25),
          .linger_s = std::max(0.2, 2 * settings.flush_s),
          .flush_age_s = std::max(0.1, kFlushAgeFactor * settings.flush_s),
          .space_timeout_s = std::max(1.0, exchange_s / 4),
          .load_timeout_s = 3 + 2 * (settings.full_locate_s + exchange_s)};
}

}  // namespace fta::tape
