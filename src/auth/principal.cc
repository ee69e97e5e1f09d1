#include "auth/principal.h"

#include <algorithm>
#include <map>
#include <sstream>

#include "common/path.h"
#include "http/message.h"

namespace fta::auth {
namespace {

using enum Permission;

const std::vector<Permission>* find_storage_permissions(std::string_view scope_name) {
  static const std::map<std::string_view, std::vector<Permission>> permissions = {
      {"storage.read", {read, stat, poll}},
      {"storage.create", {create, stat, poll}},
      {"storage.modify", {modify, create, stat, poll}},
      {"storage.stage", {stage, stat, poll}},
      {"storage.poll", {poll}},
  };
  const auto found = permissions.find(scope_name);
  return found == permissions.end() ? nullptr : &found->second;
}

Result<std::string> resolve_scope_path(std::string_view encoded_path, std::string_view base_directory) {
  const std::string path = FTA_TRY(normalize_path(FTA_TRY(http::decode_percent(encoded_path))));
  return normalize_path(std::string(base_directory) + path);
}

}  // namespace

bool Principal::has_permission(Permission permission, std::string_view path) const {
  return permission == Permission::authenticated || std::ranges::any_of(grants, [&](const Grant& grant) {
           return grant.permission == permission && is_within_directory(path, grant.directory) &&
                  !(grant.is_content_only && path == grant.directory);
         });
}

bool Principal::has_permission_anywhere(Permission permission) const {
  return has_permission_at_or_below(permission, "/");
}

bool Principal::has_permission_at_or_below(Permission permission, std::string_view directory) const {
  return has_permission(permission, directory) || std::ranges::any_of(grants, [&](const Grant& grant) {
           return grant.permission == permission && is_within_directory(grant.directory, directory);
         });
}

Status Principal::require_permission(Permission permission, std::string_view path) const {
  if (has_permission(permission, path)) return {};
  return make_error(ErrorCode::permission_denied, "the token of {} has no scope that grants '{}' on {}", subject,
                    get_name(permission), path);
}

Result<std::vector<Grant>> parse_scopes(std::string_view scopes, std::string_view base_directory) {
  std::vector<Grant> grants;
  std::istringstream stream{std::string(scopes)};
  for (std::string scope; stream >> scope;) {
    if (scope == "fta.admin") grants.push_back({Permission::admin});
    if (scope == "fta.internal") grants.push_back({Permission::internal});
    const std::string name = scope.substr(0, scope.find(':'));
    const std::vector<Permission>* permissions = find_storage_permissions(name);
    if (permissions == nullptr) continue;
    const auto directory = resolve_scope_path(scope.substr(std::min(scope.size(), name.size() + 1)), base_directory);
    if (!directory) {
      return make_error(ErrorCode::invalid_argument, "scope '{}' needs a valid path: {}", scope,
                        directory.error().message);
    }
    const bool has_trailing_slash = scope.ends_with('/') && *directory != "/";
    for (const Permission permission : *permissions) {
      grants.push_back({permission, *directory, has_trailing_slash && permission != stat && permission != poll});
    }
  }
  return grants;
}

}  // namespace fta::auth
