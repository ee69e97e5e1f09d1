#include "catalog_member/copy_replacement.h"

#include <gtest/gtest.h>

namespace fta::catalog_member {
namespace {

// The primary is "a", "b" has stalled, "c" is catching up, and any further members are current.
std::map<std::string, MemberState> make_states(const std::vector<std::string>& names) {
  std::map<std::string, MemberState> states;
  for (const std::string& name : names)
    states[name] = {.member_names = names, .is_current = name != "b" && name != "c"};
  states["b"].stall_count = kRebuildStallCount;
  return states;
}

TEST(CopyReplacement, StalledCopyWaitsForAMemberThatTheMajorityNeeds) {
  auto states = make_states({"a", "b", "c"});
  EXPECT_FALSE(can_discard_copy("b", kRebuildStallCount, "a", states));
  states["c"].is_current = true;
  EXPECT_TRUE(can_discard_copy("b", kRebuildStallCount, "a", states));
}

TEST(CopyReplacement, StalledCopyDoesNotWaitIfTheOthersAreAMajority) {
  EXPECT_TRUE(can_discard_copy("b", kRebuildStallCount, "a", make_states({"a", "b", "c", "d", "e"})));
}

TEST(CopyReplacement, CopyIsKeptUnlessThePrimaryAnswersAndIsIntact) {
  auto states = make_states({"a", "b", "c", "d", "e"});
  states["a"].verification.damage = "a zeroed page";
  EXPECT_FALSE(can_discard_copy("b", kRebuildStallCount, "a", states));
  states.erase("a");
  EXPECT_FALSE(can_discard_copy("b", kRebuildStallCount, "a", states));
}

}  // namespace
}  // namespace fta::catalog_member
