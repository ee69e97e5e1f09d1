// The PostgreSQL parameters that do not depend on a member's role.
#pragma once

#include "catalog_member/members.h"

namespace fta::catalog_member {

// Returns the values by name.
std::map<std::string, std::string> make_server_parameters(const Members& members);

}  // namespace fta::catalog_member
