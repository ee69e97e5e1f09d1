#include "gateway/bulk_api.h"

#include <boost/algorithm/string.hpp>

#include "common/api.h"
#include "common/fault_point.h"
#include "gateway/path_lists.h"
#include "gateway/stage_requests.h"

namespace fta::gateway {
namespace {

Status delete_files(const Call& call) {
  const std::vector<std::string> texts = FTA_TRY(read_path_list(call, UnknownMembers::reject));
  const catalog::DeleteFiles operation{FTA_TRY(call.get_identity()),
                                       FTA_TRY(authorize_paths(call, texts, auth::Permission::modify))};
  FTA_FAULT_POINT("delete.before_bulk_commit");
  const catalog::DeleteFilesOutcome outcome = FTA_TRY(call.gateway.get_catalog().call(operation));
  FTA_FAULT_POINT("delete.after_bulk_commit");
  DeleteOutcome response{outcome.deleted_count};
  for (const int64_t index : outcome.not_found_indexes) response.not_found.push_back(texts.at(index));
  return call.exchange.respond_json(response);
}

Status report_localities(const Call& call) {
  if (!call.principal.has_permission_anywhere(auth::Permission::poll)) {
    return make_error(ErrorCode::permission_denied, "the token has no storage scope");
  }
  json::array entries;
  std::vector<std::string> paths;
  std::vector<size_t> entry_indexes;  // Of each of `paths`.
  for (const std::string& text : FTA_TRY(read_path_list(call))) {
    json::object entry{{"path", text}};
    if (auto path = authorize_path(call, text, auth::Permission::poll)) {
      paths.push_back(std::move(*path));
      entry_indexes.push_back(entries.size());
    } else {
      entry["error"] = path.error().message;
    }
    entries.push_back(std::move(entry));
  }
  const auto localities = FTA_TRY(get_localities(call, paths));
  for (size_t index = 0; index < paths.size(); ++index) {
    json::object& entry = entries[entry_indexes[index]].get_object();
    if (const auto locality = localities[index].locality) {
      entry["locality"] = boost::to_upper_copy(std::string(get_name(*locality)));
    } else {
      entry["error"] = localities[index].is_directory ? "is a directory" : "no such file";
    }
  }
  return call.exchange.send_response({200, {{"Content-Type", "application/json"}}, json::serialize(entries)});
}

}  // namespace

Status handle_api_call(const Call& call) {
  std::vector<std::string> names;
  boost::split(names, call.path.substr(kApiPrefix.size()), [](char character) { return character == '/'; });
  const std::string request_id = names.size() > 2 ? std::exchange(names[2], "ID") : "";
  const std::string route = fmt::format("{} {}", call.exchange.get_request().method, fmt::join(names, "/"));
  if (route == "POST /stage") return create_stage_request(call);
  if (route == "GET /stage/ID") return poll_stage_request(call, request_id);
  if (route == "POST /stage/ID/cancel") return cancel_stage_files(call, request_id);
  if (route == "DELETE /stage/ID") return delete_stage_request(call, request_id);
  if (route == "POST /release/ID") return release_files(call, request_id);
  if (route == "POST /archiveinfo") return report_localities(call);
  if (route == "POST /delete") return delete_files(call);
  return make_error(ErrorCode::not_found, "the API has no operation {} {}", call.exchange.get_request().method,
                    call.path);
}

Status handle_discovery(const Gateway& gateway, http::Exchange& exchange) {
  const json::object endpoint{{"uri", get_public_url(gateway, exchange.get_request()).append(kApiPrefix)},
                              {"version", "v1"}};
  return exchange.respond_json(json::value{{"sitename", gateway.get_settings().site_name},
                                           {"description", "FTA " FTA_VERSION},
                                           {"endpoints", json::array(1, endpoint)}});
}

}  // namespace fta::gateway
