#include "gateway/gateway.h"

#include <algorithm>
#include <boost/algorithm/string/predicate.hpp>

#include "catalog/backup_operations.h"
#include "common/path.h"
#include "gateway/bulk_api.h"
#include "gateway/get_file.h"
#include "gateway/paths.h"
#include "gateway/put_file.h"
#include "gateway/third_party_copy.h"
#include "gateway/webdav.h"

namespace fta::gateway {
namespace {

constexpr const char* kAllowedMethods = "OPTIONS, GET, HEAD, PUT, DELETE, MKCOL, MOVE, COPY, PROPFIND";

struct MethodHandler {
  std::string_view method;
  Status (*handle)(const Call&);
  bool is_mutation;
};

Status handle_options(const Call& call) {
  return call.exchange.send_response({200, {{"DAV", "1"}, {"Allow", kAllowedMethods}}});
}

constexpr std::array<MethodHandler, 9> kMethodHandlers{{{"GET", handle_get, false},
                                                        {"HEAD", handle_head, false},
                                                        {"PROPFIND", handle_propfind, false},
                                                        {"OPTIONS", handle_options, false},
                                                        {"PUT", handle_put, true},
                                                        {"DELETE", handle_delete, true},
                                                        {"MKCOL", handle_mkcol, true},
                                                        {"MOVE", handle_move, true},
                                                        {"COPY", handle_copy, true}}};

// A bearer token takes precedence over a signature, because gfal2 reuses a redirect after its signature has expired.
Result<std::shared_ptr<const auth::Principal>> authenticate_request(Gateway& gateway, http::Exchange& exchange) {
  const http::Request& request = exchange.get_request();
  auto principal = gateway.context.authenticate_request(exchange);
  if (!principal && request.method == "PUT") record_unauthenticated_upload(gateway, exchange, principal.error());
  const std::string_view signature = request.get_parameter(kSignatureParameter);
  if (principal || signature.empty()) return principal;
  const std::string path = FTA_TRY(normalize_path(request.path));
  const auto verify_url = [&] { return gateway.context.tokens.verify_url(signature, request.method, path); };
  FTA_TRY(verify_url());  // Only a valid signature may wait.
  FTA_TRY(gateway.context.refresh_revocations());
  auth::Principal signer = FTA_TRY(verify_url());
  signer.grants = {{auth::Permission::read, path}};
  node::record_principal(exchange, signer);
  return std::make_shared<const auth::Principal>(std::move(signer));
}

// Ignoring a condition could destroy a file that the client has not seen, or mix two versions in a resumed download.
Status check_conditions_are_supported(const http::Request& request, bool is_mutation) {
  const auto refuse = [&](const char* name) -> Status {
    if (!request.headers.find(name)) return {};
    return make_error(ErrorCode::invalid_argument, "{} is not supported on {}", name, request.method);
  };
  FTA_TRY(refuse("If-Unmodified-Since"));  // A file can be replaced within one second.
  if (!is_mutation) return {};
  FTA_TRY(refuse("If-Match"));  // The catalog cannot test these atomically.
  FTA_TRY(refuse("If"));
  return request.method == "PUT" ? Status() : refuse("If-None-Match");
}

Status check_single_values(const http::Headers& headers) {
  for (const char* name : {"Content-Range", "Credential", "Depth", "Destination", "Idempotency-Key", "If-Range",
                           "Overwrite", "Range", "RequireChecksumVerification", "Source"}) {
    FTA_TRY(headers.check_single_value(name));
  }
  return {};
}

Status handle_request(Gateway& gateway, http::Exchange& exchange) {
  const http::Request& request = exchange.get_request();
  const auto principal = FTA_TRY(authenticate_request(gateway, exchange));
  const catalog::UserScope user_scope(principal->subject);
  const Call call{gateway, exchange, *principal, FTA_TRY(normalize_path(request.path))};
  FTA_TRY(check_single_values(request.headers));
  const auto handler = std::ranges::find(kMethodHandlers, request.method, &MethodHandler::method);
  const bool is_mutation = handler != kMethodHandlers.end() && handler->is_mutation;
  if (is_within_directory(call.path, kApiPrefix) && (!is_mutation || request.method == "DELETE")) {
    return handle_api_call(call);
  }
  if (handler == kMethodHandlers.end()) {
    http::Response response = http::make_problem_response(
        {ErrorCode::invalid_argument, fmt::format("method {} is not supported on files", request.method)}, 405);
    response.headers.set("Allow", kAllowedMethods);
    return exchange.send_response(response);
  }
  if (is_mutation) FTA_TRY(check_not_reserved(call.path));
  FTA_TRY(check_conditions_are_supported(request, is_mutation));
  return handler->handle(call);
}

// Uses the node's present list of revocations, because loading it waits for the backup too.
Status handle_backup_health(const Gateway& gateway, http::Exchange& exchange) {
  constexpr double kTimeoutS = 2;
  FTA_TRY(gateway.context.tokens.authenticate_bearer(exchange.get_request().headers.get("Authorization")));
  return exchange.respond_json(FTA_TRY(gateway.get_catalog().call(catalog::CheckBackupWait{}, kTimeoutS)));
}

GatewayMetrics register_metrics(prometheus::Registry& registry) {
  const auto add_counter = [&](const char* name, const char* help) -> prometheus::Counter& {
    return prometheus::BuildCounter()
        .Name(fmt::format("fta_gateway_{}_total", name))
        .Help(help)
        .Register(registry)
        .Add({});
  };
  return {add_counter("stored_files", "Files committed."),
          add_counter("stored_bytes", "Bytes of the files committed."),
          add_counter("refused_uploads", "Uploads refused because the buffer was full."),
          add_counter("sent_bytes", "File bytes sent to clients."),
          add_counter("truncated_reads", "Reads that ended short of Content-Length."),
          add_counter("offline_reads", "Reads of files that were not on disk."),
          add_counter("staged_files", "Files submitted in stage requests.")};
}

}  // namespace

std::unique_ptr<Gateway> start_gateway(node::NodeContext& context, buffer::BufferNode& buffer) {
  std::unique_ptr<Gateway> gateway(
      new Gateway{context, buffer, register_metrics(context.metrics),
                  http::Client({.tls_ca_file = context.config.settings.third_party_copy_ca_file})});
  context.router.set_fallback(
      [&shared = *gateway](http::Exchange& exchange) { return handle_request(shared, exchange); });
  context.router.add_route("GET", "/.well-known/wlcg-tape-rest-api", [&shared = *gateway](http::Exchange& exchange) {
    return handle_discovery(shared, exchange);
  });
  context.router.add_route("GET", "/healthz/backup", std::bind_front(handle_backup_health, std::cref(*gateway)));
  return gateway;
}

}  // namespace fta::gateway
