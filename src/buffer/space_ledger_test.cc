#include "buffer/space_ledger.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <deque>

namespace fta::buffer {
namespace {

using enum SpaceClass;

constexpr int64_t kCapacity = 1000;
constexpr std::array<int64_t, 3> kFloors = {600, 70, 30};

TEST(SpaceLedger, KeepsTheFloorsOfOtherClasses) {
  SpaceLedger ledger(kCapacity, kFloors);
  ASSERT_TRUE(ledger.reserve_bytes(ingest, 0, 900, 0));
  EXPECT_EQ(ledger.reserve_bytes(ingest, 0, 1, 0).error().code, ErrorCode::buffer_full);
  EXPECT_FALSE(ledger.reserve_bytes(recall, 0, 71, 0));
  EXPECT_TRUE(ledger.reserve_bytes(recall, 0, 70, 0));
  EXPECT_TRUE(ledger.reserve_bytes(repack, 0, 30, 0));
}

TEST(SpaceLedger, KeepsTheRepackReserveBeyondTheFloorsOfOtherClasses) {
  SpaceLedger ledger(kCapacity, kFloors);
  ledger.set_repack_reserve(200);
  EXPECT_EQ(ledger.get_available_bytes(ingest), 730);
  ledger.set_repack_reserve(kCapacity);
  EXPECT_EQ(ledger.get_available_bytes(ingest), 600);
  EXPECT_EQ(ledger.get_available_bytes(recall), 70);
  EXPECT_EQ(ledger.get_available_bytes(repack), 330);
}

TEST(SpaceLedger, FullBufferLeavesRepackSpaceForTheLargestFile) {
  SpaceLedger ledger(kCapacity, kFloors);
  ledger.raise_repack_headroom(200);
  for (const SpaceClass space_class : {ingest, recall}) {
    while (ledger.reserve_bytes(space_class, 0, 5, 0)) {
    }
  }
  EXPECT_EQ(ledger.get_held_bytes(ingest), 730);
  EXPECT_EQ(ledger.get_held_bytes(recall), 70);
  EXPECT_TRUE(ledger.reserve_bytes(repack, 0, 200, 0));
}

TEST(SpaceLedger, RepackTakesOneLargeFileFromTheUnusedIngestFloor) {
  SpaceLedger ledger(kCapacity, kFloors);
  ledger.raise_repack_headroom(200);
  ledger.charge_bytes(recall, 370);
  EXPECT_EQ(ledger.get_max_file_bytes(repack), 200);
  EXPECT_TRUE(ledger.reserve_bytes(repack, 0, 200, 0));
  EXPECT_FALSE(ledger.reserve_bytes(repack, 0, 200, 0));
}

TEST(SpaceLedger, HeadroomReducesTheIngestFloorOnlyWithARepackReserve) {
  SpaceLedger ledger(kCapacity, kFloors);
  ledger.raise_repack_headroom(200);
  ledger.charge_bytes(recall, 370);
  ledger.charge_bytes(ingest, 100);
  EXPECT_EQ(ledger.get_available_bytes(ingest), 500);
  ledger.set_repack_reserve(350);
  EXPECT_EQ(ledger.get_available_bytes(ingest), 330);
}

TEST(SpaceLedger, OnlyTheSelectedNodeKeepsAnOversizeHeadroom) {
  SpaceLedger ledger(kCapacity, kFloors);
  ledger.raise_repack_headroom(500);
  ledger.charge_bytes(ingest, 100);
  EXPECT_EQ(ledger.get_available_bytes(ingest), 800);
  ledger.set_keeps_oversize_headroom(true);
  EXPECT_EQ(ledger.get_available_bytes(ingest), 330);
  ASSERT_TRUE(ledger.reserve_bytes(ingest, 0, 330, 0));
  ASSERT_TRUE(ledger.reserve_bytes(recall, 0, 70, 0));
  EXPECT_TRUE(ledger.reserve_bytes(repack, 0, 500, 0));
}

TEST(SpaceLedger, HeadroomOutlastsOneExpiry) {
  SpaceLedger ledger(kCapacity, kFloors);
  ledger.charge_bytes(ingest, 100);
  ledger.raise_repack_headroom(200);
  for (const int64_t expected_bytes : {630, 630, 730, 730}) {
    ledger.raise_repack_headroom(100);
    EXPECT_EQ(ledger.get_available_bytes(ingest), expected_bytes);
    ledger.expire_repack_headroom();
  }
}

TEST(SpaceLedger, HeadroomDoesNotLimitTheSizeOfAnUpload) {
  SpaceLedger ledger(kCapacity, kFloors);
  ledger.raise_repack_headroom(800);
  ledger.set_keeps_oversize_headroom(true);
  for (int64_t size = 0; size < 800; size += 100) ASSERT_TRUE(ledger.reserve_bytes(ingest, size, size + 100, 0));
}

TEST(SpaceLedger, WithholdsRepackSpaceOnlyWhileTheRefusedFileIsRetried) {
  SpaceLedger ledger(kCapacity, kFloors);
  ASSERT_TRUE(ledger.reserve_bytes(repack, 0, 320, 0));
  ASSERT_FALSE(ledger.reserve_bytes(repack, 0, 300, 0));
  ledger.release_bytes(repack, 320);
  EXPECT_FALSE(ledger.reserve_bytes(repack, 0, 200, 0.25));
  EXPECT_TRUE(ledger.reserve_bytes(repack, 0, 200, 1));
}

TEST(SpaceLedger, WithholdsNothingForAFileThatItsClassCannotMakeSpaceFor) {
  SpaceLedger ledger(kCapacity, kFloors);
  ASSERT_TRUE(ledger.reserve_bytes(recall, 0, 300, 0));
  ASSERT_FALSE(ledger.reserve_bytes(recall, 0, 150, 0));
  ledger.release_bytes(recall, 300);
  ledger.set_repack_reserve(350);  // Leaves recall its floor of 70.
  EXPECT_FALSE(ledger.reserve_bytes(recall, 0, 150, 1));
  EXPECT_TRUE(ledger.reserve_bytes(recall, 0, 30, 1));
}

TEST(SpaceLedger, AdmitsOneFileBeyondTheLimitOfItsClass) {
  SpaceLedger ledger(kCapacity, kFloors);
  EXPECT_EQ(ledger.reserve_bytes(recall, 0, 1001, 0).error().code, ErrorCode::too_large);
  EXPECT_EQ(ledger.get_max_file_bytes(recall), kCapacity);
  ASSERT_TRUE(ledger.reserve_bytes(recall, 0, 450, 0));
  EXPECT_EQ(ledger.get_max_file_bytes(recall), 0);
  EXPECT_EQ(ledger.reserve_bytes(recall, 0, 450, 0).error().code, ErrorCode::buffer_full);
  EXPECT_EQ(ledger.get_available_bytes(ingest), 550);
}

RC_GTEST_PROP(SpaceLedger, ReportsExactlyTheSizesThatItAdmits, ()) {
  const auto draw_bytes = [](int64_t limit) { return *rc::gen::resize(100, rc::gen::inRange<int64_t>(1, limit)); };
  SpaceLedger ledger(kCapacity, kFloors);
  for (const SpaceClass held_class : {ingest, recall, repack}) {
    if (*rc::gen::arbitrary<bool>()) ledger.charge_bytes(held_class, draw_bytes(450));
  }
  if (*rc::gen::arbitrary<bool>()) ledger.raise_repack_headroom(draw_bytes(kCapacity));
  ledger.set_keeps_oversize_headroom(*rc::gen::arbitrary<bool>());
  const SpaceClass space_class = *rc::gen::element(recall, repack);
  for (int64_t size = 1; size <= kCapacity; ++size) {
    const bool is_reported =
        size <= ledger.get_max_file_bytes(space_class) ||
        (size > ledger.get_limit_bytes(space_class) && size <= ledger.get_max_oversize_bytes(space_class));
    RC_ASSERT(SpaceLedger(ledger).reserve_bytes(space_class, 0, size, 0).has_value() == is_reported);
  }
}

TEST(SpaceLedger, GrowsAReservationToTheCapacity) {
  SpaceLedger ledger(kCapacity, kFloors);
  for (int64_t size = 0; size < kCapacity; size += 100) ASSERT_TRUE(ledger.reserve_bytes(ingest, size, size + 100, 0));
  EXPECT_EQ(ledger.reserve_bytes(ingest, kCapacity, kCapacity + 1, 0).error().code, ErrorCode::too_large);
}

TEST(SpaceLedger, ARefusalDoesNotTakeFreeSpaceFromSmallerFiles) {
  SpaceLedger ledger(kCapacity, kFloors);
  ASSERT_TRUE(ledger.reserve_bytes(ingest, 0, 800, 0));
  ASSERT_FALSE(ledger.reserve_bytes(ingest, 0, 500, 0));
  EXPECT_TRUE(ledger.reserve_bytes(ingest, 0, 100, 0));
}

TEST(SpaceLedger, AnAbandonedClaimExpires) {
  SpaceLedger ledger(kCapacity, kFloors);
  ASSERT_TRUE(ledger.reserve_bytes(ingest, 0, 900, 0));
  ASSERT_FALSE(ledger.reserve_bytes(ingest, 0, 800, 0));
  ledger.release_bytes(ingest, 400);
  EXPECT_FALSE(ledger.reserve_bytes(ingest, 0, 400, 1));
  EXPECT_TRUE(ledger.reserve_bytes(ingest, 0, 400, SpaceLedger::kClaimLifetimeS + 1));
}

RC_GTEST_PROP(SpaceLedger, SmallFilesDoNotStarveALargeOne, ()) {
  const int64_t small_size = *rc::gen::inRange(1, 40);
  const int64_t large_size = *rc::gen::inRange<int64_t>(100, 800);
  SpaceLedger ledger(kCapacity, kFloors);
  int64_t released_bytes = 0;
  while (true) {
    while (ledger.reserve_bytes(ingest, 0, small_size, 0)) {
    }
    if (ledger.reserve_bytes(ingest, 0, large_size, 0)) break;
    ledger.release_bytes(ingest, small_size);
    released_bytes += small_size;
    RC_ASSERT(released_bytes <= 2 * (large_size + small_size));
  }
}

RC_GTEST_PROP(SpaceLedger, ReservationsRespectCapacityAndFloors, ()) {
  SpaceLedger ledger(kCapacity, kFloors);
  std::deque<std::pair<SpaceClass, int64_t>> files;
  int64_t held_bytes = 0;
  double now_s = 0;
  for (int step = 0; step < 200; ++step) {
    if (!files.empty() && *rc::gen::inRange(0, 3) == 0) {
      ledger.release_bytes(files.front().first, files.front().second);
      held_bytes -= files.front().second;
      files.pop_front();
    }
    const SpaceClass space_class = *rc::gen::element(ingest, recall, repack);
    const int64_t size = *rc::gen::resize(100, rc::gen::inRange(1, 300));
    const bool fits = size <= ledger.get_available_bytes(space_class);
    now_s += SpaceLedger::kClaimLifetimeS + 1;
    RC_ASSERT(ledger.reserve_bytes(space_class, 0, size, now_s).has_value() == fits);
    if (fits) {
      files.emplace_back(space_class, size);
      held_bytes += size;
    }
    RC_ASSERT(ledger.get_total_held_bytes() == held_bytes);
    RC_ASSERT(held_bytes <= kCapacity);
    for (const SpaceClass other : {ingest, recall, repack}) {
      RC_ASSERT(ledger.get_held_bytes(other) + ledger.get_available_bytes(other) >= kFloors[static_cast<int>(other)]);
    }
  }
}

}  // namespace
}  // namespace fta::buffer
