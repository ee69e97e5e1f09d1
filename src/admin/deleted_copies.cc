#include "admin/deleted_copies.h"

#include <spdlog/spdlog.h>

#include "admin/library_servers.h"
#include "catalog/namespace_operations.h"
#include "common/checksum.h"
#include "common/copy_address.h"
#include "node/addressing.h"

namespace fta::admin {
namespace {

constexpr int64_t kRelayBytes = 1 << 20;

// fta.admin implies no storage scope, so it must not read a live file.
Status check_file_is_deleted(const node::NodeContext& context, FileId file_id) {
  const auto entry = context.get_catalog().call(catalog::LookUpEntry{.file_id = file_id});
  if (entry && !entry->is_directory) return make_error(ErrorCode::permission_denied, "file {} is not deleted", file_id);
  if (entry || entry.error().code == ErrorCode::not_found) return {};
  return tl::unexpected(entry.error());
}

// Tries each live server of the tape's library.
Result<std::unique_ptr<http::Stream>> open_copy(const node::NodeContext& context, const CopyAddress& address) {
  Result<std::unique_ptr<http::Stream>> stream;
  const auto servers = FTA_TRY(list_library_servers(context, address.tape));
  for (const catalog::NodeInfo& node : servers) {
    stream = context.client.open_download({.url = node.url +
                                                  http::encode_path(format_copy_address(kExtractionPrefix, address)) +
                                                  node::format_recipient_query(node.node_id)});
    if (stream) break;
  }
  return stream;
}

// The last bytes are sent only after the CRC32C matches, so a corrupted response ends short.
Status relay_content(http::Stream& stream, http::Exchange& exchange) {
  int64_t remaining_bytes = stream.get_content_length().value_or(0) - kExtractionChecksumBytes;
  if (remaining_bytes <= 0) return make_error(ErrorCode::unavailable, "the tape server's response has no content");
  FTA_TRY(exchange.begin_response(
      200,
      {{"Content-Type", "application/octet-stream"}, {"Digest", std::string(stream.get_head().headers.get("Digest"))}},
      remaining_bytes));
  std::string buffer(kRelayBytes, '\0');
  std::string_view data;
  uint32_t crc32c = 0;
  while (true) {
    data = {buffer.data(), FTA_TRY(stream.read_batch(std::span(buffer).first(std::min(kRelayBytes, remaining_bytes))))};
    crc32c = compute_crc32c(data, crc32c);
    remaining_bytes -= std::ssize(data);
    if (data.empty() || remaining_bytes == 0) break;
    FTA_TRY(exchange.write(data));
  }
  std::string checksum(kExtractionChecksumBytes, '\0');
  FTA_TRY(stream.read(checksum));
  if (checksum == format_extraction_checksum(crc32c)) return exchange.write(data);
  auto error =
      make_error(ErrorCode::unavailable, "the bytes from the tape server fail their CRC32C; check the network");
  spdlog::warn("{:?}: {}", exchange.get_request().path, error.value().message);
  return error;
}

}  // namespace

void add_deleted_copy_route(const node::NodeContext& context) {
  const auto relay_copy = [&context](http::Exchange& exchange, const auth::Principal& principal) -> Status {
    const CopyAddress address = FTA_TRY(parse_copy_address(kDeletedCopyPrefix, exchange.get_request().path));
    FTA_TRY(check_file_is_deleted(context, address.file_id));
    const auto stream = FTA_TRY(open_copy(context, address));
    if (!stream->get_head().is_success())
      return tl::unexpected(http::parse_problem_response(FTA_TRY(stream->read_response())));
    spdlog::info("operator call: user={:?} extracts file_id={} from tape={:?}", principal.subject, address.file_id,
                 address.tape);
    return relay_content(*stream, exchange);
  };
  context.add_route("GET", kDeletedCopyPrefix, auth::Permission::admin, relay_copy);
}

}  // namespace fta::admin
