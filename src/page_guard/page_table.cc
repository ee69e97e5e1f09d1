#include "page_guard/page_table.h"

#include <isa-l/crc.h>
#include <pthread.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cerrno>
#include <cstring>
#include <utility>

namespace fta::page_guard {
namespace {

constexpr size_t kHeaderBytes = 128;
constexpr size_t kProbeCount = 256;  // A file is in one of this many consecutive slots.
constexpr useconds_t kWritePollIntervalUs = 200;

enum class PageStatus : uint16_t { unknown, changing, known };

struct alignas(8) PageState {
  uint32_t value = 0;  // The checksum if `known`, and the server's start count if `changing`.
  PageStatus status = PageStatus::unknown;
  uint16_t version = 0;  // Rises with each change.
  bool operator==(const PageState&) const = default;

  PageState make_successor(PageStatus new_status, uint32_t new_value) const {
    return {new_value, new_status, static_cast<uint16_t>(version + 1)};
  }
};

struct alignas(8) FileLength {
  uint32_t page_count = 0;
  uint32_t version = 0;  // Rises whenever page_count falls.
};

// The checksum of zeros is 0, and so is that of a page beyond the end of its file: a later write can make it a hole.
constexpr uint32_t kAbsentPageChecksum = 0;

// `data` starts at `offset` of its file. Returns nothing unless it contains the whole of `block`.
std::optional<uint32_t> compute_page_checksum(std::span<const char> data, int64_t offset, int64_t block) {
  const int64_t start = block * kPageBytes - offset;
  if (start < 0 || start + kPageBytes > std::ssize(data)) return {};
  return crc32_iscsi(reinterpret_cast<unsigned char*>(const_cast<char*>(&data[start])), kPageBytes, 0);
}

int64_t count_pages_rounding_up(int64_t byte_count) { return (byte_count + kPageBytes - 1) / kPageBytes; }

// Frees the memory, which then reads as zeros.
void discard_memory(std::span<const std::byte> memory) {
  if (::madvise(const_cast<std::byte*>(memory.data()), memory.size(), MADV_REMOVE) != 0) std::abort();
}

}  // namespace

struct PageTable::Header {
  pthread_mutex_t insertion_mutex;
  std::atomic<uint32_t> server_start_count;
  std::atomic<bool> is_replication_suspended;
};

struct PageTable::FileEntry {
  std::atomic<FileLength> length;
  std::array<char, kMaxPathBytes + 1> path;

  void lower_length(int64_t page_count) {
    const FileLength previous = length;
    length = {static_cast<uint32_t>(std::min<int64_t>(previous.page_count, page_count)), previous.version + 1};
  }
};

struct PageTable::PageEntry {
  std::atomic<PageState> state;
  static_assert(std::atomic<PageState>::is_always_lock_free);

  void set_state(PageStatus status, uint32_t value) { state = state.load().make_successor(status, value); }
};

std::span<char> map_table_file(int descriptor) {
  const off_t size = ::lseek(descriptor, 0, SEEK_END);
  void* address = ::mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_NORESERVE, descriptor, 0);
  if (address == MAP_FAILED) return {};
  // A core dump and huge pages would both fill the holes.
  for (const int advice : {MADV_DONTDUMP, MADV_NOHUGEPAGE}) ::madvise(address, size, advice);
  return {static_cast<char*>(address), static_cast<size_t>(size)};
}

std::optional<FileKey> make_file_key(std::string_view path) {
  constexpr std::array kRelationDirectories = {"base/", "global/", "pg_tblspc/"};
  constexpr std::array kStatusDirectories = {"pg_xact/", "pg_commit_ts/", "pg_subtrans/", "pg_multixact/members/",
                                             "pg_multixact/offsets/"};
  const auto is_ancestor = [&](std::string_view directory) { return path.starts_with(directory); };
  const std::string_view name = path.substr(path.rfind('/') + 1);
  if (name.empty() || path.size() > kMaxPathBytes) return {};
  const bool is_relation = std::ranges::any_of(kRelationDirectories, is_ancestor) && name[0] >= '0' && name[0] <= '9' &&
                           path.find("pgsql_tmp") == path.npos;
  if (!is_relation && std::ranges::none_of(kStatusDirectories, is_ancestor)) return {};
  return std::max<FileKey>(std::hash<std::string_view>()(path), 1);
}

