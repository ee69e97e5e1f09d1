#include "buffer/replica_routes.h"

namespace fta::buffer {
namespace {

template <class Request>
Result<Request> parse_request(const http::Exchange& exchange) {
  return parse_json<Request>(exchange.get_request().headers.get(kRequestHeader));
}

Status receive_stripes(StripeAssembler& assembler, const SinkRequest& request, http::Exchange& exchange) {
  FTA_TRY(exchange.accept_body());
  const int64_t size = request.size.value_or(0);
  const auto buffer = std::make_unique_for_overwrite<char[]>(kStripeBytes);
  for (int64_t offset = request.stream_index * kStripeBytes; offset < size;) {
    const size_t max_bytes = std::min(kStripeBytes - offset % kStripeBytes, size - offset);
    const std::string_view part(buffer.get(), FTA_TRY(exchange.read_batch({buffer.get(), max_bytes})));
    FTA_TRY(assembler.write_at(offset, part, exchange.get_stop_token()));
    offset += std::ssize(part);
    if (offset % kStripeBytes == 0) offset += (request.stream_count - 1) * kStripeBytes;
  }
  return {};
}

Status receive_striped_stream(LocalReplicas& local, StripeAssemblers& assemblers, const SinkRequest& request,
                              http::Exchange& exchange) {
  if (!request.size || request.stream_index < 0 || request.stream_index >= request.stream_count ||
      exchange.get_request().content_length != get_stream_length(request)) {
    return make_error(ErrorCode::invalid_argument, "size, stream_index, stream_count and Content-Length disagree");
  }
  const auto assembler = FTA_TRY(assemblers.attach_stream(local, request));
  if (const Status status = receive_stripes(*assembler, request, exchange); !status) {
    assembler->abort_replica(status.error());
  }
  return exchange.respond_json(FTA_TRY(assembler->wait_for_outcome(exchange.get_stop_token())));
}

}  // namespace

Status receive_replica(LocalReplicas& local, StripeAssemblers& assemblers, http::Exchange& exchange) {
  const SinkRequest request = FTA_TRY(parse_request<SinkRequest>(exchange));
  if (request.stream_count != 1) return receive_striped_stream(local, assemblers, request, exchange);
  const auto sink = FTA_TRY(local.open_sink(request));
  FTA_TRY(exchange.accept_body());
  const size_t buffer_bytes = std::min(request.size.value_or(kBlockPayloadBytes), kBlockPayloadBytes);
  const auto buffer = std::make_unique_for_overwrite<char[]>(buffer_bytes);
  while (const size_t byte_count = FTA_TRY(exchange.read_some({buffer.get(), buffer_bytes}))) {
    FTA_TRY(sink->write({buffer.get(), byte_count}));
  }
  return exchange.respond_json(FTA_TRY(sink->finish()));
}

Status send_replica(LocalReplicas& local, http::Exchange& exchange) {
  const ReadRequest request = FTA_TRY(parse_request<ReadRequest>(exchange));
  const auto reader = FTA_TRY(local.open_reader(request));
  std::string_view part = FTA_TRY(reader->read());  // A bad first block still gets a proper error response.
  FTA_TRY(exchange.begin_response(200, {}, request.is_partial ? std::nullopt : std::optional(request.length)));
  for (; !part.empty(); part = FTA_TRY(reader->read())) FTA_TRY(exchange.write(part));
  return {};
}

Status hold_replica(LocalReplicas& local, http::Exchange& exchange) {
  const auto reference = FTA_TRY(local.open_reader(FTA_TRY(parse_request<ReadRequest>(exchange))));
  std::array<char, 256> renewals{};
  for (size_t byte_count = 1; byte_count > 0;) byte_count = FTA_TRY(exchange.read_some(renewals));
  return exchange.send_response({204});
}

}  // namespace fta::buffer
