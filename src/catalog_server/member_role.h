// What a member's supervisor tells its catalog server.
#pragma once

#include "common/config.h"

namespace fta::catalog_server {

struct MemberRole {
  int64_t term = 0;                 // Of the primary. It is its timeline, and promotes one member once.
  bool is_primary = false;          // This member's PostgreSQL has been promoted in `term`. It may be deposed already.
  std::vector<NodeConfig> members;  // The name, host and port of each current member. Clients must follow changes.
};

}  // namespace fta::catalog_server