size_t PageTable::get_memory_bytes(size_t max_file_count) {
  static_assert(sizeof(Header) <= kHeaderBytes);
  return max_file_count * (kMaxFilePageCount * sizeof(PageEntry) + sizeof(FileEntry) + sizeof(FileKey)) + kHeaderBytes;
}

PageTable::PageTable(std::span<char> memory) : memory_(memory) {
  const size_t slot_count = memory.size() / (get_memory_bytes(1) - kHeaderBytes);
  pages_ = reinterpret_cast<PageEntry*>(memory.data());
  files_ = reinterpret_cast<FileEntry*>(pages_ + slot_count * kMaxFilePageCount);
  keys_ = {reinterpret_cast<FileKey*>(files_ + slot_count), slot_count};
  header_ = reinterpret_cast<Header*>(keys_.data() + slot_count);
}

void PageTable::clear_files() {
  discard_memory(std::as_bytes(memory_));
  pthread_mutexattr_t attributes;
  ::pthread_mutexattr_init(&attributes);
  ::pthread_mutexattr_setpshared(&attributes, PTHREAD_PROCESS_SHARED);
  ::pthread_mutexattr_setrobust(&attributes, PTHREAD_MUTEX_ROBUST);
  ::pthread_mutex_init(&header_->insertion_mutex, &attributes);
}

void PageTable::record_server_start() {
  ++header_->server_start_count;
  header_->is_replication_suspended = false;
}

void PageTable::suspend_replication() { header_->is_replication_suspended = true; }

bool PageTable::is_replication_suspended() const { return header_->is_replication_suspended; }

uint32_t PageTable::get_server_start_count() const { return header_->server_start_count; }

std::optional<size_t> PageTable::find_slot(FileKey start_key, FileKey stored_key) const {
  for (size_t index = 0; index < kProbeCount; ++index) {
    const size_t slot = (start_key + index) % keys_.size();
    if (std::atomic_ref(keys_[slot]) == stored_key) return slot;
  }
  return {};
}

std::optional<size_t> PageTable::find_file(std::string_view path) const {
  const std::optional<FileKey> key = make_file_key(path);
  return key ? find_slot(*key, *key) : std::nullopt;
}

std::optional<size_t> PageTable::find_or_add_file(std::string_view path) {
  const std::optional<FileKey> key = make_file_key(path);
  if (!key) return {};
  if (const std::optional<size_t> slot = find_slot(*key, *key)) return slot;
  if (::pthread_mutex_lock(&header_->insertion_mutex) == EOWNERDEAD) {
    ::pthread_mutex_consistent(&header_->insertion_mutex);
  }
  std::optional<size_t> slot = find_slot(*key, *key);
  if (!slot) {
    slot = find_slot(*key, 0);
    if (slot) {
      files_[*slot].path = {};
      std::ranges::copy(path, files_[*slot].path.begin());
      std::atomic_ref(keys_[*slot]).store(*key);
    }
  }
  ::pthread_mutex_unlock(&header_->insertion_mutex);
  if (!slot) errno = ENOMEM;
  return slot;
}

std::span<PageTable::PageEntry> PageTable::get_pages(size_t slot, int64_t first_block, int64_t end_block) const {
  end_block = std::min(end_block, kMaxFilePageCount);
  PageEntry* pages = pages_ + slot * kMaxFilePageCount;
  return {pages + std::min(first_block, end_block), pages + end_block};
}

void PageTable::begin_change(std::span<PageEntry> pages) const {
  for (PageEntry& page : pages) page.set_state(PageStatus::changing, get_server_start_count());
}

void PageTable::raise_length(size_t slot, int64_t page_count) {
  std::atomic<FileLength>& length = files_[slot].length;
  for (FileLength previous = length; previous.page_count < page_count;) {
    if (length.compare_exchange_weak(previous, {static_cast<uint32_t>(page_count), previous.version})) break;
  }
}

