#include "tape/session_limits.h"

#include <gtest/gtest.h>

namespace fta::tape {
namespace {

constexpr int64_t kRate = 1000;

SessionLimits make_limits(double archive_deadline_s) {
  Settings settings;
  settings.drive_rate_bytes_per_s = kRate;
  settings.flush_s = 0.3;
  settings.archive_deadline_s = archive_deadline_s;
  return derive_session_limits(settings, 1);
}

TEST(SessionLimitsTest, ABatchFitsTheDeadlineAtTheRateOfItsMount) {
  const SessionLimits limits = make_limits(30);
  EXPECT_NEAR(derive_claim_size(limits, 100 * kRate, 100).max_batch_bytes, 29 * kRate, kRate);
  EXPECT_NEAR(derive_claim_size(limits, 100 * kRate, 100, 5 * kRate).max_batch_bytes, 24 * kRate, kRate);
  EXPECT_NEAR(derive_claim_size(limits, 50 * kRate, 100).max_batch_bytes, 14 * kRate, kRate);
}

TEST(SessionLimitsTest, FlushesBetweenBatchesIfTheNextWouldPassTheDeadline) {
  const SessionLimits limits = make_limits(30);
  const UnflushedFiles files{.age_s = 12, .max_wait_s = 20};
  EXPECT_FALSE(should_flush_before(limits, files, kRate, 0));
  EXPECT_FALSE(should_flush_before(limits, files, kRate, 5 * kRate));
  EXPECT_TRUE(should_flush_before(limits, files, kRate, 10 * kRate));
  EXPECT_TRUE(should_flush_before(limits, files, kRate, std::nullopt));
}

TEST(SessionLimitsTest, ABacklogOrAShortDeadlineAddsNoFlushes) {
  for (const double archive_deadline_s : {1, 30}) {
    const SessionLimits limits = make_limits(archive_deadline_s);
    EXPECT_FALSE(should_flush_before(limits, {.age_s = 8, .max_wait_s = 100}, kRate, 3 * kRate));
    EXPECT_TRUE(should_flush_before(limits, {.age_s = 10, .max_wait_s = 100}, kRate, 3 * kRate));
  }
}

}  // namespace
}  // namespace fta::tape
