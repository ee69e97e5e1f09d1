#include "gateway/bulk_api.h"

#include <boost/algorithm/string.hpp>

#include "common/api.h"
#include "common/fault_point.h"
#include "common/path.h"
#include "gateway/path_lists.h"
#include "gateway/stage_requests.h"

namespace fta::gateway {
namespace {

// A path in JSON is percent-decoded if it can be, but not every client encodes. Returns the literal readings that
// differ.
std::vector<catalog::AlternativePath> list_literal_paths(const Call& call, const PathList& list) {
  std::vector<catalog::AlternativePath> alternatives;
  for (size_t index = 0; index < list.paths.size(); ++index) {
    const std::string& text = list.texts[list.text_indexes[index]];
    if (text.find('%') == std::string::npos) continue;
    auto literal = normalize_path(text);
    if (literal && *literal != list.paths[index] && call.principal.has_permission(auth::Permission::stat, *literal)) {
      alternatives.push_back({index, std::move(*literal)});
    }
  }
  return alternatives;
}

Status delete_files(const Call& call) {
  PathList list = FTA_TRY(read_path_list(call, auth::Permission::modify, UnknownMembers::reject));
  auto alternatives = list_literal_paths(call, list);
  const catalog::DeleteFiles operation{FTA_TRY(call.get_identity()), std::move(list.paths), std::move(alternatives)};
  FTA_FAULT_POINT("delete.before_bulk_commit");
  FTA_TRY(call.exchange.check_client_is_waiting());
  const catalog::DeleteFilesOutcome outcome = FTA_TRY(call.gateway.get_catalog().call(operation));
  FTA_FAULT_POINT("delete.after_bulk_commit");
  json::array not_found;
  for (const int64_t index : outcome.not_found_indexes) not_found.emplace_back(list.texts[list.text_indexes.at(index)]);
  for (const int64_t index : outcome.protected_indexes) {
    list.errors[list.text_indexes.at(index)] = {
        ErrorCode::protected_directory,
        fmt::format("{} is in a directory that an operator has protected", operation.paths.at(index))};
  }
  for (const int64_t index : outcome.ambiguous_indexes) {
    list.errors[list.text_indexes.at(index)] = {
        ErrorCode::invalid_argument,
        fmt::format("the path is ambiguous: a file has this literal name, and it also encodes {}; write the leading "
                    "slash as %2F, and each literal % as %25",
                    operation.paths.at(index))};
  }
  json::object response{{"deleted_count", outcome.deleted_count}};
  response["not_found"] = std::move(not_found);
  return respond_with_failures(call, std::move(response), list,
                               outcome.deleted_count > 0 || !outcome.not_found_indexes.empty());
}

Status report_localities(const Call& call) {
  if (!call.principal.has_permission_anywhere(auth::Permission::poll)) {
    return make_error(ErrorCode::permission_denied, "the token has no storage scope");
  }
  const PathList list = FTA_TRY(read_path_list(call, auth::Permission::poll));
  json::array entries;
  for (const std::string& text : list.texts) entries.push_back(json::object{{"path", text}});
  for (const auto& [index, error] : list.errors) entries[index].get_object()["error"] = error.message;
  const auto localities = FTA_TRY(get_localities(call, list.paths));
  for (size_t index = 0; index < list.paths.size(); ++index) {
    json::object& entry = entries[list.text_indexes[index]].get_object();
    if (const auto locality = localities[index].locality) {
      entry["locality"] = boost::to_upper_copy(std::string(get_name(*locality)));
    } else {
      entry["error"] = localities[index].is_directory ? kDirectoryLocalityError : "no such file";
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
  if (route == "GET /stage/ID") return poll_stage_request(call, request_id);
  if (route == "POST /archiveinfo") return report_localities(call);
  FTA_TRY(call.exchange.check_client_is_waiting());
  if (route == "POST /stage") return create_stage_request(call);
  if (route == "POST /stage/ID/cancel") return cancel_stage_files(call, request_id);
  if (route == "DELETE /stage/ID") return delete_stage_request(call, request_id);
  if (route == "POST /release/ID") return release_files(call, request_id);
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
