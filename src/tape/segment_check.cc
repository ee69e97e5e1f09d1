#include "tape/segment_check.h"

#include <spdlog/spdlog.h>

namespace fta::tape {
namespace {

Status test_drive(Drive& drive) {
  FTA_TRY(drive.locate(0));
  const Result<Label> label = read_label(drive.make_source());
  if (label || label.error().code != ErrorCode::corrupt) return label.map([](const Label&) {});
  return make_error(ErrorCode::io_error, "drive {} also misreads the label: {}", drive.get_drive_name(),
                    label.error().message);
}

}  // namespace

Status check_header(const FileHeader& header, const catalog::Segment& segment) {
  if (header.file_id == segment.file_id && header.size == segment.size && header.adler32 == segment.adler32 &&
      header.get_length() == segment.length) {
    return {};
  }
  return make_error(ErrorCode::corrupt, "position {} holds file {} of {} bytes, expected file {} of {} bytes",
                    segment.position, header.file_id, header.size, segment.file_id, segment.size);
}

Status read_segment(const ByteSource& source, const catalog::Segment& segment, const ByteSink& sink) {
  int64_t remaining_bytes = segment.length;
  const ByteSource bounded_source = [&](std::span<char> buffer) -> Status {
    remaining_bytes -= std::ssize(buffer);
    if (remaining_bytes >= 0) return source(buffer);
    return make_error(ErrorCode::corrupt, "a record exceeds the segment of {} bytes", segment.length);
  };
  const FileHeader header = FTA_TRY(read_header(bounded_source));
  FTA_TRY(check_header(header, segment));
  return read_payload(bounded_source, header, sink);
}

Status report_read_failure(Mount& mount, const catalog::Segment& segment, const Error& error) {
  const bool is_data_wrong = error.code == ErrorCode::corrupt;
  if (!is_data_wrong && error.code != ErrorCode::io_error) return tl::unexpected(error);
  spdlog::error("cannot read tape {}: mount_id={} file_id={} position={}: {}", mount.order.tape_name,
                mount.order.mount_id, segment.file_id, segment.position, error.message);
  const bool is_beyond_end = segment.position + segment.length > FTA_TRY(mount.drive.get_device().get_end_of_data());
  if (is_data_wrong && !is_beyond_end && mount.drive.get_checked_state().label) FTA_TRY(test_drive(mount.drive));
  FTA_TRY(mount.call_blocking_drive(catalog::ReportReadFailure{mount.order.mount_id, segment.file_id, segment.position,
                                                               is_data_wrong, error.message}));
  return is_data_wrong ? Status{} : tl::unexpected(error);
}

}  // namespace fta::tape
