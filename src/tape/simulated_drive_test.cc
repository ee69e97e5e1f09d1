#include <fstream>
#include <future>

#include "common/fault_point.h"
#include "common/progress.h"
#include "tape/test_support.h"

namespace fta::tape {
namespace {

using SimulatedDriveTest = LibraryTest;
constexpr double kToleranceS = 1e-6;

TEST_F(SimulatedDriveTest, ChargesEveryCommand) {
  const auto drive = make_loaded_drive();
  EXPECT_NEAR(take_elapsed_s(), 3, kToleranceS);
  ASSERT_TRUE(drive->write(std::string(4000, 'x')));
  EXPECT_NEAR(take_elapsed_s(), 4, kToleranceS);
  ASSERT_TRUE(drive->flush());
  EXPECT_NEAR(take_elapsed_s(), 0.5, kToleranceS);
  ASSERT_TRUE(drive->locate(1000));
  EXPECT_NEAR(take_elapsed_s(), 3, kToleranceS);
  std::string buffer(1000, '\0');
  ASSERT_TRUE(drive->read(buffer));
  EXPECT_NEAR(take_elapsed_s(), 1, kToleranceS);
  ASSERT_TRUE(drive->unload());
  EXPECT_NEAR(take_elapsed_s(), 2 + 5, kToleranceS);
}

#ifdef FTA_FAULT_INJECTION
TEST_F(SimulatedDriveTest, SyncIsExemptFromTheWatchdogInProportionToItsBytes) {
  const auto drive = make_drive();
  const std::string data(static_cast<size_t>(2 * kMinDiskBytesPerS), 'x');
  ASSERT_TRUE(drive->load("T", std::ssize(data), 0, {}));
  ASSERT_TRUE(drive->write(data));
  set_fault_directory(directory);
  const std::string fault_path = directory / "disk.sync_error";
  for (const int expected_tick_count : {1, 3}) {  // The second flush has nothing to write.
    std::filesystem::remove(fault_path + ".reached");
    std::ofstream(fault_path) << "pause";
    auto flush = std::async(std::launch::async, [&] {
      const ProgressWatch watch("a drive", Waits::exempt);
      return drive->flush();
    });
    while (!std::filesystem::exists(fault_path + ".reached")) flush.wait_for(Seconds(0.01));
    advance_watches();
    advance_watches();
    EXPECT_EQ(advance_watches().value_or(WatchedWork{}).tick_count, expected_tick_count);
    std::filesystem::remove(fault_path);
    EXPECT_TRUE(flush.get());
  }
}
#endif

TEST_F(SimulatedDriveTest, IdleTimeEarnsNoCredit) {
  const auto drive = make_loaded_drive();
  time_s += 100;
  take_elapsed_s();
  ASSERT_TRUE(drive->write(std::string(1000, 'x')));
  EXPECT_NEAR(take_elapsed_s(), 1, kToleranceS);
}

TEST_F(SimulatedDriveTest, SleepOvershootDoesNotAccumulate) {
  const auto drive = make_loaded_drive();
  overshoot_s = 0.003;
  take_elapsed_s();
  for (int index = 0; index < 1000; ++index) ASSERT_TRUE(drive->write("x"));
  const double elapsed_s = take_elapsed_s();
  EXPECT_GE(elapsed_s, 1 - kToleranceS);
  EXPECT_LE(elapsed_s, 1 + overshoot_s + kToleranceS);
}

TEST_F(SimulatedDriveTest, StallEarnsNoBurst) {
  const auto drive = make_loaded_drive();
  overshoot_s = 60;
  ASSERT_TRUE(drive->write("x"));
  overshoot_s = 0;
  take_elapsed_s();
  ASSERT_TRUE(drive->write(std::string(1000, 'x')));
  EXPECT_GE(take_elapsed_s(), 0.99 - kToleranceS);
}

TEST_F(SimulatedDriveTest, WriteDiscardsWhatFollowsTheHead) {
  const auto drive = make_loaded_drive();
  ASSERT_TRUE(drive->write("abcdef") && drive->locate(2) && drive->write("X"));
  EXPECT_EQ(read_file(tape_path).value(), "abX");
  EXPECT_EQ(get_error_code(drive->locate(4)), ErrorCode::corrupt);
  std::string buffer(1, '\0');
  EXPECT_EQ(get_error_code(drive->read(buffer)), ErrorCode::corrupt);
}

TEST_F(SimulatedDriveTest, WritePastTheCapacityWritesNothing) {
  const auto drive = make_loaded_drive();
  ASSERT_TRUE(drive->write(std::string(kCapacityBytes - 1, 'x')));
  EXPECT_EQ(get_error_code(drive->write("ab")), ErrorCode::end_of_tape);
  EXPECT_EQ(drive->get_end_of_data().value(), kCapacityBytes - 1);
  EXPECT_TRUE(drive->write("a"));
}

TEST_F(SimulatedDriveTest, CartridgeIsInOneDriveAtATime) {
  const auto holder = make_loaded_drive();
  const auto requester = make_drive("drive-1");
  EXPECT_EQ(get_error_code(requester->load("T", kCapacityBytes, 1, {})), ErrorCode::timeout);
  EXPECT_FALSE(holder->is_cartridge_requested());
  on_sleep = [&, is_unloading = false]() mutable {
    if (holder->is_cartridge_requested() && !std::exchange(is_unloading, true)) {
      EXPECT_TRUE(holder->unload());
    }
  };
  EXPECT_TRUE(requester->load("T", kCapacityBytes, 60, {}));
  EXPECT_FALSE(requester->is_cartridge_requested());
}

TEST_F(SimulatedDriveTest, CartridgeOfADeadServerCostsItsRewindAndUnload) {
  const CartridgeMemory memory{{cluster_id, TapeId{1}, 2}, 4000};
  auto drive = make_loaded_drive();
  ASSERT_TRUE(drive->write(std::string(4000, 'x')) && drive->write_memory(memory));
  drive.reset();
  take_elapsed_s();
  drive = make_loaded_drive();
  EXPECT_NEAR(take_elapsed_s(), 4 + 5 + 3, kToleranceS);
  EXPECT_EQ(drive->read_memory(), memory);
  ASSERT_TRUE(drive->unload());
  take_elapsed_s();
  make_loaded_drive();
  EXPECT_NEAR(take_elapsed_s(), 3, kToleranceS);
}

TEST_F(SimulatedDriveTest, LossOfALoadedCartridgeFailsWritesAndFlushes) {
  const auto drive = make_loaded_drive();
  ASSERT_TRUE(drive->write("abcdef"));
  std::filesystem::resize_file(tape_path, 3);
  EXPECT_EQ(get_error_code(drive->write("g")), ErrorCode::io_error);
  EXPECT_EQ(get_error_code(drive->flush()), ErrorCode::io_error);
  ASSERT_TRUE(drive->locate(0));
  std::filesystem::remove(tape_path);
  EXPECT_EQ(get_error_code(drive->flush()), ErrorCode::io_error);
}

#ifdef FTA_FAULT_INJECTION
TEST_F(SimulatedDriveTest, InjectsFaultsIntoOneDrive) {
  set_fault_directory(directory);
  ASSERT_TRUE(replace_file(directory / "drive.mount_error.drive-1", "error"));
  ASSERT_TRUE(replace_file(directory / "drive.corrupt_read", "error"));
  EXPECT_EQ(get_error_code(make_drive("drive-1")->load("T", kCapacityBytes, 0, {})), ErrorCode::io_error);
  const auto drive = make_loaded_drive();
  std::string buffer(3, '\0');
  ASSERT_TRUE(drive->write("abc") && drive->locate(0) && drive->read(buffer));
  EXPECT_NE(buffer, "abc");
  EXPECT_EQ(read_file(tape_path).value(), "abc");
  set_fault_directory({});
}
#endif

}  // namespace
}  // namespace fta::tape
