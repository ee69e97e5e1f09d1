#include "tape/chunk_queue.h"

#include <gtest/gtest.h>

namespace fta::tape {
namespace {

TEST(ChunkPool, ReusesChunksThatHaveGrown) {
  ChunkPool pool(1000);
  pool.return_chunk(std::string(1000, 'a'));
  pool.return_chunk(std::string(2500, 'b'));
  EXPECT_EQ(pool.take_chunk(1000).size(), 2500);
  EXPECT_EQ(pool.take_chunk(1000).size(), 1000);
}

TEST(ChunkPool, KeepsLargeChunksFromSmallFiles) {
  ChunkPool pool(1000);
  pool.return_chunk(std::string(1000, 'a'));
  EXPECT_EQ(pool.take_chunk(499), "");
  EXPECT_EQ(pool.take_chunk(500).size(), 1000);
}

}  // namespace
}  // namespace fta::tape
