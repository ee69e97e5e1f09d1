#pragma once

#include <map>

#include "catalog_server/extension.h"
#include "common/config.h"

namespace fta::catalog_server {

struct ServerOptions {
  ClusterConfig config;
  NodeConfig member;
  // libpq's keywords for the member's PostgreSQL. Only to read its timeline history and its standbys' positions.
  std::map<std::string, std::string> superuser_parameters;
  ExtensionFactory create_extension;  // Optional.
};

}  // namespace fta::catalog_server
