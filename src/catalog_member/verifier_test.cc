#include "catalog_member/verifier.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <atomic>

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

// Each pass of member `a` finds structural damage, and ends only when the test lets it. There is no primary at first.
class TrustedVerifierTest : public testing::Test {
 protected:
  TrustedVerifierTest() {
    std::filesystem::create_directories(directory_);
    verifier_.emplace(
        VerifierOptions{.name = "a",
                        .data_directory = directory_,
                        .get_members =
                            [this] {
                              return std::map<std::string, ConnectionParameters>{{"a", {{"host", directory_}}}};
                            },
                        .get_peer_states = [] { return PeerStates(); },
                        .run_pass =
                            [this](const PassPlan&, const std::stop_token& stop) {
                              for (++started_count_; finished_count_ < started_count_ && !stop.stop_requested();)
                                sleep_for(0.01);
                              return PassOutcome{.verdict = Verdict::damaged, .reason = "a commit is lost"};
                            }});
    verifier_->set_situation(CopyStatus::comparable, false, false);
    wait_for_pass_start();
    EXPECT_FALSE(finish_pass().is_verified);
    verifier_->trust_member("a");
  }
  ~TrustedVerifierTest() override {
    verifier_.reset();
    std::filesystem::remove_all(directory_);
  }

  // Returns the state after the running pass, once the next one has started.
  VerificationState finish_pass() {
    ++finished_count_;
    wait_for_pass_start();
    return verifier_->get_state();
  }

  void set_has_primary(bool has_primary) { verifier_->set_situation(CopyStatus::comparable, has_primary, has_primary); }

 private:
  void wait_for_pass_start() const {
    for (const double deadline_s = get_monotonic_s() + 30; started_count_ == finished_count_; sleep_for(0.01)) {
      ASSERT_LT(get_monotonic_s(), deadline_s);
    }
  }

  const std::filesystem::path directory_ = testing::TempDir() + generate_random_id();
  std::atomic<int> started_count_ = 0;
  std::atomic<int> finished_count_ = 0;
  std::optional<Verifier> verifier_;
};

TEST_F(TrustedVerifierTest, OnlyAPassThatStartsWithAPrimaryRevokesTheTrust) {
  EXPECT_TRUE(finish_pass().is_verified);  // It started before trust_member.
  EXPECT_TRUE(finish_pass().is_verified);  // It started after trust_member.
  set_has_primary(true);
  EXPECT_TRUE(finish_pass().is_verified);  // It started before the promotion.
  EXPECT_EQ(finish_pass().damage, "a commit is lost");
}

TEST_F(TrustedVerifierTest, TrustDoesNotCoverALaterElection) {
  set_has_primary(true);
  set_has_primary(false);
  EXPECT_TRUE(finish_pass().is_verified);  // It started before trust_member.
  EXPECT_EQ(finish_pass().damage, "a commit is lost");
}

}  // namespace
}  // namespace fta::catalog_member
