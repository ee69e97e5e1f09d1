// Checks pg_xact, which has no checksums. Rows alone do not cover it, because a hint bit hides a changed status until
// replay replaces the page.
#pragma once

#include "catalog_member/member_pair.h"

namespace fta::catalog_member {

constexpr int64_t kXactPageBytes = 8192;
constexpr int64_t kXactSegmentPageCount = 32;
constexpr int64_t kXactPageTransactionCount = 4 * kXactPageBytes;

// Returns the id of a transaction that is committed on one member and aborted on the other, if there is one.
Result<std::optional<int64_t>> find_differing_transaction(MemberPair& members);

// Returns the index of the member whose status of that transaction contradicts the commit timestamps of both, if they
// tell.
Result<std::optional<size_t>> find_wrong_status(MemberPair& members, int64_t transaction_id);

// Returns the id of a transaction that has a commit timestamp and counts as aborted, if there is one.
Result<std::optional<int64_t>> find_lost_commit(Session& session);

// Makes the server read the two newest files and a random one, so that the page guard reports damage to them before a
// request or a clone needs the page.
Status read_xact_files(Session& session);

}  // namespace fta::catalog_member
