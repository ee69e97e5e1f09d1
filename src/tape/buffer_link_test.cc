#include "tape/buffer_link.h"

#include <gtest/gtest.h>

namespace fta::tape {
namespace {

using State = BufferLink::State;

TEST(BufferLinkTest, IgnoresNodesThatLoseTheirLease) {
  const Settings settings;
  BufferLink link(settings);
  EXPECT_EQ(link.update_state({3, 3, true}, 0), State::connected);
  EXPECT_EQ(link.update_state({3, 3, true}, settings.lease_timeout_s), State::connected);
  EXPECT_EQ(link.update_state({0, 0, true}, 100), State::connected);
}

TEST(BufferLinkTest, IsolatedServerIsSuspendedUntilANodeAnswers) {
  BufferLink link(Settings{});
  link.update_state({3, 3}, 0);
  EXPECT_EQ(link.update_state({3, 3}, 10), State::suspended);
  EXPECT_EQ(link.update_state({3, 3}, 1000), State::suspended);
  EXPECT_EQ(link.update_state({3, 2}, 1001), State::degraded);
}

TEST(BufferLinkTest, OneUnreachableNodeCostsATenthOfTheTime) {
  Settings settings;
  settings.mount_s = 1;  // The loop then covers a whole number of periods.
  BufferLink link(settings);
  int suspended_count = 0;
  for (int now_s = 0; now_s < 1000; ++now_s)
    suspended_count += link.update_state({3, 1, true}, now_s) == State::suspended;
  EXPECT_EQ(suspended_count, 100);
}

}  // namespace
}  // namespace fta::tape