ssize_t PageTable::write_pages(std::string_view path, int64_t offset, std::span<const char> data,
                               const std::function<ssize_t(const char*)>& write) {
  const std::optional<size_t> slot = find_or_add_file(path);
  if (!slot) return -1;
  int64_t block = offset / kPageBytes;
  const std::span<PageEntry> pages = get_pages(*slot, block, count_pages_rounding_up(offset + std::ssize(data)));
  const std::vector<char> copy(data.begin(), data.end());
  begin_change(pages);
  const ssize_t result = write(copy.data());
  for (PageEntry& page : pages) {
    // After a failed write, PostgreSQL keeps the page in its buffers and writes it again.
    const auto checksum = compute_page_checksum(std::span(copy).first(std::max<ssize_t>(result, 0)), offset, block++);
    page.set_state(checksum ? PageStatus::known : PageStatus::unknown, checksum.value_or(0));
    if (checksum) raise_length(*slot, block);
  }
  return result;
}

ReadOutcome PageTable::read_pages(std::string_view path, int64_t offset, std::span<const char> buffer, Reader reader,
                                  const std::function<ssize_t()>& read) {
  std::pair<int64_t, PageState> previous_mismatch = {-1, {}};
  while (true) {
    const ssize_t result = read();
    if (result < 0) return {result};
    const std::optional<size_t> slot = reader == Reader::server ? find_or_add_file(path) : find_file(path);
    if (!slot) return {reader == Reader::server ? -1 : result};

    std::optional<PageState> mismatch;
    int64_t block = count_pages_rounding_up(offset);
    for (PageEntry& page : get_pages(*slot, block, (offset + std::ssize(buffer)) / kPageBytes)) {
      PageState state = page.state;
      const std::optional<uint32_t> checksum = compute_page_checksum(buffer.first(result), offset, block);
      if (state.status == PageStatus::changing
              ? state.value == get_server_start_count()
              : state.status == PageStatus::known && state.value != checksum.value_or(kAbsentPageChecksum)) {
        mismatch = state;
        break;
      }
      ++block;
      if (reader != Reader::server || !checksum) continue;
      if (state.status != PageStatus::known) {
        page.state.compare_exchange_strong(state, state.make_successor(PageStatus::known, *checksum));
      }
      raise_length(*slot, block);
    }
    if (!mismatch) return {result};
    if (mismatch->status == PageStatus::changing) {
      ::usleep(kWritePollIntervalUs);
    } else if (std::exchange(previous_mismatch, {block, *mismatch}) == std::pair(block, *mismatch)) {
      return {result, block};  // The page had one state before and after this read, so no write explains it.
    }
  }
}

int PageTable::truncate_file(std::string_view path, int64_t size, const std::function<int()>& truncate) {
  const std::optional<size_t> slot = find_file(path);
  if (!slot) return truncate();
  const std::span<PageEntry> pages = get_pages(*slot, size / kPageBytes, files_[*slot].length.load().page_count);
  files_[*slot].lower_length(size / kPageBytes);
  begin_change(pages);
  const int result = truncate();
  // Vacuum does not write the pages that it has emptied, so a disk that loses the truncation brings rows back.
  for (PageEntry& page : pages)
    page.set_state(result == 0 ? PageStatus::known : PageStatus::unknown, kAbsentPageChecksum);
  return result;
}

void PageTable::forget_file(std::string_view path) {
  const std::optional<size_t> slot = find_file(path);
  if (!slot) return;
  files_[*slot].lower_length(0);
  discard_memory(std::as_bytes(get_pages(*slot, 0, kMaxFilePageCount)));
  std::atomic_ref(keys_[*slot]).store(0);
}

bool PageTable::has_lost_pages(std::string_view path, const std::function<int64_t()>& get_size) const {
  const std::optional<size_t> slot = find_file(path);
  const FileLength length = slot ? files_[*slot].length.load() : FileLength();
  const int64_t size = get_size();
  return slot && size >= 0 && size < length.page_count * kPageBytes &&
         files_[*slot].length.load().version == length.version && find_file(path) == slot;
}

std::vector<std::string> PageTable::list_files(std::string_view directory) const {
  std::vector<std::string> paths;
  const std::string prefix = std::string(directory) + '/';
  for (size_t slot = 0; slot < keys_.size(); ++slot) {
    if (std::atomic_ref(keys_[slot]) == 0) continue;
    // If the slot is reused meanwhile, this is the path of no file in the table.
    if (std::string path = files_[slot].path.data(); path.starts_with(prefix)) paths.push_back(std::move(path));
  }
  return paths;
}

}  // namespace fta::page_guard
