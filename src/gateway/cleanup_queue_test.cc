#include "gateway/cleanup_queue.h"

#include <gtest/gtest.h>

#include <future>

namespace fta::gateway {
namespace {

TEST(CleanupQueue, RetriesOnlyRetryableErrors) {
  int permanent_attempt_count = 0;
  int transient_attempt_count = 0;
  std::promise<void> success;
  {
    CleanupQueue queue;
    queue.add_task([&]() -> Status {
      ++permanent_attempt_count;
      return make_error(ErrorCode::invalid_argument, "permanent");
    });
    queue.add_task([&]() -> Status {
      if (++transient_attempt_count < 3) return make_error(ErrorCode::unavailable, "transient");
      success.set_value();
      return {};
    });
    success.get_future().wait();
  }
  EXPECT_EQ(permanent_attempt_count, 1);
  EXPECT_EQ(transient_attempt_count, 3);
}

}  // namespace
}  // namespace fta::gateway
