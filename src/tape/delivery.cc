#include "tape/delivery.h"

#include "common/fault_point.h"
#include "common/progress.h"
#include "tape/segment_check.h"

namespace fta::tape {
namespace {

// The bytes have passed every check when the buffer sees them, so not even its digest_mismatch is the tape's fault.
Error make_buffer_error(const Error& error) { return {ErrorCode::unavailable, "buffer: " + error.message}; }

}  // namespace

Delivery::Delivery(TaskPool& workers, const Mount& mount, const catalog::RecallJob& job) : job_(job) {
  const auto task = std::make_shared<std::packaged_task<Status()>>([this, &mount] {
    const ProgressWatch watch("the delivery of a recalled file", Waits::exempt);
    Status status = deliver_file(mount);
    if (!status) records_.abort(status.error());
    return status;
  });
  result_ = task->get_future();
  workers.start_task([task] { (*task)(); });
}

Delivery::~Delivery() {
  records_.abort({ErrorCode::cancelled, "the recall was abandoned"});
  const ExpectedWait wait;
  result_.wait();
}

bool Delivery::wait_until_finished(double timeout_s) const {
  return result_.wait_for(Seconds(timeout_s)) == std::future_status::ready;
}

Status Delivery::deliver_file(const Mount& mount) {
  ChunkPool& chunks = mount.chunks;
  const auto run_step = [&](const auto& step) {
    return mount.buffer_monitor.run_transfer_step(step).map_error(make_buffer_error);
  };
  const catalog::Segment& segment = job_.segment;
  auto opened = mount.replicas.open_writer({segment.file_id, segment.size, segment.adler32}, job_.space_class);
  reservation_promise_.set_value(opened ? Status{} : tl::unexpected(opened.error()));
  const auto writer = FTA_TRY(std::move(opened).map_error(make_buffer_error));
  std::string chunk;
  const ByteSource source = make_part_source([&]() -> Result<std::string_view> {
    chunks.return_chunk(std::exchange(chunk, {}));
    chunk = FTA_TRY(records_.pop());
    return chunk;
  });
  FTA_TRY(read_segment(source, segment,
                       [&](std::string_view block) { return run_step([&] { return writer->write(block); }); }));
  chunks.return_chunk(std::move(chunk));
  FTA_FAULT_POINT("recall.after_read");
  return run_step([&] { return writer->finish(); });
}

}  // namespace fta::tape
