#include "gateway/stage_status_cache.h"

#include <gtest/gtest.h>

namespace fta::gateway {
namespace {

constexpr size_t kMaxBytes = 1 << 20;
constexpr double kIdleTimeoutS = 100;

// The status takes slightly more than `error_bytes` of memory.
StageStatusStore::StatusPointer make_status(size_t error_bytes = 0) {
  catalog::StageFile file;
  file.state = catalog::StageState::failed;
  file.error = std::string(error_bytes, 'x');
  auto status = std::make_shared<StageStatus>();
  status->blocks.push_back(std::make_shared<StageBlock>(std::span(&file, 1), 0));
  return status;
}

TEST(StageStatusStore, EvictsEveryEntryPastTheIdleTimeout) {
  StageStatusStore store(kMaxBytes, kIdleTimeoutS);
  store.store_status("first", make_status(), 0);
  store.store_status("second", make_status(), 1);
  store.store_status("recent", make_status(), 3);
  store.store_status("new", make_status(), 102);
  EXPECT_FALSE(store.find_status("first", 102));
  EXPECT_FALSE(store.find_status("second", 102));
  EXPECT_TRUE(store.find_status("recent", 102));
  EXPECT_TRUE(store.find_status("new", 102));
}

TEST(StageStatusStore, LookupRestartsTheIdleTimeout) {
  StageStatusStore store(kMaxBytes, kIdleTimeoutS);
  const auto status = make_status();
  store.store_status("polled", status, 0);
  store.store_status("idle", make_status(), 1);
  EXPECT_EQ(store.find_status("polled", 90), status);
  store.store_status("new", make_status(), 150);
  EXPECT_EQ(store.find_status("polled", 150), status);
  EXPECT_FALSE(store.find_status("idle", 150));
}

TEST(StageStatusStore, EvictsTheLeastRecentlyUsedEntryAboveMaxBytes) {
  StageStatusStore store(kMaxBytes, kIdleTimeoutS);
  const auto status = make_status(kMaxBytes / 3);
  store.store_status("polled", status, 0);
  store.store_status("replaced", status, 1);
  store.store_status("replaced", status, 2);
  EXPECT_TRUE(store.find_status("polled", 3));
  store.store_status("new", status, 4);
  EXPECT_FALSE(store.find_status("replaced", 5));
  EXPECT_TRUE(store.find_status("polled", 5));
  EXPECT_TRUE(store.find_status("new", 5));
}

}  // namespace
}  // namespace fta::gateway
