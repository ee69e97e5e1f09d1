// The secrets that all machines of a cluster share.
#pragma once

#include <filesystem>

#include "common/fields.h"
#include "common/result.h"

namespace fta::auth {

struct Secrets {
  int version = 1;
  std::string cluster_id;
  std::string catalog_password;    // PostgreSQL user `fta`.
  std::string superuser_password;  // PostgreSQL user `postgres`, also for replication.
  std::string supervisor_token;
  FTA_FIELDS(Secrets, version, cluster_id, catalog_password, superuser_password, supervisor_token)
};

// Creates the secrets and the token signing key that `directory` does not have yet.
Status create_secrets(const std::filesystem::path& directory);

Result<Secrets> read_secrets(const std::filesystem::path& directory);

}  // namespace fta::auth
