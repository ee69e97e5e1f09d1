#include "tape/segment_check.h"
#include "tape/sessions.h"

namespace fta::tape {

Status run_verify_session(Mount& mount) {
  const ByteSource source = [&](std::span<char> buffer) {
    return mount.check_not_revoked().and_then([&] { return mount.drive.read(buffer); });
  };
  const bool is_read_back = mount.mounted.tape.has_read_backs;
  catalog::ListSegments request{.tape_id = mount.order.tape_id,
                                .start_position = is_read_back ? 0 : mount.mounted.tape.verify_position,
                                .selects_read_backs = is_read_back};
  while (true) {
    const std::vector<catalog::Segment> segments = FTA_TRY(mount.call_blocking_drive(request));
    for (const catalog::Segment& segment : segments) {
      if (mount.stop.stop_requested()) return {};
      if (segment.is_damaged) continue;
      const Status status =
          mount.drive.locate(segment.position).and_then([&] { return read_segment(source, segment, discard_bytes); });
      if (!status) FTA_TRY(report_read_failure(mount, segment, status.error()));
      if (!is_read_back) {
        mount.outcome.verify_position = segment.position + segment.length;
      } else if (status) {
        mount.outcome.read_back_positions.push_back(segment.position);
      }
    }
    if (is_read_back) return {};  // One page bounds the size of EndMount. The next mount continues.
    if (std::ssize(segments) < request.limit) break;
    request.start_position = segments.back().position + 1;
  }
  mount.outcome.is_verified = true;
  return {};
}

}  // namespace fta::tape
