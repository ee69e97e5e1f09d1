#include "tape/shared_scan.h"

#include <atomic>

#include "common/clock.h"
#include "tape/test_support.h"

namespace fta::tape {
namespace {

class SharedScanTest : public LibraryTest {
 protected:
  Status request_scan(double requested_at_s, double lock_timeout_s = 600) {
    return run_shared_scan({directory, requested_at_s, lock_timeout_s}, [this] {
      ++scan_count;
      return Status{};
    });
  }

  const double started_at_s = get_unix_time_s() - 1;
  std::atomic<int> scan_count = 0;
};

TEST_F(SharedScanTest, ServersThatStartTogetherScanOnce) {
  std::vector<std::jthread> servers(20);
  for (std::jthread& server : servers) server = std::jthread([this] { EXPECT_TRUE(request_scan(started_at_s)); });
  servers.clear();
  EXPECT_EQ(scan_count, 1);
}

TEST_F(SharedScanTest, EarlierScanDoesNotCount) {
  ASSERT_TRUE(request_scan(started_at_s));
  ASSERT_TRUE(request_scan(get_unix_time_s() + 0.001));
  EXPECT_EQ(scan_count, 2);
}

TEST_F(SharedScanTest, FailedScanDoesNotCount) {
  EXPECT_FALSE(run_shared_scan({directory, started_at_s}, [] { return make_error(ErrorCode::unavailable, "outage"); }));
  ASSERT_TRUE(request_scan(started_at_s));
  EXPECT_EQ(scan_count, 1);
}

TEST_F(SharedScanTest, ScanFromTheFutureDoesNotCount) {
  ASSERT_TRUE(replace_file(directory / "scan.lock", std::to_string(started_at_s + 3600)));
  ASSERT_TRUE(request_scan(started_at_s));
  EXPECT_EQ(scan_count, 1);
}

TEST_F(SharedScanTest, StalledHolderOfTheLockDelaysOthersOnlyUntilTheTimeout) {
  ASSERT_TRUE(run_shared_scan({directory, started_at_s}, [this] { return request_scan(started_at_s, 0.01); }));
  EXPECT_EQ(scan_count, 1);
}

}  // namespace
}  // namespace fta::tape
