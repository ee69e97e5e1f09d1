#include "common/direct_io.h"

#include <fcntl.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <list>
#include <random>

#include "common/random.h"

namespace fta {
namespace {

constexpr int64_t kPartBytes = 256 << 10;

class DirectIoTest : public testing::Test {
 protected:
  DirectIoTest() { std::filesystem::create_directory(directory); }
  ~DirectIoTest() override { std::filesystem::remove_all(directory); }

  File create_file(const std::string& name) const { return File::open(directory / name, O_WRONLY | O_CREAT).value(); }

  static std::string generate_bytes(int64_t size) {
    std::string bytes(size, '\0');
    std::ranges::generate(bytes, std::minstd_rand(size));
    return bytes;
  }

  const std::filesystem::path directory = std::filesystem::temp_directory_path() / generate_random_id();
};

TEST_F(DirectIoTest, WriterStoresEverySizeAroundItsBuffers) {
  for (const int64_t size : {int64_t{1}, kPartBytes, kPartBytes + 1, kDirectBufferBytes, 3 * kDirectBufferBytes + 5}) {
    const std::string content = generate_bytes(size);
    DirectWriter writer(create_file(std::to_string(size)));
    for (int64_t offset = 0; offset < size; offset += 100'003) {
      ASSERT_TRUE(writer.append(std::string_view(content).substr(offset, 100'003)));
    }
    ASSERT_TRUE(writer.finish());
    EXPECT_TRUE(read_file(writer.get_file().get_path()) == content) << size;
  }
}

TEST_F(DirectIoTest, WriterContinuesWhileStalledWritersHoldThePool) {
  const std::string content = generate_bytes(4 * kDirectBufferBytes + 7);
  std::string_view remainder = content;
  DirectWriter writer(create_file("active"));
  std::list<DirectWriter> stalled_writers;
  // The pool is empty for a private buffer, then available, then empty for a pooled buffer.
  for (const int stalled_count : {kPooledBufferCount, 0, kPooledBufferCount}) {
    stalled_writers.clear();
    for (int index = 0; index < stalled_count; ++index) {
      ASSERT_TRUE(stalled_writers.emplace_back(create_file("stalled")).append(remainder.substr(0, kPartBytes + 1)));
    }
    ASSERT_TRUE(writer.append(remainder.substr(0, content.size() / 3)));
    remainder.remove_prefix(content.size() / 3);
  }
  ASSERT_TRUE(writer.append(remainder));
  ASSERT_TRUE(writer.finish());
  EXPECT_TRUE(read_file(writer.get_file().get_path()) == content);
}

TEST_F(DirectIoTest, FinishReportsTheFailureOfABackgroundWrite) {
  DirectWriter writer(File::open(create_file("read-only").get_path(), O_RDONLY).value());
  ASSERT_TRUE(writer.append(generate_bytes(kDirectBufferBytes + 1)));
  EXPECT_FALSE(writer.finish());
}

TEST_F(DirectIoTest, ReaderReturnsItsRangeAndIsRefusedWhenThePoolIsEmpty) {
  const std::string content = generate_bytes(3 * kDirectBufferBytes);
  const File file = create_file("file");
  ASSERT_TRUE(file.write_at(0, content));
  if (!File::open(file.get_path(), O_RDONLY | O_DIRECT)) GTEST_SKIP() << directory << " does not support O_DIRECT";
  const int64_t length = 2 * kDirectBufferBytes + kPartBytes;
  std::vector<std::unique_ptr<DirectReader>> readers;
  while (auto reader = DirectReader::open(file.get_path(), kPartBytes, kPartBytes + length)) {
    readers.push_back(std::move(reader));
  }
  ASSERT_EQ(readers.size(), kPooledBufferCount / 2);
  std::string received;
  for (auto part = readers[0]->read(kPartBytes); !part.value().empty(); part = readers[0]->read(kPartBytes)) {
    received += *part;
  }
  EXPECT_TRUE(received == content.substr(kPartBytes, length));
  readers.pop_back();
  EXPECT_NE(DirectReader::open(file.get_path(), 0, length), nullptr);
}

}  // namespace
}  // namespace fta
