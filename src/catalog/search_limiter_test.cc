#include "catalog/search_limiter.h"

#include <gtest/gtest.h>

namespace fta::catalog {
namespace {

// Calls 1,000 times a second, for 30 s.
int count_searches(SearchLimiter& limiter) {
  int search_count = 0;
  for (int time_ms = 0; time_ms < 30'000; ++time_ms) {
    search_count += static_cast<int>(limiter.admit_search(time_ms / 1000.0).has_value());
  }
  return search_count;
}

TEST(SearchLimiterTest, LimitsSearchesFromAFailureUntilASuccess) {
  SearchLimiter limiter(450, 15);
  EXPECT_EQ(count_searches(limiter), 30'000);
  limiter.record_failure(0, "refused");
  EXPECT_NEAR(count_searches(limiter), 8.5, 0.5);  // Every 3 s at first, and every 5 s after 20 s.
  EXPECT_EQ(limiter.admit_search(0).error().message, "refused");
  limiter.record_success();
  EXPECT_EQ(count_searches(limiter), 30'000);
}

TEST(SearchLimiterTest, SearchesThreeTimesPerLease) {
  SearchLimiter limiter(450, 3);
  limiter.record_failure(0, "refused");
  EXPECT_NEAR(count_searches(limiter), 30, 1);
}

TEST(SearchLimiterTest, BacksOffWithTheOutageAndStartsAgainAfterASuccess) {
  SearchLimiter limiter(15, 3);
  limiter.record_failure(0, "refused");
  EXPECT_NEAR(count_searches(limiter), 4 + 10 + 26, 2);  // Until 0.4 s, until 4 s, and until 30 s.
  limiter.record_success();
  limiter.record_failure(30, "refused");
  EXPECT_TRUE(limiter.admit_search(30.11));
  EXPECT_TRUE(limiter.admit_search(30.22));
}

}  // namespace
}  // namespace fta::catalog
