#include "catalog_server/wake_up_queue.h"

#include <gtest/gtest.h>

namespace fta::catalog_server {
namespace {

using catalog::WakeUp;

TEST(WakeUpQueueTest, FirstWakeUpIsDueAtOnceAndLaterOnesAreMerged) {
  WakeUpQueue queue;
  const AddressedWakeUp tick{WakeUp::tick, {1}};
  queue.add_wake_up(tick, 1, 10);
  EXPECT_EQ(queue.take_due_wake_ups(10), std::vector{tick});
  queue.add_wake_up(tick, 1, 10.1);
  queue.add_wake_up(tick, 1, 10.2);
  EXPECT_TRUE(queue.take_due_wake_ups(10.9).empty());
  EXPECT_EQ(queue.take_due_wake_ups(11), std::vector{tick});
  EXPECT_EQ(queue.get_next_due_s(), INFINITY);
}

TEST(WakeUpQueueTest, NoticesArePacedInOrderAndDoNotDelayMountOrders) {
  WakeUpQueue queue;
  const AddressedWakeUp first{WakeUp::notices, {2}};
  const AddressedWakeUp second{WakeUp::notices, {1}};
  const AddressedWakeUp mounts{WakeUp::mounts, {3}};
  queue.add_wake_up(first, 0, 1);
  queue.add_wake_up(second, 0, 2);
  queue.add_wake_up(mounts, 0, 3);
  EXPECT_EQ(queue.take_due_wake_ups(3), (std::vector{first, mounts}));
  EXPECT_EQ(queue.get_next_due_s(), 3 + 1 / WakeUpQueue::kMaxNoticeWakeUpsPerS);
  EXPECT_EQ(queue.take_due_wake_ups(4), std::vector{second});
}

}  // namespace
}  // namespace fta::catalog_server
