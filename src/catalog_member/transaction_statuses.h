// Compares pg_xact. Rows alone do not cover it, because a hint bit hides a changed status until replay replaces the
// page.
#pragma once

#include "catalog_member/member_pair.h"

namespace fta::catalog_member {

// Returns the id of a transaction that is committed on one member and aborted on the other, if there is one.
Result<std::optional<int64_t>> find_differing_transaction(MemberPair& members);

}  // namespace fta::catalog_member
