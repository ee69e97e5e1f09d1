#include "gateway/stage_requests.h"

#include <algorithm>
#include <boost/locale/encoding_utf.hpp>
#include <deque>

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
constexpr size_t kMaxSpellingBytes = 64 << 10;
constexpr size_t kCallCopyCount = 4;  // Of a text that is being sent to the catalog.

// The member names are those of the Tape REST API.
struct RequestedFile {
  std::string path;
  std::optional<std::string> diskLifetime;
  FTA_FIELDS(RequestedFile, path, diskLifetime)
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

// Returns the part of an item's text that the catalog stores, and that each poll repeats.
std::string truncate_spelling(const std::string& text) {
  return text.size() <= kMaxSpellingBytes ? text
                                          : boost::locale::conv::utf_to_utf<char>(text.substr(0, kMaxSpellingBytes));
}

// Returns the key of `text` in a request. A malformed path is a member too, so that a poll can report its failure.
std::string get_member_key(const std::string& text) {
  auto path = parse_json_path(text);
  return path ? std::move(*path) : "invalid:" + encode_spelling(truncate_spelling(text));
}

Result<catalog::StageTarget> parse_stage_target(const Call& call, const json::value& item, bool is_truncated) {
  if (is_truncated)
    return make_error(ErrorCode::invalid_argument, "the item has more than {} JSON values", kMaxItemValueCount);
  const Settings& settings = call.gateway.get_settings();
  const RequestedFile file = FTA_TRY(from_json<RequestedFile>(item));
  catalog::StageTarget target{.pin_lifetime_s = settings.pin_lifetime_s};
  target.path = FTA_TRY(authorize_path(call, file.path, auth::Permission::stage));
  if (file.diskLifetime) {
    target.pin_lifetime_s = std::min(FTA_TRY(parse_duration_s(*file.diskLifetime)), settings.max_pin_lifetime_s);
  }
  return target;
}

// Returns the text under which polls report `item`.
std::string get_requested_path(const json::value& item) {
  const json::value* path = item.is_object() ? item.get_object().if_contains("path") : nullptr;
  return truncate_spelling(get_item_text(path != nullptr ? *path : item));
}

size_t get_text_bytes(const catalog::StageTarget& target) {
  size_t size =
      get_escaped_size(target.path) + get_escaped_size(target.requested_path) + get_escaped_size(target.error);
  if (!target.other_spellings) return size;
  for (const std::string& spelling : *target.other_spellings) size += get_escaped_size(spelling);
  return size;
}

// Sorts `targets`, and leaves one for each path, with all its spellings and its longest pin lifetime. It fails
// only if all the repeats do.
void merge_repeats(std::deque<catalog::StageTarget>& targets) {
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
    if (target.error.empty()) merged.error.clear();
    auto& spellings = merged.other_spellings;
    if (target.requested_path == (spellings ? spellings->back() : merged.requested_path)) continue;
    (spellings ? *spellings : spellings.emplace()).push_back(std::move(target.requested_path));
  }
  targets.resize(last_index + 1);
}

// Returns the targets in path order without repeats, so that concurrent parts share no file and few directories.
// A bad item fails alone, since FTS fails a whole batch when its submission fails.
Result<std::deque<catalog::StageTarget>> read_stage_targets(const Call& call) {
  constexpr size_t kTargetOverheadBytes = sizeof(catalog::StageTarget) + 48;
  std::deque<catalog::StageTarget> targets;  // A vector's growth would triple their memory.
  std::optional<Error> first_error;
  const auto add_item = [&](const json::value& item, bool is_truncated) {
    const std::string text = get_requested_path(item);
    if (auto target = parse_stage_target(call, item, is_truncated)) {
      targets.push_back(std::move(*target));
    } else {
      if (!first_error) first_error = target.error();
      // A message that quotes a truncated value can end within a character, and the catalog stores only UTF-8.
      targets.push_back(
          {.path = get_member_key(text), .error = boost::locale::conv::utf_to_utf<char>(target.error().message)});
    }
    catalog::StageTarget& target = targets.back();
    if (text != target.path) target.requested_path = encode_spelling(text);
    // All spellings of one path are sent in one call, whatever their number.
    return call.exchange.charge_parsed_bytes(kTargetOverheadBytes + get_text_bytes(target) +
                                             kCallCopyCount * get_escaped_size(target.requested_path));
  };
  FTA_TRY(read_items(call, {"files", kMaxStageFileCount}, add_item));
  if (targets.empty())
    return make_error(ErrorCode::invalid_argument, "expected an object with a non-empty \"files\" array");
  if (first_error && std::ranges::none_of(targets, &std::string::empty, &catalog::StageTarget::error)) {
    return make_error(first_error->code, "files[0]: {}", targets.front().error);
  }
  merge_repeats(targets);
  for (const catalog::StageTarget& target : targets) {
    if (target.error.empty()) call.exchange.get_record().add_path(target.path);
  }
  return targets;
}

