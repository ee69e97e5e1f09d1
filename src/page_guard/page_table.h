// The expected checksum of each page and the minimum length of each file of a PostgreSQL data directory, in memory that
// the server's processes share. It is part of the preloaded library, so it uses no other module.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace fta::page_guard {

constexpr int64_t kPageBytes = 8192;
constexpr int64_t kMaxFilePageCount = 1 << 17;  // PostgreSQL divides a relation into files of 1 GiB.
constexpr size_t kMaxPathBytes = 111;

// Starts the server's argument that loads the guard. It continues with "LIBRARY_PATH,TABLE_PATH,HBA_PATH".
constexpr std::string_view kLoadOption = "--shared_preload_libraries=";
// Starts the library's report of damage in the server's log, which continues with "[PID] DESCRIPTION".
constexpr const char* kDamageLinePrefix = "page guard ";

// Returns the shared mapping of a whole file, or else an empty span and sets errno.
std::span<char> map_table_file(int descriptor);

// Identifies a file by its path relative to the data directory. Never 0.
using FileKey = uint64_t;

// Returns nothing unless `path` is a file of a relation or of transaction statuses.
std::optional<FileKey> make_file_key(std::string_view path);

enum class Reader {
  server,  // PostgreSQL's locks exclude a concurrent change, so its first read of a page is recorded.
  copy,    // A base backup or a rewind, which holds no lock.
};

struct ReadOutcome {
  ssize_t result = 0;  // Of the system call.
  std::optional<int64_t> damaged_block;
};

// A view of the shared memory. Processes can use it concurrently, and can be killed at any instruction. Each callback
// makes the system call that its method describes.
class PageTable {
 public:
  // The memory is sparse: a file uses 4 KiB for each 4 MiB.
  static size_t get_memory_bytes(size_t max_file_count);

  // `memory` is a shared mapping of get_memory_bytes.
  explicit PageTable(std::span<char> memory);

  // Forgets all files. Must precede any other use. Precondition: no other process uses the table.
  void clear_files();
  // Makes the pages unknown whose writes a crash has interrupted. Precondition: the same.
  void record_server_start();

  // Until the next record_server_start, the server sends no WAL and confirms none.
  void suspend_replication();
  bool is_replication_suspended() const;

  // `write` gets a copy of `data`, because PostgreSQL changes a page of transaction statuses while it writes it.
  // Fails with ENOMEM, without calling `write`, if the table has no room for the file.
  ssize_t write_pages(std::string_view path, int64_t offset, std::span<const char> data,
                      const std::function<ssize_t(const char* copy)>& write);
  // Checks the whole pages of the range. Repeats `read` if a write is concurrent. For Reader::server it fails with
  // ENOMEM if the table has no room for the file.
  ReadOutcome read_pages(std::string_view path, int64_t offset, std::span<const char> buffer, Reader reader,
                         const std::function<ssize_t()>& read);
  int truncate_file(std::string_view path, int64_t size, const std::function<int()>& truncate);
  // Call before the unlink.
  void forget_file(std::string_view path);

  // True if the file lacks pages that it had. `get_size` returns a negative value if the size is unknown.
  bool has_lost_pages(std::string_view path, const std::function<int64_t()>& get_size) const;
  // Returns the paths of the files below `directory`.
  std::vector<std::string> list_files(std::string_view directory) const;

 private:
  struct Header;
  struct FileEntry;
  struct PageEntry;

  uint32_t get_server_start_count() const;
  std::optional<size_t> find_file(std::string_view path) const;
  std::optional<size_t> find_or_add_file(std::string_view path);
  std::optional<size_t> find_slot(FileKey start_key, FileKey stored_key) const;
  std::span<PageEntry> get_pages(size_t slot, int64_t first_block, int64_t end_block) const;
  void begin_change(std::span<PageEntry> pages) const;
  void raise_length(size_t slot, int64_t page_count);

  std::span<char> memory_;
  Header* header_;
  std::span<FileKey> keys_;  // By slot. 0 marks a free one.
  FileEntry* files_;         // By slot.
  PageEntry* pages_;         // kMaxFilePageCount for each slot.
};

}  // namespace fta::page_guard
