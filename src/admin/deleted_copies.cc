#include "admin/deleted_copies.h"

#include <spdlog/spdlog.h>

#include "admin/library_servers.h"
#include "catalog/namespace_operations.h"
#include "common/copy_address.h"
#include "node/addressing.h"

namespace fta::admin {
namespace {

constexpr size_t kRelayBytes = 1 << 20;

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
    FTA_TRY(exchange.begin_response(200,
                                    {{"Content-Type", "application/octet-stream"},
                                     {"Digest", std::string(stream->get_head().headers.get("Digest"))}},
                                    stream->get_content_length()));
    std::string buffer(kRelayBytes, '\0');
    while (true) {
      const size_t byte_count = FTA_TRY(stream->read_batch(buffer));
      if (byte_count == 0) return {};
      FTA_TRY(exchange.write(std::string_view(buffer.data(), byte_count)));
    }
  };
  context.add_route("GET", kDeletedCopyPrefix, auth::Permission::admin, relay_copy);
}

}  // namespace fta::admin
