// Compares the files of a relation that replay has locked on two standbys. That cannot wait until a promotion releases
// the lock: a primary answers from a damaged page, and sends it to the standbys as soon as it sets a hint bit.
#pragma once

#include <set>

#include "catalog_member/member_pair.h"
#include "catalog_member/relations.h"

namespace fta::catalog_member {

// Writes a restartpoint on each member. Returns an LSN up to which every change is in the files of both.
Result<int64_t> write_restartpoints(MemberPair& members);

// Returns the blocks of a locked table or index that differ although neither member has changed them after `redo_lsn`,
// the result of write_restartpoints. Replay restores any other block from a full-page image.
Result<std::set<int64_t>> compare_relation_files(MemberPair& members, const Relation& relation, int64_t redo_lsn,
                                                 const ExtensionSchemas& extensions);

}  // namespace fta::catalog_member
