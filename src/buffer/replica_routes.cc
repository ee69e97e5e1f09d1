#include "buffer/replica_routes.h"

namespace fta::buffer {

Status receive_replica(LocalReplicas& local, http::Exchange& exchange) {
  const SinkRequest request = FTA_TRY(parse_json<SinkRequest>(exchange.get_request().headers.get(kRequestHeader)));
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
  const ReadRequest request = FTA_TRY(parse_json<ReadRequest>(exchange.get_request().headers.get(kRequestHeader)));
  const auto reader = FTA_TRY(local.open_reader(request));
  std::string_view part = FTA_TRY(reader->read());  // A bad first block still gets a proper error response.
  FTA_TRY(exchange.begin_response(200, {}, request.length));
  for (; !part.empty(); part = FTA_TRY(reader->read())) FTA_TRY(exchange.write(part));
  return {};
}

}  // namespace fta::buffer
