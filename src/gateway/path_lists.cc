#include "gateway/path_lists.h"

#include "common/api.h"
#include "common/parallel.h"
#include "common/strict_json.h"
#include "gateway/paths.h"

namespace fta::gateway {
namespace {

struct PathListBody {
  std::optional<std::vector<json::value>> paths;
  FTA_FIELDS(PathListBody, paths)
};

}  // namespace

Result<PathList> read_path_list(const Call& call, auth::Permission permission, UnknownMembers unknown_members) {
  const auto convert =
      unknown_members == UnknownMembers::reject ? from_strict_json<PathListBody> : from_json<PathListBody>;
  const PathListBody body = FTA_TRY(call.exchange.read_json().and_then(convert));
  if (!body.paths) return make_error(ErrorCode::invalid_argument, "the body has no \"paths\" array");
  if (body.paths->size() > kMaxBulkPaths) {
    return make_error(ErrorCode::too_large, "paths has {} entries; the limit is {}", body.paths->size(), kMaxBulkPaths);
  }
  PathList list;
  for (const json::value& item : *body.paths) {
    const size_t index = list.texts.size();
    const std::string& text = list.texts.emplace_back(get_item_text(item));
    if (!item.is_string()) {
      list.errors[index] = {ErrorCode::invalid_argument, "expected a string"};
    } else if (auto path = authorize_path(call, text, permission)) {
      list.paths.push_back(std::move(*path));
      list.text_indexes.push_back(index);
    } else {
      list.errors[index] = path.error();
    }
  }
  if (permission != auth::Permission::poll) call.exchange.get_record().paths = list.paths;
  return list;
}

Status respond_with_failures(const Call& call, json::object response, const PathList& list, bool has_accepted_item) {
  json::array failures;
  for (const auto& [index, error] : list.errors) {
    if (!has_accepted_item) return make_error(error.code, "paths[{}]: {}", index, error.message);
    failures.push_back(to_json(PathFailure{list.texts[index], error.code, error.message}));
  }
  if (!failures.empty()) response["failed"] = std::move(failures);
  return call.exchange.respond_json(json::value(std::move(response)));
}

std::string get_item_text(const json::value& item) {
  return item.is_string() ? std::string(item.get_string()) : json::serialize(item);
}

Result<std::string> authorize_path(const Call& call, std::string_view text, auth::Permission permission) {
  std::string path = FTA_TRY(parse_json_path(text));
  FTA_TRY(call.principal.require_permission(permission, path));
  return path;
}

Status process_in_parts(size_t item_count, const std::function<Status(size_t begin, size_t end)>& process) {
  constexpr int kMaxThreadCount = 3;
  return run_in_parallel((item_count + kPartPathCount - 1) / kPartPathCount, kMaxThreadCount, [&](size_t index) {
    return process(index * kPartPathCount, std::min((index + 1) * kPartPathCount, item_count));
  });
}

Result<std::vector<catalog::PathLocality>> get_localities(const Call& call, const std::vector<std::string>& paths) {
  std::vector<catalog::PathLocality> localities(paths.size());
  FTA_TRY(process_in_parts(paths.size(), [&](size_t begin, size_t end) -> Status {
    const auto part =
        FTA_TRY(call.gateway.get_catalog().call(catalog::GetLocalities{{paths.begin() + begin, paths.begin() + end}}));
    FTA_CHECK(part.size() == end - begin);
    std::ranges::copy(part, localities.begin() + begin);
    return {};
  }));
  return localities;
}

}  // namespace fta::gateway
