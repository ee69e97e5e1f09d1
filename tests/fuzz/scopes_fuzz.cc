#include "auth/principal.h"
#include "common/path.h"
#include "fuzz.h"

void check_input(std::string_view input) {
  using fta::auth::Permission;
  const auto grants = fta::auth::parse_scopes(input, "/base");
  if (!grants) return;
  for (const auto& grant : *grants) FTA_CHECK(fta::normalize_path(grant.directory).value() == grant.directory);
  const fta::auth::Principal principal{"user", *grants};
  for (const auto permission : {Permission::read, Permission::create, Permission::modify, Permission::stage,
                                Permission::poll, Permission::stat}) {
    for (const char* path : {"/", "/other", "/base2"}) FTA_CHECK(!principal.has_permission(permission, path));
  }
}
