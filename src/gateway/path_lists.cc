#include "gateway/path_lists.h"

#include "common/api.h"
#include "common/parallel.h"
#include "common/strict_json.h"
#include "gateway/paths.h"

namespace fta::gateway {
namespace {

struct PathList {
  std::optional<std::vector<std::string>> paths;
  FTA_FIELDS(PathList, paths)
};

}  // namespace

Result<std::vector<std::string>> read_path_list(const Call& call, UnknownMembers unknown_members) {
  const auto convert = unknown_members == UnknownMembers::reject ? from_strict_json<PathList> : from_json<PathList>;
  PathList list = FTA_TRY(call.exchange.read_json().and_then(convert));
  if (!list.paths) return make_error(ErrorCode::invalid_argument, "the body has no \"paths\" array");
  if (list.paths->size() > kMaxBulkPaths) {
    return make_error(ErrorCode::too_large, "paths has {} entries; the limit is {}", list.paths->size(), kMaxBulkPaths);
  }
  return std::move(*list.paths);
}

Result<std::string> authorize_path(const Call& call, std::string_view text, auth::Permission permission) {
  std::string path = FTA_TRY(parse_json_path(text));
  FTA_TRY(call.principal.require_permission(permission, path));
  return path;
}

Result<std::vector<std::string>> authorize_paths(const Call& call, const std::vector<std::string>& texts,
                                                 auth::Permission permission) {
  std::vector<std::string> paths;
  for (const std::string& text : texts) {
    auto path = authorize_path(call, text, permission);
    if (!path) return make_error(path.error().code, "paths[{}]: {}", paths.size(), path.error().message);
    paths.push_back(std::move(*path));
  }
  return paths;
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
