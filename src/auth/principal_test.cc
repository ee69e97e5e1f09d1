#include "auth/principal.h"

#include <gtest/gtest.h>

namespace fta::auth {
namespace {

Principal create_principal(std::string_view scopes, std::string_view base_directory = "/") {
  return {"user", parse_scopes(scopes, base_directory).value()};
}

TEST(PrincipalTest, EachScopeGrantsExactlyItsPermissions) {
  const std::pair<const char*, const char*> cases[] = {
      {"storage.read:/", "read poll stat "},
      {"storage.create:/", "create poll stat "},
      {"storage.modify:/", "create modify poll stat "},
      {"storage.stage:/", "stage poll stat "},
      {"storage.poll:/", "poll "},
      {"fta.admin", "admin "},
      {"fta.internal", "internal "},
      {"openid storage.unknown:/ fta.admin:/", ""},
  };
  for (const auto& [scopes, expected_names] : cases) {
    std::string names;
    for (int index = 0; index < static_cast<int>(Permission::authenticated); ++index) {
      const auto permission = static_cast<Permission>(index);
      if (create_principal(scopes).has_permission(permission, "/a")) names += std::string(get_name(permission)) + " ";
    }
    EXPECT_EQ(names, expected_names) << scopes;
  }
}

TEST(PrincipalTest, ScopesCoverWholeComponentsBelowTheBaseDirectory) {
  const Principal principal = create_principal("storage.read:/a%20b", "/vo");
  EXPECT_TRUE(principal.has_permission(Permission::read, "/vo/a b"));
  EXPECT_TRUE(principal.has_permission(Permission::read, "/vo/a b/c"));
  for (const char* path : {"/vo/a bc", "/vo", "/a b", "/"})
    EXPECT_FALSE(principal.require_permission(Permission::read, path));
  EXPECT_TRUE(principal.has_permission_at_or_below(Permission::read, "/vo"));
  EXPECT_FALSE(principal.has_permission_at_or_below(Permission::read, "/vo/a"));
  EXPECT_TRUE(principal.has_permission_anywhere(Permission::read));
  EXPECT_FALSE(principal.has_permission_anywhere(Permission::create));
}

TEST(PrincipalTest, ATrailingSlashExcludesAFileOfThatName) {
  for (const auto& [scopes, directory] :
       {std::pair("storage.modify:/a/ storage.read:/a/", "/vo/a"), {"storage.modify:/ storage.read:/", "/vo"}}) {
    const Principal principal = create_principal(scopes, "/vo");
    for (const Permission permission : {Permission::read, Permission::create, Permission::modify}) {
      EXPECT_FALSE(principal.has_permission(permission, directory)) << scopes;
      EXPECT_TRUE(principal.has_permission(permission, std::string(directory) + "/file"));
    }
    EXPECT_TRUE(principal.has_permission(Permission::stat, directory));
    EXPECT_TRUE(principal.has_permission_at_or_below(Permission::create, directory));
  }
}

TEST(PrincipalTest, AStorageScopeNeedsAValidPath) {
  for (const char* scopes : {"storage.read", "storage.read:", "storage.read:a", "storage.read:/../a",
                             "storage.read:/%2e%2e/a", "storage.read:/ storage.stage"}) {
    EXPECT_FALSE(parse_scopes(scopes, "/vo")) << scopes;
  }
}

}  // namespace
}  // namespace fta::auth
