#include <future>

#include "common/fault_point.h"
#include "tape/test_support.h"

namespace fta::tape {
namespace {

using RemovedCartridgeTest = LibraryTest;

TEST_F(RemovedCartridgeTest, FlushFailsAfterTheTapeFileIsMovedOrReplaced) {
  const auto drive = make_loaded_drive();
  ASSERT_TRUE(drive->write("data"));
  std::filesystem::rename(tape_path, directory / "moved");
  EXPECT_EQ(get_error_code(drive->flush()), ErrorCode::io_error);
  std::filesystem::copy_file(directory / "moved", tape_path);
  EXPECT_EQ(get_error_code(drive->flush()), ErrorCode::io_error);
}

TEST_F(RemovedCartridgeTest, FormerHolderKeepsTheMemoryOfItsSuccessor) {
  const CartridgeMemory old_memory{{cluster_id, TapeId{1}, 1}, 100};
  const CartridgeMemory new_memory{{cluster_id, TapeId{1}, 2}, 200};
  const auto former_holder = make_loaded_drive();
  ASSERT_TRUE(former_holder->write_memory(old_memory));
  std::filesystem::remove(tape_path);
  ASSERT_TRUE(make_loaded_drive("drive-1")->write_memory(new_memory));
  EXPECT_FALSE(former_holder->write_memory(old_memory));
  EXPECT_TRUE(former_holder->unload());
  EXPECT_EQ(make_loaded_drive()->read_memory(), new_memory);
}

#ifdef FTA_FAULT_INJECTION
TEST_F(RemovedCartridgeTest, LoadWaitsForTheMemoryWriteOfAFormerHolder) {
  const auto former_holder = make_loaded_drive();
  const std::string fault_path = directory / "drive.before_memory_write.drive-0";
  set_fault_directory(directory);
  ASSERT_TRUE(replace_file(fault_path, "pause"));
  auto unload = std::async(std::launch::async, [&] { return former_holder->unload(); });
  while (!std::filesystem::exists(fault_path + ".reached")) {
    ASSERT_EQ(unload.wait_for(Seconds(0.01)), std::future_status::timeout);
  }
  std::filesystem::remove(tape_path);
  SimulatedDrive successor("drive-1", directory, {.mount_s = 0, .unmount_s = 0});
  const Status load = successor.load("T", kCapacityBytes, 0, {});
  std::filesystem::remove(fault_path);
  EXPECT_TRUE(unload.get());
  ASSERT_EQ(get_error_code(load), ErrorCode::timeout);
  EXPECT_TRUE(successor.load("T", kCapacityBytes, 0, {}));
}
#endif

}  // namespace
}  // namespace fta::tape
