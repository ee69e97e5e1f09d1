#include "catalog_member/promotion.h"

#include <gtest/gtest.h>

namespace fta::catalog_member {
namespace {

MemberReport make_standby(int64_t timeline, int64_t lsn, bool is_caught_up) {
  return {.wal = WalState{.timeline = timeline, .lsn = lsn, .is_replay_idle = true},
          .is_caught_up = is_caught_up,
          .may_lead = true};
}

// The candidate is "b".
Candidacy make_candidacy(std::map<std::string, MemberReport> reports) { return {"b", 3, std::move(reports)}; }

TEST(Promotion, RestartedMemberNeedsAllPeers) {
  Candidacy candidacy = make_candidacy({{"a", make_standby(2, 10, true)}, {"b", make_standby(2, 20, false)}});
  EXPECT_FALSE(check_promotion(candidacy));
  candidacy.is_complete_in_etcd = true;
  EXPECT_FALSE(check_promotion(candidacy));
  candidacy.reports["c"] = {};  // Its PostgreSQL does not answer.
  EXPECT_FALSE(check_promotion(candidacy));
  candidacy.reports["c"] = {.is_empty = true};
  EXPECT_TRUE(check_promotion(candidacy));
}

TEST(Promotion, UnverifiedMemberNeitherLeadsNorWinsATie) {
  Candidacy candidacy = make_candidacy({{"a", make_standby(2, 10, true)}, {"b", make_standby(2, 10, true)}});
  candidacy.must_win_ties = true;
  candidacy.reports["a"].may_lead = false;
  EXPECT_TRUE(check_promotion(candidacy));
  candidacy.reports["b"].may_lead = false;
  EXPECT_FALSE(check_promotion(candidacy));
}

TEST(Promotion, TimelineOutranksLsn) {
  Candidacy candidacy = make_candidacy(
      {{"a", make_standby(2, 99, false)}, {"b", make_standby(3, 20, false)}, {"c", make_standby(3, 20, false)}});
  EXPECT_TRUE(check_promotion(candidacy));
  candidacy.reports["c"] = make_standby(4, 10, false);
  EXPECT_FALSE(check_promotion(candidacy));
}

TEST(Promotion, TwoCaughtUpMembersSufficeOnceTheirPositionsAreFinal) {
  Candidacy candidacy = make_candidacy({{"a", make_standby(2, 10, true)}, {"b", make_standby(2, 10, true)}});
  EXPECT_TRUE(check_promotion(candidacy));
  candidacy.must_win_ties = true;
  EXPECT_FALSE(check_promotion(candidacy));
  candidacy.reports["a"].wal = WalState{.timeline = 2, .lsn = 9, .is_replay_idle = true, .upstreams = {"b"}};
  EXPECT_TRUE(check_promotion(candidacy));
  candidacy.reports["a"].wal = WalState{.timeline = 2, .lsn = 9, .is_replay_idle = true, .upstreams = {"c"}};
  EXPECT_FALSE(check_promotion(candidacy));
  candidacy.reports["a"].wal = WalState{.timeline = 2, .lsn = 9, .is_replay_idle = false};
  EXPECT_FALSE(check_promotion(candidacy));
}

TEST(Promotion, CaughtUpSynchronousStandbyNeedsOnlyAMajority) {
  Candidacy candidacy = make_candidacy({{"b", make_standby(2, 10, true)}});
  candidacy.is_complete_in_etcd = true;
  EXPECT_FALSE(check_promotion(candidacy));
  candidacy.reports["a"] = {};
  EXPECT_TRUE(check_promotion(candidacy));
}

TEST(Promotion, TimelineOfAnAbsentMemberIsNotReused) {
  Candidacy candidacy = make_candidacy({{"a", make_standby(2, 10, true)}, {"b", make_standby(2, 10, true)}});
  candidacy.is_complete_in_etcd = true;
  candidacy.reports["a"].reserved_timeline = 3;
  candidacy.reports["a"].reserved_for = "c";
  EXPECT_FALSE(check_promotion(candidacy));
  candidacy.reports["c"] = make_standby(2, 10, false);  // It never started that timeline.
  EXPECT_TRUE(check_promotion(candidacy));
}

TEST(Promotion, LastPrimaryIsNominatedOnlyIfNoOtherMemberCanBe) {
  Candidacy candidacy = make_candidacy({{"a", make_standby(2, 10, false)}, {"b", make_standby(2, 10, true)}});
  candidacy.must_win_ties = true;
  EXPECT_FALSE(check_promotion(candidacy));
  candidacy.is_complete_in_etcd = true;
  EXPECT_TRUE(check_promotion(candidacy));
  candidacy.reports["a"].is_caught_up = true;
  EXPECT_FALSE(check_promotion(candidacy));
}

TEST(Promotion, MemberThatCannotStartCountsUnlessItHasMoreWal) {
  Candidacy candidacy = make_candidacy({{"b", make_standby(2, 10, false)}, {"c", make_standby(2, 9, false)}});
  candidacy.must_win_ties = true;
  candidacy.reports["a"].wal_end = {2, 10};
  EXPECT_TRUE(check_promotion(candidacy));
  candidacy.reports["a"].wal_end = {2, 11};
  EXPECT_FALSE(check_promotion(candidacy));
  candidacy.reports["a"].wal_end = {3, 5};
  EXPECT_FALSE(check_promotion(candidacy));
}

TEST(Promotion, ForcedMemberStillYieldsToMoreWal) {
  Candidacy candidacy = make_candidacy({{"a", make_standby(2, 10, false)}, {"b", make_standby(2, 10, false)}});
  candidacy.is_forced = true;
  EXPECT_TRUE(check_promotion(candidacy));
  candidacy.reports["a"] = make_standby(2, 11, false);
  EXPECT_FALSE(check_promotion(candidacy));
}

}  // namespace
}  // namespace fta::catalog_member