// Each step has its own identity, so a repeat gets the outcomes of the finished steps and continues with the next.
Status remove_request(catalog::Catalog& catalog, const catalog::DeleteStageRequest& operation) {
  for (int step_index = 0;; ++step_index) {
    catalog::DeleteStageRequest step = operation;
    step.identity.key += fmt::format("\n{}", step_index);
    if (FTA_TRY(catalog.call(step)).item_count < step.limit) return {};
  }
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
  const std::deque<catalog::StageTarget> targets = FTA_TRY(read_stage_targets(call));
  catalog::Catalog& catalog = call.gateway.get_catalog();
  const auto submit_part = [&](size_t begin, size_t end) -> Status {
    FTA_TRY(catalog.call(catalog::StageFiles{.request_id = request_id,
                                             .user = identity.user,
                                             .files = {targets.begin() + begin, targets.begin() + end},
                                             .request_file_count = std::ssize(targets),
                                             .identity = identity}));
    return {};
  };
  Status status =
      process_in_parts(targets.size(), submit_part, [&](size_t index) { return get_text_bytes(targets[index]); });
  if (!status) {
    // Without a key of the client's, no retry can complete this request, and no one can release its pins.
    if (!identity.is_client_key) {
      call.gateway.cleanups.add_task([&catalog, request_id, identity]() -> Status {
        Status removal = remove_request(catalog, {.request_id = request_id, .identity = identity});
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
  catalog::Catalog& catalog = call.gateway.get_catalog();
  const std::string user = FTA_TRY(get_request_owner(call));
  const auto status = FTA_TRY(call.gateway.stage_statuses.fetch_status(catalog, request_id, user));
  StreamedResponse response(call.exchange, 200, "application/json");
  FTA_TRY(response.append(fmt::format(R"({{"id":{},"files":[)", format_json(request_id))));
  int64_t completed_at_s = 0;
  bool is_complete = true;
  size_t skipped_bytes = 1;  // The first comma.
  const auto append_block = [&](const StageBlock& block) {
    is_complete = is_complete && block.get_completion_time_s();
    completed_at_s = std::max(completed_at_s, block.get_completion_time_s().value_or(0));
    return response.append(block.get_text().substr(std::exchange(skipped_bytes, 0)));
  };
  for (const auto& block : status->blocks) FTA_TRY(append_block(*block));
  for (std::string cursor = status->next_cursor; !cursor.empty();) {
    const catalog::StagePage page = FTA_TRY(catalog.call(catalog::GetStageRequest{request_id, user, cursor}));
    if (!page.files.empty()) FTA_TRY(append_block(StageBlock(page.files, status->created_at_s)));
    cursor = page.next_cursor;
  }
  const std::string completion = is_complete ? fmt::format(R"(,"completedAt":{})", completed_at_s) : "";
  FTA_TRY(response.append(fmt::format(R"(],"createdAt":{0},"startedAt":{0}{1}}})", status->created_at_s, completion)));
  return response.finish_body();
}

Status cancel_stage_files(const Call& call, const std::string& request_id) {
  catalog::CancelStageFiles operation{request_id, FTA_TRY(get_request_owner(call))};
  operation.identity = FTA_TRY(call.get_identity());
  // The caller owns the request, so it may name any member, also one that has failed.
  const PathList list = FTA_TRY(read_path_list(call, auth::Permission::stage));
  for (const std::string& text : list.texts) {
    operation.paths.push_back(get_member_key(text));
    // read_path_list has charged for the text, but the key of a malformed path is escaped once more.
    if (operation.paths.back().size() <= text.size()) continue;
    FTA_TRY(call.exchange.charge_parsed_bytes(kCallCopyCount * get_escaped_size(operation.paths.back())));
  }
  FTA_TRY(call.gateway.get_catalog().call(operation));
  return call.exchange.respond_json(catalog::Empty{});
}

Status delete_stage_request(const Call& call, const std::string& request_id) {
  catalog::DeleteStageRequest operation{request_id, FTA_TRY(get_request_owner(call))};
  operation.identity = FTA_TRY(call.get_identity());
  FTA_TRY(remove_request(call.gateway.get_catalog(), operation));
  return call.exchange.respond_json(catalog::Empty{});
}

Status release_files(const Call& call, const std::string& request_id) {
  FTA_TRY(require_stage_scope(call));
  PathList list = FTA_TRY(read_path_list(call, auth::Permission::stage));
  const std::vector<std::string>& paths = list.paths;
  const catalog::RequestIdentity identity = FTA_TRY(call.get_identity());
  std::mutex mutex;
  int64_t evicting_count = 0;
  FTA_TRY(process_in_parts(paths.size(), [&](size_t begin, size_t end) -> Status {
    const catalog::ReleaseFiles part{
        request_id, call.principal.subject, {paths.begin() + begin, paths.begin() + end}, identity};
    const catalog::ReleaseFilesOutcome outcome = FTA_TRY(call.gateway.get_catalog().call(part));
    const std::lock_guard lock(mutex);
    evicting_count += outcome.item_count;
    for (const size_t index : outcome.unknown_indexes) {
      list.errors[list.text_indexes.at(begin + index)] = {
          ErrorCode::not_found, part.paths.at(index) + " is not an existing file, or is not in the stage request"};
    }
    return {};
  }));
  if (evicting_count > 0) FTA_TRY(wait_for_eviction(call, paths));
  return respond_with_failures(call, {}, list, !paths.empty());
}

}  // namespace fta::gateway
