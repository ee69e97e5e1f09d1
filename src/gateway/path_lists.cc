#include "gateway/path_lists.h"

#include "common/api.h"
#include "common/parallel.h"
#include "gateway/paths.h"

namespace fta::gateway {
namespace {

// Covers the list, and the trees and texts of the catalog call and of the response.
size_t estimate_item_bytes(std::string_view text, std::string_view error_message) {
  constexpr size_t kOverheadBytes = 400;
  constexpr size_t kCopyCount = 5;
  constexpr size_t kErrorCopyCount = 3;
  return kOverheadBytes + kCopyCount * get_escaped_size(text) + kErrorCopyCount * get_escaped_size(error_message);
}

}  // namespace

Status read_items(const Call& call, const ItemListFormat& format, const ItemHandler& handle_item) {
  constexpr size_t kParserCopyCount = 3;  // Its stack, the item, and the item's text.
  const std::string body = FTA_TRY(call.exchange.read_body());
  const ItemListSize size = FTA_TRY(parse_items(body, format));
  FTA_TRY(call.exchange.charge_parsed_bytes(kParserCopyCount * size.max_item_text_bytes));
  FTA_TRY(parse_items(body, format, handle_item));
  return {};
}

Result<PathList> read_path_list(const Call& call, auth::Permission permission, UnknownMembers unknown_members) {
  // An operator can cancel files without a storage scope.
  if (!call.principal.has_permission_anywhere(permission) && !call.principal.has_permission(auth::Permission::admin)) {
    return make_error(ErrorCode::permission_denied, "the token of {} has no scope that grants '{}'",
                      call.principal.subject, get_name(permission));
  }
  PathList list;
  const auto add_item = [&](const json::value& item, bool) -> Status {
    const size_t index = list.texts.size();
    const std::string& text = list.texts.emplace_back(get_item_text(item));
    Result<std::string> path = item.is_string() ? authorize_path(call, text, permission)
                                                : make_error(ErrorCode::invalid_argument, "expected a string");
    FTA_TRY(call.exchange.charge_parsed_bytes(estimate_item_bytes(text, path ? "" : path.error().message)));
    if (path) {
      list.paths.push_back(std::move(*path));
      list.text_indexes.push_back(index);
    } else {
      list.errors[index] = std::move(path.error());
    }
    return {};
  };
  FTA_TRY(read_items(call, {"paths", kMaxBulkPaths, unknown_members}, add_item));
  if (permission == auth::Permission::poll) return list;
  for (const std::string& path : list.paths) call.exchange.get_record().add_path(path);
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

size_t get_escaped_size(std::string_view text) {
  size_t size = text.size();
  for (const unsigned char byte : text) size += 5 * size_t{byte < ' '} + size_t{byte == '"' || byte == '\\'};
  return size;
}

std::string get_item_text(const json::value& item) {
  return item.is_string() ? std::string(item.get_string()) : json::serialize(item);
}

Result<std::string> authorize_path(const Call& call, std::string_view text, auth::Permission permission) {
  std::string path = FTA_TRY(parse_json_path(text));
  FTA_TRY(call.principal.require_permission(permission, path));
  return path;
}

Status process_in_parts(size_t item_count, const std::function<Status(size_t begin, size_t end)>& process,
                        const std::function<size_t(size_t index)>& get_item_bytes) {
  constexpr int kMaxThreadCount = 3;
  constexpr size_t kPartBytes = 4 << 20;
  std::vector<size_t> boundaries{0};
  for (size_t end = 1, part_bytes = 0; end <= item_count; ++end) {
    if (get_item_bytes) part_bytes += get_item_bytes(end - 1);
    if (end < item_count && end - boundaries.back() < kPartPathCount && part_bytes < kPartBytes) continue;
    boundaries.push_back(end);
    part_bytes = 0;
  }
  const std::string user = catalog::UserScope::get_current_user();
  return run_in_parallel(boundaries.size() - 1, kMaxThreadCount, [&](size_t index) {
    const catalog::UserScope user_scope(user);
    return process(boundaries[index], boundaries[index + 1]);
  });
}

Result<std::vector<catalog::PathLocality>> get_localities(const Call& call, const std::vector<std::string>& paths) {
  std::vector<catalog::PathLocality> localities(paths.size());
  FTA_TRY(process_in_parts(paths.size(), [&](size_t begin, size_t end) -> Status {
    const auto part =
        FTA_TRY(call.gateway.get_catalog().call(catalog::GetLocalities{{paths.begin() + begin, paths.begin() + end}}));
    if (part.size() != end - begin) {
      return make_error(ErrorCode::internal, "the catalog returned {} localities for {} paths", part.size(),
                        end - begin);
    }
    std::ranges::copy(part, localities.begin() + begin);
    return {};
  }));
  return localities;
}

}  // namespace fta::gateway
