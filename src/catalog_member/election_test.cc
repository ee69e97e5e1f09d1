// Cases that are too rare for the random schedules of tests/model/simulation.
#include "catalog_member/election.h"

#include <gtest/gtest.h>

namespace fta::catalog_member {
namespace {

void answer_with_status(Election& election, ElectionStatus status) {
  const ElectionMessage request = election.make_message(status.name);
  status.incarnation = 1;
  election.receive_message({status, request.sequence_number, request.status.incarnation, request.sequence_number});
  election.advance(0);
}

TEST(ElectionTest, EmptyMemberDoesNotLearnTheTermFromJoiningMembersAlone) {
  const MemberList inventory{.names = {"b", "c", "d", "e", "f"}};
  const MemberList members{2, 0, {"a", "b", "c"}};
  Election election("b", 1, {.members = inventory}, 1);
  for (const char* name : {"d", "e", "f"}) answer_with_status(election, {.name = name, .members = inventory});

  // Before it lost its disk, b can have elected c in term 3.
  answer_with_status(election, {.name = "a", .term = 2, .members = members, .role = ElectionRole::primary});
  election.record_saved_state(election.get_durable_state());
  election.advance(0);
  EXPECT_EQ(election.get_order().kind, OrderKind::fence);

  answer_with_status(election, {.name = "c", .term = 2, .members = members});
  EXPECT_EQ(election.get_order().kind, OrderKind::follow);
}

TEST(ElectionTest, MemberRemainsCaughtUpOnlyIfItsCopyLeavesAPosition) {
  Election election("a", 1, {1, {.names = {"a"}}}, 1);
  election.record_server_state({.order_id = election.get_order().id,
                                .progress = OrderProgress::done,
                                .is_running = true,
                                .is_verified = true,
                                .position = {1, 8}});
  election.advance(0);
  election.record_saved_state(election.get_durable_state());
  election.advance(0);
  ASSERT_TRUE(election.get_status().is_caught_up);

  election.record_server_state({.copy_number = 1, .is_empty = true, .position = {1, 8}});
  EXPECT_TRUE(election.get_status().is_caught_up);
  election.record_server_state({.copy_number = 2, .is_empty = true});
  EXPECT_FALSE(election.get_status().is_caught_up);
}

TEST(ElectionTest, MemberIsEligibleOnlyIfAMajorityCanConnectToIt) {
  const MemberList members{1, 0, {"a", "b", "c"}};
  Election election("a", 1, {1, members}, 1);
  election.record_server_state({.is_running = true, .is_verified = true, .position = {1, 8}});
  answer_with_status(election, {.name = "b", .members = members});
  answer_with_status(election, {.name = "c", .members = members, .unreachable_names = {"a"}});
  EXPECT_TRUE(election.get_status().is_eligible);
  answer_with_status(election, {.name = "b", .members = members, .unreachable_names = {"a"}});
  EXPECT_FALSE(election.get_status().is_eligible);
}

TEST(ElectionTest, ForcedMemberStillYieldsToMoreWal) {
  for (const int64_t peer_lsn : {8, 16}) {
    const MemberList members{1, 0, {"a", "b", "c"}};
    Election election("a", 1, {1, members}, 1);
    election.force_quorum();
    for (int round = 0; round < 10 && election.get_order().kind != OrderKind::lead; ++round) {
      election.record_server_state({.order_id = election.get_order().id,
                                    .progress = OrderProgress::done,
                                    .is_running = true,
                                    .is_verified = true,
                                    .position = {1, 8}});
      election.record_saved_state(election.get_durable_state());
      answer_with_status(election, {.name = "b",
                                    .term = election.get_status().term,
                                    .members = members,
                                    .vote = "a",
                                    .is_saved = true,
                                    .has_learned_term = true,
                                    .is_running = true,
                                    .is_fenced = true,
                                    .position = {1, peer_lsn}});
    }
    EXPECT_EQ(election.get_order().kind == OrderKind::lead, peer_lsn == 8);
  }
}

}  // namespace
}  // namespace fta::catalog_member
