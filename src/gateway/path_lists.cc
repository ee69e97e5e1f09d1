#include "gateway/path_lists.h"

#include <atomic>
#include <future>

#include "gateway/paths.h"

namespace fta::gateway {
namespace {

struct PathList {
  std::optional<std::vector<std::string>> paths;
  FTA_FIELDS(PathList, paths)
};

}  // namespace

Result<std::vector<std::string>> read_path_list(const Call& call) {
  constexpr size_t kMaxPathCount = 100'000;
  PathList list = FTA_TRY(call.exchange.read_json<PathList>());
  if (!list.paths) return make_error(ErrorCode::invalid_argument, "the body has no \"paths\" array");
  if (list.paths->size() > kMaxPathCount) {
    return make_error(ErrorCode::too_large, "paths has {} entries; the limit is {}", list.paths->size(), kMaxPathCount);
  }
  return std::move(*list.paths);
}

Result<std::string> authorize_path(const Call& call, std::string_view text, auth::Permission permission) {
  std::string path = FTA_TRY(parse_json_path(text));
  FTA_TRY(call.principal.require(permission, path));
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
  constexpr size_t kMaxThreadCount = 3;
  std::atomic<size_t> next_index = 0;
  const auto process_parts = [&]() -> Status {
    for (size_t begin = 0; (begin = next_index.fetch_add(kPartPathCount)) < item_count;) {
      if (Status status = process(begin, std::min(begin + kPartPathCount, item_count)); !status) {
        next_index = item_count;
        return status;
      }
    }
    return {};
  };
  std::vector<std::future<Status>> workers;  // Their destructors wait.
  for (size_t count = 1; count < kMaxThreadCount && count * kPartPathCount < item_count; ++count) {
    workers.push_back(std::async(std::launch::async, process_parts));
  }
  FTA_TRY(process_parts());
  for (auto& worker : workers) FTA_TRY(worker.get());
  return {};
}

Result<std::vector<catalog::PathLocality>> get_localities(const Call& call, const std::vector<std::string>& paths) {
  std::vector<catalog::PathLocality> localities(paths.size());
  FTA_TRY(process_in_parts(paths.size(), [&](size_t begin, size_t end) -> Status {
    const auto part =
        FTA_TRY(call.gateway.catalog().call(catalog::GetLocalities{{paths.begin() + begin, paths.begin() + end}}));
    FTA_CHECK(part.size() == end - begin);
    std::ranges::copy(part, localities.begin() + begin);
    return {};
  }));
  return localities;
}

}  // namespace fta::gateway
