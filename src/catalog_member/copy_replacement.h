// Decides when a damaged or stalled member discards its copy and clones the primary.
#pragma once

#include "catalog_member/members.h"

namespace fta::catalog_member {

constexpr int kRebuildStallCount = 2;      // The first stall only restarts the member.
constexpr int kMaxDeferredStallCount = 4;  // From then on, a rebuild waits for no other member.

// `states` has the members that answer. Precondition: `name` is damaged, or has stalled kRebuildStallCount times.
bool can_discard_copy(const std::string& name, int stall_count, const std::string& primary,
                      const std::map<std::string, MemberState>& states);

}  // namespace fta::catalog_member
