#include "page_guard/page_table.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <sys/mman.h>
#include <unistd.h>

#include <thread>

#include "common/process.h"

namespace fta::page_guard {
namespace {

constexpr std::string_view kPath = "base/5/100";
constexpr size_t kMaxFileCount = 2;

// Every path stands for `file_`.
class PageTableTest : public testing::Test {
 protected:
  PageTableTest() { table_.clear_files(); }
  ~PageTableTest() override { ::munmap(memory_.data(), memory_.size()); }

  static std::span<char> map_memory() {
    const File file = create_memory_file().value();
    EXPECT_TRUE(file.truncate(PageTable::get_memory_bytes(kMaxFileCount)));
    return map_table_file(file.get_descriptor());
  }

  ssize_t write_unguarded_page(int64_t block, char byte) {
    return ::pwrite(file_.get_descriptor(), std::string(kPageBytes, byte).data(), kPageBytes, block * kPageBytes);
  }

  ssize_t write_page(int64_t block, char byte, std::string_view path = kPath) {
    return table_.write_pages(path, block * kPageBytes, std::string(kPageBytes, byte),
                              [&](const char*) { return write_unguarded_page(block, byte); });
  }

  ReadOutcome read_pages(Reader reader = Reader::server, std::string_view path = kPath) {
    std::string buffer(4 * kPageBytes, '\0');
    return table_.read_pages(path, 0, buffer, reader,
                             [&] { return ::pread(file_.get_descriptor(), buffer.data(), buffer.size(), 0); });
  }

  void truncate_file(int64_t size) {
    EXPECT_EQ(table_.truncate_file(kPath, size, [&] { return ::ftruncate(file_.get_descriptor(), size); }), 0);
  }

  bool has_lost_pages() {
    return table_.has_lost_pages(kPath, [&] { return file_.get_size().value(); });
  }

  const File file_ = create_memory_file().value();
  const std::span<char> memory_ = map_memory();
  PageTable table_{memory_};
};

TEST(FileKey, CoversRelationsAndTransactionStatuses) {
  for (const char* path : {"base/5/100", "base/5/100_vm", "base/5/100.1", "global/1262", "pg_xact/000A"}) {
    EXPECT_TRUE(make_file_key(path)) << path;
  }
  for (const char* path : {"global/pg_control", "pg_wal/00000002.history", "base/pgsql_tmp/a.fileset/0.0", "pg_xact"}) {
    EXPECT_FALSE(make_file_key(path)) << path;
  }
}

TEST_F(PageTableTest, FindsAStaleOrZeroedPage) {
  for (const auto& [block, byte] : {std::pair(0, 'a'), {1, 'b'}, {1, 'c'}}) write_page(block, byte);
  EXPECT_EQ(read_pages().damaged_block, std::nullopt);
  for (const char byte : {'b', '\0'}) {
    write_unguarded_page(1, byte);
    for (const Reader reader : {Reader::server, Reader::copy}) EXPECT_EQ(read_pages(reader).damaged_block, 1);
  }
}

TEST_F(PageTableTest, RecordsOnlyTheFirstReadOfTheServer) {
  write_unguarded_page(0, 'a');
  read_pages(Reader::copy);
  write_unguarded_page(0, 'b');
  EXPECT_EQ(read_pages().damaged_block, std::nullopt);
  write_unguarded_page(0, 'a');
  EXPECT_EQ(read_pages().damaged_block, 0);
}

TEST_F(PageTableTest, FindsOnlyAnUnrecordedTruncation) {
  for (const int64_t block : {0, 1, 2}) write_page(block, 'a');
  truncate_file(2 * kPageBytes);
  EXPECT_FALSE(has_lost_pages());
  EXPECT_EQ(read_pages().damaged_block, std::nullopt);
  ASSERT_TRUE(file_.truncate(kPageBytes + 1));
  EXPECT_TRUE(has_lost_pages());
  EXPECT_EQ(read_pages().damaged_block, 1);
}

TEST_F(PageTableTest, FindsALostTruncationButAcceptsAHole) {
  for (const int64_t block : {0, 1}) write_page(block, 'a');
  truncate_file(0);
  write_page(1, 'b');
  EXPECT_EQ(read_pages().damaged_block, std::nullopt);
  write_unguarded_page(0, 'a');
  EXPECT_EQ(read_pages().damaged_block, 0);
}

TEST_F(PageTableTest, AcceptsAnyContentAfterAFailedOrInterruptedWrite) {
  for (const int64_t block : {0, 1, 2}) write_page(block, 'a');
  const std::string page(kPageBytes, 'b');
  table_.write_pages(kPath, 0, page, [](const char*) { return kPageBytes / 2; });
  EXPECT_ANY_THROW(
      table_.write_pages(kPath, kPageBytes, page, [](const char*) -> ssize_t { throw std::runtime_error("crash"); }));
  table_.record_server_start();
  for (const int64_t block : {0, 1, 2}) write_unguarded_page(block, 'c');
  EXPECT_EQ(read_pages().damaged_block, 2);
}

TEST_F(PageTableTest, RecordsWhatWasWrittenOfAChangingBuffer) {
  std::string page(kPageBytes, 'a');
  table_.write_pages(kPath, 0, page, [&](const char* copy) {
    page.front() = 'b';
    const ssize_t result = ::pwrite(file_.get_descriptor(), copy, kPageBytes, 0);
    page.back() = 'c';
    return result;
  });
  EXPECT_EQ(read_pages().damaged_block, std::nullopt);
}

TEST_F(PageTableTest, RefusesAFileThatDoesNotFit) {
  for (const char* path : {"base/5/1", "global/2"}) EXPECT_EQ(write_page(0, 'a', path), kPageBytes);
  EXPECT_EQ(write_page(0, 'b'), -1);
  EXPECT_EQ(errno, ENOMEM);
  EXPECT_EQ(read_pages().result, -1);
  table_.forget_file("base/5/1");
  write_unguarded_page(0, 'b');
  EXPECT_EQ(read_pages().damaged_block, std::nullopt);
  EXPECT_THAT(table_.list_files("base/5"), testing::ElementsAre(kPath));
}

TEST_F(PageTableTest, ConcurrentChangesAreNoDamage) {
  std::atomic<bool> is_done = false;
  const std::jthread writer([&] {
    for (int index = 0; index < 50'000; ++index) {
      write_page(index % 4, static_cast<char>(index));
      if (index % 7 == 0) truncate_file(kPageBytes);
    }
    is_done = true;
  });
  while (!is_done) {
    ASSERT_EQ(read_pages(Reader::copy).damaged_block, std::nullopt);
    ASSERT_FALSE(has_lost_pages());
  }
}

}  // namespace
}  // namespace fta::page_guard
