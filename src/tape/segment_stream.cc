#include "tape/segment_stream.h"

#include "common/clock.h"
#include "common/progress.h"
#include "node/addressing.h"
#include "tape/record.h"

namespace fta::tape {
namespace {

constexpr const char* kSegmentStreamTarget = "/api/internal/segment-stream";
constexpr double kAnnouncementIntervalS = 1;

struct StreamRequest {
  MountId mount_id;
  FileId file_id;
  FTA_FIELDS(StreamRequest, mount_id, file_id)
};

Status send_records(SegmentOffers::Offer& offer, http::Exchange& exchange) {
  FTA_TRY(exchange.begin_response(200, {}, offer.segment.length));
  for (int64_t remaining_bytes = offer.segment.length; remaining_bytes > 0;) {
    const std::string records = FTA_TRY(offer.records.pop());
    FTA_TRY(exchange.write(records));
    remaining_bytes -= std::ssize(records);
  }
  return {};
}

}  // namespace

Result<std::shared_ptr<SegmentOffers::Offer>> SegmentOffers::wait_for_request(
    MountId mount_id, const catalog::Segment& segment, const std::function<Result<bool>()>& announce,
    const std::stop_token& stop) {
  auto offer = std::make_shared<Offer>();
  offer->segment = segment;
  std::unique_lock lock(mutex_);
  offers_[mount_id] = offer;
  const auto is_taken = [&] { return !offers_.contains(mount_id); };
  Result<bool> is_needed = true;
  while (is_needed.value_or(false) && !is_taken() && !stop.stop_requested()) {
    lock.unlock();
    is_needed = announce();
    lock.lock();
    const ExpectedWait wait;
    if (is_needed.value_or(false)) offer_taken_.wait_for(lock, stop, Seconds(kAnnouncementIntervalS), is_taken);
  }
  if (offers_.erase(mount_id) == 0) return offer;
  FTA_TRY(is_needed);
  return nullptr;
}

Result<std::shared_ptr<SegmentOffers::Offer>> SegmentOffers::take_offer(MountId mount_id, FileId file_id) {
  const std::scoped_lock lock(mutex_);
  const auto entry = offers_.find(mount_id);
  if (entry == offers_.end() || entry->second->segment.file_id != file_id) {
    return make_error(ErrorCode::not_on_disk, "mount {} does not offer file {}", mount_id, file_id);
  }
  offer_taken_.notify_all();
  return std::move(offers_.extract(entry).mapped());
}

void add_segment_stream_route(const node::NodeContext& context, std::shared_ptr<SegmentOffers> offers) {
  const auto handle = [offers = std::move(offers)](http::Exchange& exchange, const auth::Principal&) -> Status {
    const auto request = FTA_TRY(exchange.read_json<StreamRequest>());
    const auto offer = FTA_TRY(offers->take_offer(request.mount_id, request.file_id));
    Status status = send_records(*offer, exchange);
    if (!status) offer->records.abort(status.error());
    return status;
  };
  context.add_route("POST", kSegmentStreamTarget, auth::Permission::internal, handle);
}

Result<ByteSource> open_segment_stream(const node::NodeContext& context, const catalog::ArchiveJob& job,
                                       double timeout_s, const std::stop_token& stop) {
  const catalog::StreamSource& sender = *job.stream_source;
  const std::shared_ptr<http::Stream> stream = FTA_TRY(context.client.open_download(
      {.method = "POST",
       .url = sender.url + kSegmentStreamTarget + node::format_recipient_query(sender.node_id),
       .body = format_json(StreamRequest{sender.mount_id, job.file_id}),
       .io_timeout_s = timeout_s,
       .stop = stop}));
  if (!stream->get_head().is_success()) {
    return tl::unexpected(http::parse_problem_response(FTA_TRY(stream->read_response())));
  }
  const ByteSource records = [stream](std::span<char> buffer) -> Status {
    if (FTA_TRY(stream->read(buffer)) == buffer.size()) return {};
    return make_error(ErrorCode::corrupt, "the stream ends within a record");
  };
  if (const FileHeader header = FTA_TRY(read_header(records)); header.file_id != job.file_id) {
    return make_error(ErrorCode::corrupt, "the stream has file {}, expected {}", header.file_id, job.file_id);
  }
  return make_part_source(
      [records, remaining_bytes = job.size, buffer = std::string()]() mutable -> Result<std::string_view> {
        const int64_t block_bytes = std::min(kDataBlockBytes, remaining_bytes);
        const auto block = FTA_TRY(read_record(records, RecordType::data, block_bytes, block_bytes, buffer));
        remaining_bytes -= block_bytes;
        if (remaining_bytes == 0) FTA_TRY(read_trailer(records));
        return block;
      });
}

}  // namespace fta::tape
