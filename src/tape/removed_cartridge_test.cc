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

}  // namespace
}  // namespace fta::tape
