#include "catalog_member/verdict.h"

#include <gtest/gtest.h>

namespace fta::catalog_member {
namespace {

using enum PeerResult;

TEST(Verdict, IndependentWitnessOutweighsADifferingCopy) {
  EXPECT_EQ(judge_copy("a", {{"b", "b", false, agrees}, {"c", "c", true, differs}}), Verdict::intact);
}

TEST(Verdict, TwoIndependentCopiesOutvoteOne) {
  EXPECT_EQ(judge_copy("a", {{"b", "b", false, differs, {"c"}}, {"c", "c", false, differs, {"b"}}}), Verdict::damaged);
  EXPECT_EQ(judge_copy("a", {{"b", "b", true, differs}, {"c", "c", true, differs}}), Verdict::disputed);
  EXPECT_EQ(judge_copy("a", {{"b", "b", true, differs}, {"c", "c", false, unknown}}), Verdict::disputed);
}

TEST(Verdict, CloneIsNoWitnessForItsSource) {
  EXPECT_EQ(judge_copy("a", {{"b", "a", true, differs, {"a"}}, {"c", "a", true, differs}}), Verdict::disputed);
  EXPECT_EQ(judge_copy("a", {{"b", "b", true, differs, {"b"}}, {"c", "b", true, differs, {"b"}}}), Verdict::disputed);
  EXPECT_EQ(judge_copy("b", {{"a", "a", true, differs}, {"c", "b", true, agrees}}), Verdict::disputed);
  EXPECT_EQ(judge_copy("b", {{"a", "a", false, unknown}, {"c", "b", false, agrees}}), Verdict::undecided);
  EXPECT_FALSE(is_confirmed_independent("b", {{"a", "a", false, unknown}, {"b", "b", true, agrees}}));
}

TEST(Verdict, VerifiedSourceIsAWitnessForItsClone) {
  EXPECT_EQ(judge_copy("b", {{"a", "a", false, unknown}, {"b", "b", true, agrees}}), Verdict::intact);
}

TEST(Verdict, CopyIsTheSoleOneOnlyIfNoOtherCanExist) {
  EXPECT_EQ(judge_copy("a", {}), Verdict::sole_copy);
  EXPECT_EQ(judge_copy("a", {{"b", "a", false, agrees}, {"c", "c", false, no_copy}}), Verdict::sole_copy);
  EXPECT_EQ(judge_copy("a", {{"b", "b", false, unknown}, {"c", "c", false, no_copy}}), Verdict::undecided);
}

}  // namespace
}  // namespace fta::catalog_member
