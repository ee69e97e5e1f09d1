#include "catalog_member/verifier.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "catalog_member/copy_origin.h"
#include "common/clock.h"
#include "common/random.h"

namespace fta::catalog_member {
namespace {

// Differences with another `last_block` have the same description.
Difference make_difference(int64_t last_block) {
  Difference difference;
  for (int index = 0; index < 9; ++index) difference.relations[fmt::format("table_{}", index)] = {false, 1, 0, 0};
  difference.relations.rbegin()->second.last_block = last_block;
  return difference;
}

// Member `a` is found damaged and cloned from `b`. Each pass finds that the others outvote it.
class ClonedVerifierTest : public testing::Test {
 protected:
  ClonedVerifierTest() { std::filesystem::create_directories(directory_); }
  ~ClonedVerifierTest() override { std::filesystem::remove_all(directory_); }

  VerificationState verify_clone(const Difference& clone_difference, bool is_primary) {
    Verifier verifier({.name = "a",
                       .data_directory = directory_,
                       .get_members =
                           [&] {
                             return std::map<std::string, ConnectionParameters>{{"a", {{"host", directory_}}}};
                           },
                       .get_peer_states = [] { return PeerStates(); },
                       .interval_s = 3600,
                       .run_pass =
                           [&](const PassPlan& plan, const std::stop_token&) {
                             return PassOutcome{
                                 .verdict = Verdict::damaged,
                                 .reason = "it differs",
                                 .difference = plan.origin == "a" ? make_difference(1) : clone_difference};
                           }});
    verifier.set_situation(CopyStatus::comparable, true, true);
    EXPECT_EQ(wait_for_verdict(verifier).damage, "it differs");
    verifier.record_copy_number(1);
    EXPECT_TRUE(write_copy_origin(directory_, {"b", "b"}));
    verifier.set_situation(CopyStatus::comparable, is_primary, true);
    return wait_for_verdict(verifier);
  }

 private:
  static VerificationState wait_for_verdict(const Verifier& verifier) {
    for (const double deadline_s = get_monotonic_s() + 30;; sleep_for(0.01)) {
      VerificationState state = verifier.get_state();
      if (state.is_verified || !state.damage.empty() || get_monotonic_s() > deadline_s) return state;
    }
  }

  const std::filesystem::path directory_ = testing::TempDir() + generate_random_id();
};

TEST_F(ClonedVerifierTest, PrimaryTakesARepeatedDifferenceForSharedDamage) {
  const VerificationState state = verify_clone(make_difference(1), /*is_primary=*/true);
  EXPECT_TRUE(state.is_verified);
  EXPECT_THAT(state.warning, testing::HasSubstr("all catalog members share this damage"));
}

TEST_F(ClonedVerifierTest, StandbyWithARepeatedDifferenceIsDamaged) {
  EXPECT_EQ(verify_clone(make_difference(1), /*is_primary=*/false).damage, "it differs");
}

TEST_F(ClonedVerifierTest, PrimaryWithAnotherDifferenceOfTheSameDescriptionIsDamaged) {
  ASSERT_EQ(describe_difference(make_difference(1)), describe_difference(make_difference(2)));
  EXPECT_EQ(verify_clone(make_difference(2), /*is_primary=*/true).damage, "it differs");
}

}  // namespace
}  // namespace fta::catalog_member
