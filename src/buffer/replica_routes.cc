#include "buffer/replica_routes.h"

#include "buffer/transfer_frames.h"

namespace fta::buffer {
namespace {

template <class Request>
Result<Request> parse_request(const http::Exchange& exchange) {
  return parse_json<Request>(exchange.get_request().headers.get(kRequestHeader));
}

// For a request whose body only keeps it from the idle timeout.
Status wait_for_end_of_body(http::Exchange& exchange) {
  std::array<char, 256> ignored{};
  for (size_t byte_count = 1; byte_count > 0;) byte_count = FTA_TRY(exchange.read_some(ignored));
  return {};
}

}  // namespace

Status receive_replica(LocalReplicas& local, RangeAssemblers& assemblers, http::Exchange& exchange) {
  const SinkRequest request = FTA_TRY(parse_request<SinkRequest>(exchange));
  auto sink = FTA_TRY(local.open_sink(request));
  if (request.has_ranges) {
    const auto assembler = assemblers.add_replica(request.key.replica_id, std::move(sink));
    FTA_TRY(wait_for_end_of_body(exchange));
    return exchange.respond_json(FTA_TRY(assembler->finish()));
  }
  FTA_TRY(exchange.accept_body());
  const size_t buffer_bytes = std::min(request.size.value_or(kBlockPayloadBytes), kBlockPayloadBytes);
  const auto buffer = std::make_unique_for_overwrite<char[]>(buffer_bytes);
  while (const size_t byte_count = FTA_TRY(exchange.read_some({buffer.get(), buffer_bytes}))) {
    FTA_TRY(sink->write({buffer.get(), byte_count}));
  }
  return exchange.respond_json(FTA_TRY(sink->finish()));
}

Status receive_range(RangeAssemblers& assemblers, http::Exchange& exchange) {
  const RangeRequest request = FTA_TRY(parse_request<RangeRequest>(exchange));
  const int64_t length = exchange.get_request().content_length.value_or(0);
  if (length <= 0 || length > kSinkRangeBytes) {
    return make_error(ErrorCode::invalid_argument, "Content-Length of a range must be 1 to {}", kSinkRangeBytes);
  }
  std::string data(length, '\0');
  for (size_t size = 0; size < data.size();) size += FTA_TRY(exchange.read_some(std::span(data).subspan(size)));
  const auto assembler = FTA_TRY(assemblers.find_replica(request.replica_id));
  FTA_TRY(assembler->add_range(request.offset, std::move(data)));
  return exchange.respond_json(catalog::Empty{});
}

Status send_replica(LocalReplicas& local, http::Exchange& exchange) {
  const ReadRequest request = FTA_TRY(parse_request<ReadRequest>(exchange));
  if (!request.accepts_frames) {
    return make_error(ErrorCode::invalid_argument, "accepts_frames is false: the reading node runs an earlier version");
  }
  const auto reader = FTA_TRY(local.open_reader(request));
  std::string_view part = FTA_TRY(reader->read());  // A bad first block still gets a proper error response.
  const int64_t framed_length = get_framed_length(request.offset, request.length);
  FTA_TRY(exchange.begin_response(200, {}, request.is_partial ? std::nullopt : std::optional(framed_length)));
  for (int64_t offset = request.offset; !part.empty(); part = FTA_TRY(reader->read())) {
    const FrameChecksum checksum = compute_frame_checksum(request.file.file_id, offset, part);
    FTA_TRY(exchange.write(std::array{part, std::string_view(checksum.data(), checksum.size())}));
    offset += std::ssize(part);
  }
  return {};
}

Status hold_replica(LocalReplicas& local, http::Exchange& exchange) {
  const auto reference = FTA_TRY(local.open_reader(FTA_TRY(parse_request<ReadRequest>(exchange))));
  FTA_TRY(wait_for_end_of_body(exchange));
  return exchange.send_response({204});
}

}  // namespace fta::buffer
