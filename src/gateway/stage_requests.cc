#include "gateway/stage_requests.h"

#include <algorithm>
#include <boost/algorithm/string/case_conv.hpp>

#include "catalog/stage_operations.h"
#include "common/clock.h"
#include "common/path.h"
#include "gateway/bulk_api.h"
#include "gateway/header_fields.h"
#include "gateway/path_lists.h"
#include "gateway/paths.h"

namespace fta::gateway {
namespace {

constexpr size_t kMaxStageFileCount = 1'000'000;

// The member names are those of the Tape REST API.
struct RequestedFile {
  std::string path;
  std::optional<std::string> diskLifetime;
  FTA_FIELDS(RequestedFile, path, diskLifetime)
};

struct StageBody {
  std::vector<RequestedFile> files;
  FTA_FIELDS(StageBody, files)
};

Status require_stage_scope(const Call& call) {
  if (call.principal.has_permission_anywhere(auth::Permission::stage)) return {};
  return make_error(ErrorCode::permission_denied, "the token has no storage.stage scope");
}

// Returns the user whose requests the caller can poll, cancel and delete; empty (anyone) for an operator.
Result<std::string> get_request_owner(const Call& call) {
  if (call.principal.has_permission(auth::Permission::admin)) return "";
  FTA_TRY(require_stage_scope(call));
  return call.principal.subject;
}

// Returns the key of `text` in a request. A malformed path is a member too, so that a poll can report its failure.
Result<std::string> get_member_key(const std::string& text) {
  auto path = parse_json_path(text);
  if (path || text.empty() || text.size() > kMaxPathBytes || !is_printable_text(text)) return path;
  return "invalid:" + text;
}

// A path that is malformed or out of scope fails alone, since FTS fails a whole batch when its submission fails.
Result<catalog::StageTarget> make_stage_target(const Call& call, RequestedFile file) {
  const Settings& settings = call.gateway.get_settings();
  catalog::StageTarget target{.pin_lifetime_s = settings.pin_lifetime_s};
  if (file.diskLifetime) {
    target.pin_lifetime_s = std::min(FTA_TRY(parse_duration_s(*file.diskLifetime)), settings.max_pin_lifetime_s);
  }
  if (auto path = authorize_path(call, file.path, auth::Permission::stage)) {
    target.path = std::move(*path);
  } else {
    target.path = FTA_TRY(get_member_key(file.path));
    target.error = path.error().message;
  }
  if (file.path != target.path) target.requested_path = std::move(file.path);
  return target;
}

// Sorts `targets`, and leaves one for each path, with all its spellings and its longest pin lifetime.
void merge_repeats(std::vector<catalog::StageTarget>& targets) {
  std::ranges::sort(targets, {}, [](const auto& target) { return std::tie(target.path, target.requested_path); });
  size_t last_index = 0;
  for (size_t index = 1; index < targets.size(); ++index) {
    catalog::StageTarget& merged = targets[last_index];
    catalog::StageTarget& target = targets[index];
    if (target.path != merged.path) {
      if (++last_index != index) targets[last_index] = std::move(target);
      continue;
    }
    merged.pin_lifetime_s = std::max(merged.pin_lifetime_s, target.pin_lifetime_s);
    auto& spellings = merged.other_spellings;
    if (target.requested_path == (spellings ? spellings->back() : merged.requested_path)) continue;
    (spellings ? *spellings : spellings.emplace()).push_back(std::move(target.requested_path));
  }
  targets.resize(last_index + 1);
}

// Returns the targets in path order without repeats, so that concurrent parts share no file and few directories.
Result<std::vector<catalog::StageTarget>> read_stage_targets(const Call& call) {
  StageBody body = FTA_TRY(call.exchange.read_json<StageBody>());
  if (body.files.empty()) return make_error(ErrorCode::invalid_argument, "the body has no non-empty \"files\" array");
  if (body.files.size() > kMaxStageFileCount) {
    return make_error(ErrorCode::too_large, "files has {} entries; the limit is {}", body.files.size(),
                      kMaxStageFileCount);
  }
  std::vector<catalog::StageTarget> targets;
  targets.reserve(body.files.size());
  for (RequestedFile& file : body.files) {
    auto target = make_stage_target(call, std::move(file));
    if (!target) return make_error(target.error().code, "files[{}]: {}", targets.size(), target.error().message);
    targets.push_back(std::move(*target));
  }
  if (std::ranges::none_of(targets, &std::string::empty, &catalog::StageTarget::error)) {
    const catalog::StageTarget& first = targets.front();
    const auto code = first.path.starts_with('/') ? ErrorCode::permission_denied : ErrorCode::invalid_argument;
    return make_error(code, "files[0]: {}", first.error);
  }
  merge_repeats(targets);
  return targets;
}

Status remove_request(catalog::Catalog& catalog, const catalog::DeleteStageRequest& operation) {
  while (FTA_TRY(catalog.call(operation)).item_count >= operation.limit) {
  }
  return {};
}

std::string format_stage_file(const catalog::StageFile& file, int64_t started_at_s) {
  json::object object{{"path", file.path}, {"state", boost::to_upper_copy(std::string(get_name(file.state)))}};
  if (file.finished_at_s) {
    object["startedAt"] = started_at_s;
    object["finishedAt"] = static_cast<int64_t>(*file.finished_at_s);
  }
  // For gfal2, any "error" member means failure.
  if (file.state == catalog::StageState::failed) object["error"] = file.error;
  std::string entries = json::serialize(object);
  for (const std::string& spelling : file.other_spellings) {
    object["path"] = spelling;
    entries += "," + json::serialize(object);
  }
  return entries;
}

// Lets a client that evicts a file and then looks it up see the result. A reader or another user's pin can delay the
// eviction indefinitely, so the wait is short and its expiry is no error.
Status wait_for_eviction(const Call& call, std::vector<std::string> paths) {
  constexpr double kTimeoutS = 3;
  const double deadline_s = get_monotonic_s() + kTimeoutS;
  for (double interval_s = 0.01; !paths.empty() && get_monotonic_s() < deadline_s; interval_s *= 1.3) {
    if (!sleep_for(interval_s, call.exchange.get_stop_token())) break;
    const auto localities = FTA_TRY(get_localities(call, paths));
    std::vector<std::string> remaining_paths;
    for (size_t index = 0; index < paths.size(); ++index) {
      if (localities[index].locality == catalog::Locality::disk_and_tape) remaining_paths.push_back(paths[index]);
    }
    paths = std::move(remaining_paths);
  }
  return {};
}

}  // namespace

Status create_stage_request(const Call& call) {
  FTA_TRY(require_stage_scope(call));
  const catalog::RequestIdentity identity = FTA_TRY(call.get_identity());
  const std::string request_id = derive_request_id(identity.user, "stage " + identity.key);
  const std::vector<catalog::StageTarget> targets = FTA_TRY(read_stage_targets(call));
  catalog::Catalog& catalog = call.gateway.get_catalog();
  Status status = process_in_parts(targets.size(), [&](size_t begin, size_t end) -> Status {
    FTA_TRY(catalog.call(catalog::StageFiles{
        request_id, identity.user, {targets.begin() + begin, targets.begin() + end}, std::ssize(targets)}));
    return {};
  });
  if (!status) {
    // Without a key of the client's, no retry can complete this request, and no one can release its pins.
    if (!identity.is_client_key) {
      call.gateway.cleanups.add_task([&catalog, request_id]() -> Status {
        Status removal = remove_request(catalog, {request_id});
        return !removal && removal.error().code == ErrorCode::not_found ? Status() : removal;
      });
    }
    return status;
  }
  call.gateway.metrics.staged_files.Increment(targets.size());
  http::Response response = http::make_json_response(json::value{{"requestId", request_id}}, 201);
  response.headers.set(
      "Location",
      fmt::format("{}{}/stage/{}", get_public_url(call.gateway, call.exchange.get_request()), kApiPrefix, request_id));
  return call.exchange.send_response(response);
}

Status poll_stage_request(const Call& call, const std::string& request_id) {
  catalog::GetStageRequest operation{request_id, FTA_TRY(get_request_owner(call))};
  StreamedResponse response(call.exchange, 200, "application/json");
  FTA_TRY(response.append(fmt::format(R"({{"id":{},"files":[)", format_json(request_id))));
  int64_t created_at_s = 0;
  int64_t completed_at_s = 0;
  bool is_complete = true;
  const char* separator = "";
  do {
    const catalog::StagePage page = FTA_TRY(call.gateway.get_catalog().call(operation));
    created_at_s = static_cast<int64_t>(page.created_at_s);
    for (const catalog::StageFile& file : page.files) {
      FTA_TRY(response.append(std::exchange(separator, ",") + format_stage_file(file, created_at_s)));
      is_complete = is_complete && file.state != catalog::StageState::submitted;
      completed_at_s = std::max(completed_at_s, static_cast<int64_t>(file.finished_at_s.value_or(created_at_s)));
    }
    operation.cursor = page.next_cursor;
  } while (!operation.cursor.empty());
  const std::string completion = is_complete ? fmt::format(R"(,"completedAt":{})", completed_at_s) : "";
  FTA_TRY(response.append(fmt::format(R"(],"createdAt":{0},"startedAt":{0}{1}}})", created_at_s, completion)));
  return response.finish_body();
}

Status cancel_stage_files(const Call& call, const std::string& request_id) {
  catalog::CancelStageFiles operation{request_id, FTA_TRY(get_request_owner(call)), FTA_TRY(read_path_list(call))};
  for (std::string& path : operation.paths) path = FTA_TRY(get_member_key(path));
  FTA_TRY(call.gateway.get_catalog().call(operation));
  return call.exchange.respond_json(catalog::Empty{});
}

Status delete_stage_request(const Call& call, const std::string& request_id) {
  FTA_TRY(remove_request(call.gateway.get_catalog(), {request_id, FTA_TRY(get_request_owner(call))}));
  return call.exchange.respond_json(catalog::Empty{});
}

Status release_files(const Call& call, const std::string& request_id) {
  FTA_TRY(require_stage_scope(call));
  const auto paths = FTA_TRY(authorize_paths(call, FTA_TRY(read_path_list(call)), auth::Permission::stage));
  std::atomic<int64_t> evicting_count = 0;
  FTA_TRY(process_in_parts(paths.size(), [&](size_t begin, size_t end) -> Status {
    const catalog::ReleaseFiles part{request_id, call.principal.subject, {paths.begin() + begin, paths.begin() + end}};
    evicting_count += FTA_TRY(call.gateway.get_catalog().call(part)).item_count;
    return {};
  }));
  if (evicting_count > 0) FTA_TRY(wait_for_eviction(call, paths));
  return call.exchange.respond_json(catalog::Empty{});
}

}  // namespace fta::gateway
