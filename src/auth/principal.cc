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

bool is_granted(const Grant& grant, Permission permission, std::string_view path) {
  return grant.permission == permission && is_within_directory(path, grant.directory) &&
         !(grant.is_content_only && path == grant.directory);
}

}  // namespace

bool Principal::has_permission(Permission permission, std::string_view path) const {
  return permission == Permission::authenticated ||
         std::ranges::any_of(grants, [&](const Grant& grant) { return is_granted(grant, permission, path); });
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

Status Principal::require_move_permission(const std::string& source, const std::string& destination) const {
  FTA_TRY(require_permission(create, source));
  FTA_TRY(require_permission(create, destination));
  // A move out of a scope deletes the entry from it.
  if (!has_permission(modify, source) && std::ranges::none_of(grants, [&](const Grant& grant) {
        return is_granted(grant, create, source) && is_granted(grant, create, destination);
      })) {
    return make_error(ErrorCode::permission_denied,
                      "no single scope covers both {} and {}, so the move needs storage.modify on the source", source,
                      destination);
  }
  for (const Grant& grant : grants) {
    const bool is_inside = is_within_directory(grant.directory, destination);
    if (!is_inside && !is_within_directory(destination, grant.directory)) continue;
    // The root of what moves into `grant`. With a trailing slash, it stands for the directory's content.
    const std::string path =
        is_inside ? source + grant.directory.substr(destination.size()) + (grant.is_content_only ? "/" : "") : source;
    if (has_permission(grant.permission, path)) continue;
    return make_error(ErrorCode::permission_denied,
                      "the move would add a permission: the token of {} has '{}' on {}, but not on {}", subject,
                      get_name(grant.permission), grant.directory, path);
  }
  return {};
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
