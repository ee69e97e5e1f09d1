#include "tape/small_file_window.h"

#include <gtest/gtest.h>

namespace fta::tape {
namespace {

const FileHeader kSmallFile{.size = 128 << 10};
const FileHeader kLargeFile{.size = kDataBlockBytes};

// Returns the number of files added.
int fill_window(SmallFileWindow& window) {
  int file_count = 0;
  for (; window.can_add_file(kSmallFile); ++file_count) window.add_file(kSmallFile);
  return file_count;
}

TEST(SmallFileWindow, NeitherCountsNorRefusesLargeFiles) {
  SmallFileWindow window;
  for (int index = 0; index < 100; ++index) window.add_file(kLargeFile);
  EXPECT_EQ(fill_window(window), 16);
  EXPECT_TRUE(window.can_add_file(kLargeFile));
}

TEST(SmallFileWindow, ReopensOnceWhenAQuarterIsFree) {
  SmallFileWindow window;
  fill_window(window);
  for (int index = 0; index < 3; ++index) EXPECT_FALSE(window.remove_file(kSmallFile));
  window.add_file(kLargeFile);
  EXPECT_FALSE(window.can_add_file(kSmallFile));
  EXPECT_TRUE(window.remove_file(kSmallFile));
  EXPECT_TRUE(window.can_add_file(kSmallFile));
  EXPECT_FALSE(window.remove_file(kSmallFile));
}

TEST(SmallFileWindow, GrowsByASixteenthOfTheWrittenBytes) {
  for (const FileHeader& header : {kSmallFile, kLargeFile}) {
    SmallFileWindow window;
    for (int64_t written_bytes = 0; written_bytes < 1 << 30; written_bytes += header.size) {
      window.add_file(header);
      window.remove_file(header);
    }
    EXPECT_EQ(fill_window(window) * kSmallFile.size, 66 << 20);
  }
}

}  // namespace
}  // namespace fta::tape
