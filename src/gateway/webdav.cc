#include "gateway/webdav.h"

#include <boost/algorithm/string/predicate.hpp>

#include "common/fault_point.h"
#include "gateway/multistatus.h"
#include "gateway/paths.h"
#include "gateway/put_file.h"
#include "gateway/upload_intents.h"

namespace fta::gateway {
namespace {

Status append_children(const Call& call, StreamedResponse& response) {
  const std::string prefix = call.path == "/" ? "/" : call.path + "/";
  catalog::ListDirectory list{.path = call.path};
  double newest_created_at_s = 0;
  while (true) {
    const std::vector<catalog::Entry> children = FTA_TRY(call.gateway.get_catalog().call(list));
    for (const catalog::Entry& child : children) {
      FTA_TRY(response.append(format_response_element(prefix + child.name, child)));
      if (!child.is_directory) newest_created_at_s = std::max(newest_created_at_s, child.created_at_s);
    }
    if (std::ssize(children) < list.limit) break;
    list.after_name = children.back().name;
  }
  return newest_created_at_s > 0 && call.lists_directory() ? call.record_listing({}, newest_created_at_s) : Status();
}

}  // namespace

Status handle_delete(const Call& call) {
  FTA_TRY(call.principal.require_permission(auth::Permission::modify, call.path));
  if (call.deletes_after_failed_upload() || call.deletes_after_refused_upload()) {
    FTA_TRY(call.gateway.failed_uploads.check_delete(call.gateway.get_catalog(), {call.principal.subject, call.path}));
  }
  FTA_TRY(check_upload_intents(call));
  const catalog::DeleteEntry operation{FTA_TRY(call.get_identity()), call.path,
                                       boost::iequals(call.get_header("Depth"), "infinity")};
  FTA_FAULT_POINT("delete.before_commit");
  FTA_TRY(call.exchange.check_client_is_waiting());
  FTA_TRY(call.gateway.get_catalog().call(operation));
  FTA_FAULT_POINT("delete.after_commit");
  return call.exchange.send_response({204});
}

Status handle_mkcol(const Call& call) {
  if (!call.principal.has_permission_at_or_below(auth::Permission::create, call.path)) {
    return call.principal.require_permission(auth::Permission::create, call.path);
  }
  FTA_TRY(check_new_path(call.path));
  if (char byte = 0; FTA_TRY(call.exchange.read_some({&byte, 1})) > 0) {
    return call.respond_with_error({ErrorCode::invalid_argument, "MKCOL takes no body"}, 415);
  }
  FTA_TRY(call.exchange.check_credential());
  FTA_TRY(call.exchange.check_client_is_waiting());
  const auto outcome = call.gateway.get_catalog().call(catalog::MakeDirectory{FTA_TRY(call.get_identity()), call.path});
  if (outcome) return call.exchange.send_response({201});
  if (outcome.error().code != ErrorCode::already_exists) return tl::unexpected(outcome.error());
  FTA_TRY(record_upload_intent(call));
  return call.respond_with_error(outcome.error(), 405);
}

Status handle_move(const Call& call) {
  const auto destination = parse_url_path(call.get_header("Destination"));
  if (!destination) return make_error(ErrorCode::invalid_argument, "Destination: {}", destination.error().message);
  call.exchange.get_record().destination = *destination;
  FTA_TRY(check_not_reserved(*destination));
  FTA_TRY(check_new_path(*destination));
  FTA_TRY(call.principal.require_move_permission(call.path, *destination));
  FTA_TRY(match_upload_intent(call, *destination));
  const bool is_exclusive = FTA_TRY(call.forbids_overwrite());
  const bool may_replace = !is_exclusive && call.principal.has_permission(auth::Permission::modify, *destination);
  FTA_TRY(call.exchange.check_client_is_waiting());
  const auto outcome = call.gateway.get_catalog().call(catalog::MoveEntry{
      FTA_TRY(call.get_identity()), call.path, *destination, may_replace, is_exclusive ? "exclusive" : ""});
  // Also after a replacement, where RFC 4918 has 204: Rucio accepts only 201.
  if (outcome) return call.exchange.send_response({201});
  if (outcome.error().code == ErrorCode::already_exists && !may_replace) {
    return make_overwrite_error(*destination, is_exclusive);
  }
  return tl::unexpected(outcome.error());
}

Status handle_propfind(const Call& call) {
  constexpr size_t kMaxBodyBytes = 64 << 10;
  const std::string_view depth = call.get_header("Depth");
  if (!depth.empty() && depth != "0" && depth != "1") {
    const auto code = boost::iequals(depth, "infinity") ? ErrorCode::permission_denied : ErrorCode::invalid_argument;
    return make_error(code, "the Depth of PROPFIND must be 0 or 1");
  }
  FTA_TRY(check_propfind_body(FTA_TRY(call.exchange.read_body(kMaxBodyBytes))));
  const catalog::Entry entry = FTA_TRY(call.look_up_visible_entry());
  FTA_TRY(confirm_upload_receipt(call, entry));
  FTA_TRY(lift_upload_intents(call, entry));
  if (!entry.is_directory) FTA_TRY(call.record_listing(entry.file_id, entry.created_at_s));
  std::optional<Quota> quota;
  if (entry.is_directory && depth == "0") {
    quota =
        FTA_TRY(call.gateway.quotas.fetch_quota(call.gateway.get_catalog(), call.gateway.get_settings().tape_copies));
  }
  StreamedResponse response(call.exchange, 207, "application/xml; charset=utf-8");
  FTA_TRY(response.append(kMultistatusStart));
  FTA_TRY(response.append(format_response_element(call.path, entry, quota)));
  if (entry.is_directory && depth != "0") {
    FTA_TRY(call.principal.require_permission(auth::Permission::stat, call.path));
    FTA_TRY(append_children(call, response));
  }
  FTA_TRY(response.append(kMultistatusEnd));
  return response.finish_body();
}

}  // namespace fta::gateway
