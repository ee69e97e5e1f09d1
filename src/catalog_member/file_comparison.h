// Compares the files of a relation that replay has locked on two standbys. That cannot wait until a promotion releases
// the lock: a primary answers from a damaged page, and sends it to the standbys as soon as it sets a hint bit.
#pragma once

#include <set>

#include "catalog_member/member_pair.h"
#include "catalog_member/relations.h"

namespace fta::catalog_member {

// Returns an LSN up to which every change is in the member's files. Its failure, as on a full disk, is never `corrupt`.
Result<int64_t> write_restartpoint(Session& session);

// Returns the blocks of a locked relation that differ although neither member has changed them after `redo_lsn`,
// the lower of their results of write_restartpoint. Replay restores any other block from a full-page image.
Result<std::set<int64_t>> compare_relation_files(MemberPair& members, const Relation& relation, int64_t redo_lsn,
                                                 const ExtensionSchemas& extensions);

// Fails with `corrupt` if a block of the locked `table` is all-visible only in the file of its visibility map, although
// neither page has changed after `redo_lsn`. An index-only scan would return its deleted rows.
Status check_visibility_file(Session& session, const Relation& table, int64_t redo_lsn,
                             const ExtensionSchemas& extensions);

}  // namespace fta::catalog_member
