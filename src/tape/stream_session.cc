#include <spdlog/spdlog.h>

#include "common/fault_point.h"
#include "tape/segment_check.h"
#include "tape/sessions.h"

namespace fta::tape {
namespace {

using catalog::DriveActivity;

constexpr double kBackpressurePollIntervalS = 0.001;
constexpr double kIdleDelayS = 1;  // Limits the rate of mounts while no stream is needed or succeeds.

// Errors: those of read_segment, and `unavailable` if the write mount has stopped reading.
Status send_segment(Mount& mount, SegmentOffers::Offer& offer) {
  const ByteSource source = [&](std::span<char> buffer) -> Status {
    const double deadline_s = get_monotonic_s() + mount.limits.stream_timeout_s;
    while (!mount.revocation.stop_requested() && offer.records.get_byte_count() >= mount.limits.buffer_bytes) {
      // The write mount can be busy with earlier files, so the timeout applies only once this drive is needed.
      if (mount.stop.stop_requested() && get_monotonic_s() > deadline_s) {
        return make_error(ErrorCode::unavailable, "the write mount has stopped reading the stream");
      }
      mount.drive.set_activity(DriveActivity::wait_for_data);
      sleep_for(kBackpressurePollIntervalS);
    }
    FTA_TRY(mount.check_not_revoked());
    FTA_TRY(mount.drive.read(buffer));
    if (offer.records.push(std::string(buffer.data(), buffer.size()))) return {};
    return make_error(ErrorCode::unavailable, "the write mount has closed the stream");
  };
  Status status = read_segment(source, offer.segment, [](std::string_view /*block*/) -> Status {
    FTA_FAULT_POINT("stream.after_block");
    return {};
  });
  if (!status) offer.records.abort(status.error());
  return status;
}

// Returns whether the whole segment was sent.
Result<bool> stream_segment(Mount& mount, const catalog::Segment& segment) {
  const auto announce = [&] {
    Result<bool> is_needed = mount.call_blocking_drive(catalog::OfferSegment{mount.order.mount_id, segment.file_id});
    mount.drive.set_activity(DriveActivity::wait_for_data);
    return is_needed;
  };
  // The locate precedes the offer, or the write mount's request could time out.
  Status status = mount.drive.locate(segment.position);
  if (status) {
    const auto offer = FTA_TRY(mount.offers.wait_for_request(mount.order.mount_id, segment, announce, mount.stop));
    if (offer == nullptr) return false;
    status = send_segment(mount, *offer);
  }
  if (status) return true;
  if (status.error().code == ErrorCode::unavailable) {
    spdlog::warn("the recall stays queued: mount_id={} file_id={}: {}", mount.order.mount_id, segment.file_id,
                 status.error().message);
  } else {
    FTA_TRY(report_read_failure(mount, segment, status.error()));
  }
  return false;
}

}  // namespace

Status run_stream_session(Mount& mount) {
  catalog::ListSegments request{.tape_id = mount.order.tape_id, .start_position = mount.mounted.tape.repack_position};
  bool has_streamed = false;
  while (true) {
    const std::vector<catalog::Segment> segments = FTA_TRY(mount.call_blocking_drive(request));
    for (const catalog::Segment& segment : segments) {
      if (mount.stop.stop_requested()) return {};
      has_streamed |= FTA_TRY(stream_segment(mount, segment));
    }
    if (std::ssize(segments) < request.limit) break;
    request.start_position = segments.back().position + 1;
  }
  if (!has_streamed) sleep_for(kIdleDelayS, mount.stop);
  return {};
}

}  // namespace fta::tape
