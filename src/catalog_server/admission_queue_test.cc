#include "catalog_server/admission_queue.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace fta::catalog_server {
namespace {

using catalog::Lane;

class AdmissionQueueTest : public testing::Test {
 protected:
  Status push_calls(int call_count, const std::string& function, Lane lane, const std::string& user,
                    double timeout_s = 30) {
    for (int index = 0; index < call_count; ++index) {
      Call call{function, lane, user, "{}", now_s, now_s + timeout_s, false, caller};
      FTA_TRY(queue.push_call(call));
    }
    return {};
  }

  std::vector<Batch> pop_batches() {
    std::vector<Batch> batches;
    while (std::optional<Batch> batch = queue.pop_batch(now_s)) batches.push_back(std::move(*batch));
    return batches;
  }

  AdmissionQueue queue{8};
  double now_s = 100;
  std::shared_ptr<int> caller = std::make_shared<int>();
};

TEST_F(AdmissionQueueTest, CallsThatArriveDuringTwoBatchesShareTheNext) {
  std::vector<Batch> running;
  for (int index = 0; index < 12; ++index) {
    ASSERT_TRUE(push_calls(1, "look_up", Lane::batched, fmt::format("user-{}", index)));
    std::ranges::move(pop_batches(), std::back_inserter(running));
  }
  ASSERT_EQ(running.size(), 2);
  queue.finish_batch(running[0], 0.001);
  EXPECT_EQ(pop_batches().at(0).calls.size(), 10);
}

TEST_F(AdmissionQueueTest, CallOfALightUserIsInTheFirstBatch) {
  ASSERT_TRUE(push_calls(5000, "look_up", Lane::batched, "heavy"));
  ASSERT_TRUE(push_calls(1, "look_up", Lane::batched, "light"));
  const std::vector<Batch> batches = pop_batches();
  EXPECT_EQ(std::ranges::count(batches.at(0).calls, "light", &Call::user), 1);
}

TEST_F(AdmissionQueueTest, UsersGetEqualDatabaseTime) {
  std::map<std::string, double> durations_s;
  for (int index = 1; index <= 20; ++index) durations_s[fmt::format("user-{}", index)] = 0.005 * index;
  for (const auto& [user, duration_s] : durations_s) ASSERT_TRUE(push_calls(3000, "poll", Lane::bulk, user));
  std::multimap<double, Batch> running;
  std::map<std::string, double> used_s;
  for (const double end_s = now_s + 10; now_s < end_s;) {
    for (Batch& batch : pop_batches()) {
      const double finish_s = now_s + durations_s[batch.calls[0].user];
      running.emplace(finish_s, std::move(batch));
    }
    const auto finished = running.extract(running.begin());
    now_s = finished.key();
    const std::string& user = finished.mapped().calls[0].user;
    used_s[user] += durations_s[user];
    queue.finish_batch(finished.mapped(), durations_s[user]);
  }
  for (const auto& [user, duration_s] : durations_s) EXPECT_NEAR(used_s[user], 6, 0.3) << user;
}

TEST_F(AdmissionQueueTest, HeavyUserYieldsBackendsWhileAnotherIsActive) {
  ASSERT_TRUE(push_calls(1, "look_up", Lane::batched, "light"));
  queue.finish_batch(pop_batches().at(0), 0.001);
  ASSERT_TRUE(push_calls(200, "poll", Lane::bulk, "heavy"));
  EXPECT_EQ(pop_batches().size(), 2);
  now_s += 2;
  EXPECT_EQ(pop_batches().size(), 4);
}

TEST_F(AdmissionQueueTest, OnlyFourCallsOfUsersKeepTheirBackendsForALock) {
  for (const char* user : {"a", "b", "c"}) ASSERT_TRUE(push_calls(4, "delete", Lane::single, user));
  std::vector<Batch> waiting;
  for (Batch& batch : pop_batches()) {
    if (batch.lock_policy == LockPolicy::wait) {
      waiting.push_back(std::move(batch));
      continue;
    }
    queue.finish_batch(batch, 0.05);
    queue.requeue_call(std::move(batch.calls[0]), now_s);
  }
  ASSERT_EQ(waiting.size(), 4);
  EXPECT_TRUE(pop_batches().empty());
  now_s = queue.get_next_start_at_s();
  queue.finish_batch(waiting[0], 0.25);
  const std::vector<Batch> repeated = pop_batches();
  EXPECT_EQ(repeated.size(), 8);
  EXPECT_EQ(std::ranges::count(repeated, LockPolicy::wait, &Batch::lock_policy), 1);
}

TEST_F(AdmissionQueueTest, UsersTakeTurnsToWaitForLocks) {
  const auto push_waiter = [&](const char* user) {
    queue.push_batch({WorkClass::lock_wait, {{"commit", Lane::batched, user, "{}", now_s, now_s + 30, false, caller}}});
  };
  for (int index = 0; index < 100; ++index) push_waiter("heavy");
  const std::vector<Batch> running = pop_batches();
  push_waiter("light");
  queue.finish_batch(running.at(0), 1);
  EXPECT_EQ(pop_batches().at(0).calls[0].user, "light");
}

TEST_F(AdmissionQueueTest, LeasesHaveAReserveAndDrivesPrecedeUsers) {
  for (int index = 0; index < 30; ++index) ASSERT_TRUE(push_calls(1, "poll", Lane::bulk, std::to_string(index)));
  const std::vector<Batch> user_batches = pop_batches();
  for (int index = 0; index < 30; ++index) ASSERT_TRUE(push_calls(1, std::to_string(index), Lane::single, ""));
  EXPECT_EQ(user_batches.size() + pop_batches().size(), AdmissionQueue::kBackendCount - 2);
  ASSERT_TRUE(push_calls(1, "lease", Lane::control, ""));
  EXPECT_EQ(pop_batches().at(0).get_function(), "lease");
  queue.finish_batch(user_batches[0], 0.001);
  EXPECT_EQ(pop_batches().at(0).work_class, WorkClass::node);
}

TEST_F(AdmissionQueueTest, LimitedFunctionRunsOnOneBackendForEachCore) {
  queue.limit_functions_until(now_s + 1);
  for (const char* user : {"a", "b", "c"}) ASSERT_TRUE(push_calls(3, "get_status", Lane::single, user));
  EXPECT_EQ(pop_batches().size(), 8);
  ASSERT_TRUE(push_calls(1, "look_up", Lane::batched, "a"));
  EXPECT_EQ(pop_batches().at(0).get_function(), "look_up");
  now_s += 1;
  EXPECT_EQ(pop_batches().at(0).get_function(), "get_status");
}

TEST_F(AdmissionQueueTest, BacklogRefusesOnlyItsUser) {
  ASSERT_TRUE(push_calls(10, "poll", Lane::bulk, "heavy"));
  now_s += 11;
  EXPECT_EQ(push_calls(1, "poll", Lane::bulk, "heavy").error().code, ErrorCode::unavailable);
  EXPECT_TRUE(push_calls(1, "poll", Lane::bulk, "light"));
  EXPECT_FALSE(push_calls(300'000, "poll", Lane::bulk, "sudden"));
}

TEST_F(AdmissionQueueTest, ExpiredCallsDoNotRun) {
  ASSERT_TRUE(push_calls(2, "delete", Lane::single, "user"));
  caller = std::make_shared<int>();
  ASSERT_TRUE(push_calls(3, "delete", Lane::single, "user", 1));
  ASSERT_TRUE(push_calls(1, "delete", Lane::single, "user"));
  now_s += 2;
  EXPECT_EQ(pop_batches().size(), 1);
  EXPECT_EQ(queue.remove_expired_calls(now_s).size(), 5);
}

TEST_F(AdmissionQueueTest, ReplayLagThrottlesOnlyBulkWrites) {
  queue.set_read_only_functions({"list"});
  queue.set_replay_lagging(true);
  ASSERT_TRUE(push_calls(4, "purge", Lane::bulk, ""));
  EXPECT_EQ(pop_batches().size(), 1);
  ASSERT_TRUE(push_calls(2, "list", Lane::bulk, "user"));
  ASSERT_TRUE(push_calls(1, "delete", Lane::single, "user"));
  EXPECT_EQ(pop_batches().size(), 3);
  now_s = queue.get_next_start_at_s();
  EXPECT_EQ(pop_batches().size(), 1);
  queue.set_replay_lagging(false);
  EXPECT_EQ(pop_batches().size(), 2);
}

TEST_F(AdmissionQueueTest, PacedCallWaitsOnlyAfterAnother) {
  ASSERT_TRUE(push_calls(1, "poll", Lane::paced, "user"));
  queue.finish_batch(pop_batches().at(0), 0.001);
  ASSERT_TRUE(push_calls(3, "poll", Lane::paced, "user"));
  EXPECT_TRUE(pop_batches().empty());
  EXPECT_DOUBLE_EQ(queue.get_next_start_at_s(), now_s + 0.04);
  now_s = queue.get_next_start_at_s();
  EXPECT_EQ(pop_batches().at(0).calls.size(), 3);
}

TEST_F(AdmissionQueueTest, BatchAfterALargeOneWaitsBrieflyForMoreCalls) {
  ASSERT_TRUE(push_calls(100, "look_up", Lane::batched, "user"));
  queue.finish_batch(pop_batches().at(0), 0.001);
  ASSERT_TRUE(push_calls(1, "look_up", Lane::batched, "user"));
  EXPECT_TRUE(pop_batches().empty());
  EXPECT_DOUBLE_EQ(queue.get_next_start_at_s(), now_s + 0.008);
  ASSERT_TRUE(push_calls(31, "look_up", Lane::batched, "user"));
  EXPECT_EQ(pop_batches().at(0).calls.size(), 32);
}

}  // namespace
}  // namespace fta::catalog_server
