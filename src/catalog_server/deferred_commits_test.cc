#include "catalog_server/deferred_commits.h"

#include <gtest/gtest.h>

#include <cmath>

namespace fta::catalog_server {
namespace {

class DeferredCommitsTest : public testing::Test {
 protected:
  void add_batch(const std::string& function, double now_s) {
    const Call call{.function = function, .deadline_s = now_s + 30, .caller = caller};
    commits.add_batch({.batch = {.calls = {call}}, .committed_at_s = now_s});
  }

  DeferredCommits commits;
  std::shared_ptr<int> caller = std::make_shared<int>();
};

TEST_F(DeferredCommitsTest, BarrierConfirmsOnlyBatchesThatEndedBeforeItBegan) {
  add_batch("earlier", 100);
  const int64_t sequence_number = commits.get_last_sequence_number();
  add_batch("concurrent", 100);
  const std::vector<CommittedBatch> confirmed = commits.confirm_batches(sequence_number, {.lsn = 7});
  ASSERT_EQ(confirmed.size(), 1);
  EXPECT_EQ(confirmed[0].batch.get_function(), "earlier");
  EXPECT_EQ(confirmed[0].commit.lsn, 7);
  EXPECT_LT(commits.get_barrier_due_at_s(), 100.1);
}

TEST_F(DeferredCommitsTest, UnconfirmedCallsExpire) {
  add_batch("claim", 100);
  EXPECT_TRUE(commits.remove_expired_calls(129).empty());
  EXPECT_EQ(commits.remove_expired_calls(131).size(), 1);
  EXPECT_EQ(commits.get_barrier_due_at_s(), INFINITY);
}

}  // namespace
}  // namespace fta::catalog_server
