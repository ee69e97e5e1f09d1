// The functions of libc through which PostgreSQL 15 reaches its data files. In the preloaded library they keep the
// PageTable, and fail with EIO where the disk contradicts it. Each process of PostgreSQL has one thread, and its
// working directory is the data directory.
#include <dirent.h>
#include <dlfcn.h>
#include <fcntl.h>
#include <sys/file.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstdarg>
#include <cstdio>
#include <cstring>
#include <unordered_map>

#include "page_guard/loader.h"
#include "page_guard/page_table.h"
#include "page_guard/replayed_wal.h"
#include "page_guard/server_functions.h"

// Declares `next_NAME`, the definition that this library hides.
#define FTA_DECLARE_NEXT(name) \
  static const auto next_##name = reinterpret_cast<decltype(&::name)>(::dlsym(RTLD_NEXT, #name))

namespace fta::page_guard {
namespace {

struct GuardedFile {
  std::string path;
  Reader reader = Reader::server;
};

struct ProcessState {
  PageTable table;
  std::unordered_map<int, GuardedFile> files;  // By descriptor.
};

// Null in any program but the server. Never destroyed, because exit handlers write pages.
ProcessState* state = nullptr;

// glibc passes the program's arguments to a constructor.
[[gnu::constructor]] void attach_table(int argument_count, char** arguments) {
  const std::span<char> memory = load_guard({arguments, static_cast<size_t>(argument_count)});
  if (memory.empty()) return;
  state = new ProcessState{PageTable(memory)};
  state->table.record_server_start();
}

// Only the paths of a base backup have this prefix.
std::string_view remove_backup_prefix(std::string_view path) { return path.substr(path.starts_with("./") ? 2 : 0); }

std::optional<GuardedFile> classify_path(const char* path) {
  if (state == nullptr) return {};
  const std::string_view relative_path = remove_backup_prefix(path);
  if (!make_file_key(relative_path)) return {};
  return GuardedFile{std::string(relative_path), relative_path == path ? Reader::server : Reader::copy};
}

const GuardedFile* find_guarded_file(int descriptor) {
  if (state == nullptr) return nullptr;
  const auto found = state->files.find(descriptor);
  return found == state->files.end() ? nullptr : &found->second;
}

// The supervisor reads this from the server's log, whatever PostgreSQL does with the error. Returns -1.
int report_damage(const std::string& description) {
  ::dprintf(STDERR_FILENO, "%s[%d] %s\n", kDamageLinePrefix, ::getpid(), description.c_str());
  errno = EIO;
  return -1;
}

int report_lost_pages(const std::string& path) { return report_damage(path + " is missing or truncated"); }

// Preserves errno.
bool is_missing_or_truncated(const std::string& path) {
  const int previous_errno = errno;
  const bool has_lost_pages = state->table.has_lost_pages(path, [&]() -> int64_t {
    struct stat status {};
    return ::stat(path.c_str(), &status) == 0 || errno == ENOENT ? status.st_size : -1;
  });
  errno = previous_errno;
  return has_lost_pages;
}

bool is_unlinked(int descriptor) {
  struct stat status {};
  return ::fstat(descriptor, &status) == 0 && status.st_nlink == 0;
}

bool is_status_file(const GuardedFile& file) {
  return file.path.starts_with("pg_") && !file.path.starts_with("pg_tblspc/");
}

// No lock of PostgreSQL orders the read of a status file and its unlink, after which the read must not record the file
// again. This one lasts until `descriptor` is closed, which PostgreSQL does after each page.
void lock_status_file(int descriptor, int operation) {
  while (::flock(descriptor, operation) != 0 && errno == EINTR) continue;
}

int open_guarded_file(const GuardedFile& file, int flags, const std::function<int()>& open_file) {
  if ((flags & O_TRUNC) != 0) state->table.forget_file(file.path);
  const int descriptor = open_file();
  // PostgreSQL takes a missing file for the end of its relation, and a copy trusts the length from stat.
  if ((descriptor < 0 || file.reader == Reader::copy) && is_missing_or_truncated(file.path)) {
    if (descriptor >= 0) ::close(descriptor);
    return report_lost_pages(file.path);
  }
  if (descriptor >= 0) state->files[descriptor] = file;
  return descriptor;
}

// pg_rewind reads through pg_read_binary_file, and so through stdio, whose system calls cannot be interposed.
class GuardedStream {
 public:
  static FILE* open_stream(const std::string& path) {
    const int descriptor = ::open(("./" + path).c_str(), O_RDONLY | O_CLOEXEC);
    if (descriptor < 0) return nullptr;
    return ::fopencookie(new GuardedStream(descriptor), "r", {read_stream, nullptr, seek_stream, close_stream});
  }

 private:
  explicit GuardedStream(int descriptor) : descriptor_(descriptor) {}

  static ssize_t read_stream(void* cookie, char* buffer, size_t size) {
    GuardedStream& stream = *static_cast<GuardedStream*>(cookie);
    char page[kPageBytes];
    const int64_t page_offset = stream.offset_ % kPageBytes;
    const ssize_t result = ::pread(stream.descriptor_, page, kPageBytes, stream.offset_ - page_offset);
    if (result < 0) return result;
    const int64_t byte_count = std::clamp<int64_t>(result - page_offset, 0, size);
    std::memcpy(buffer, page + page_offset, byte_count);
    stream.offset_ += byte_count;
    return byte_count;
  }

  static int seek_stream(void* cookie, off64_t* offset, int origin) {
    GuardedStream& stream = *static_cast<GuardedStream*>(cookie);
    const off_t result = origin == SEEK_CUR ? ::lseek(stream.descriptor_, stream.offset_ + *offset, SEEK_SET)
                                            : ::lseek(stream.descriptor_, *offset, origin);
    if (result < 0) return -1;
    *offset = stream.offset_ = result;
    return 0;
  }

  static int close_stream(void* cookie) {
    const int descriptor = static_cast<GuardedStream*>(cookie)->descriptor_;
    delete static_cast<GuardedStream*>(cookie);
    return ::close(descriptor);
  }

  const int descriptor_;
  int64_t offset_ = 0;
};

}  // namespace
}  // namespace fta::page_guard

using namespace fta::page_guard;

#pragma GCC visibility push(default)
extern "C" {

int open(const char* path, int flags, ...) {
  FTA_DECLARE_NEXT(open);
  va_list arguments;
  va_start(arguments, flags);
  const mode_t mode = (flags & O_CREAT) != 0 || (flags & O_TMPFILE) == O_TMPFILE ? va_arg(arguments, mode_t) : 0;
  va_end(arguments);
  const auto open_file = [&] { return next_open(path, flags, mode); };
  const std::optional<GuardedFile> file = classify_path(path);
  return file ? open_guarded_file(*file, flags, open_file) : open_file();
}

FILE* fopen(const char* path, const char* mode) {
  FTA_DECLARE_NEXT(fopen);
  if (state != nullptr && std::string_view(path).starts_with(kGuardedPathPrefix)) path += kGuardedPathPrefix.size();
  const std::optional<GuardedFile> file = classify_path(path);
  return file && mode[0] == 'r' ? GuardedStream::open_stream(file->path) : next_fopen(path, mode);
}

int close(int descriptor) {
  FTA_DECLARE_NEXT(close);
  if (state != nullptr) state->files.erase(descriptor);
  return next_close(descriptor);
}

// A base backup and a rewind copy only the files that a directory lists.
DIR* opendir(const char* directory) {
  FTA_DECLARE_NEXT(opendir);
  if (classify_path((std::string(directory) + "/0").c_str())) {
    for (const std::string& path : state->table.list_files(remove_backup_prefix(directory))) {
      if (!is_missing_or_truncated(path)) continue;
      report_lost_pages(path);
      return nullptr;
    }
  }
  return next_opendir(directory);
}

ssize_t pwrite(int descriptor, const void* data, size_t size, off_t offset) {
  FTA_DECLARE_NEXT(pwrite);
  if (const auto merged = merge_replayed_wal(descriptor, {static_cast<const char*>(data), size}, offset)) {
    return next_pwrite(descriptor, merged->data(), size, offset);
  }
  const GuardedFile* file = find_guarded_file(descriptor);
  if (file == nullptr || offset < 0) return next_pwrite(descriptor, data, size, offset);
  return state->table.write_pages(file->path, offset, {static_cast<const char*>(data), size}, [&](const char* copy) {
    // PostgreSQL does not keep these pages behind their WAL, so a crash could leave a timestamp without its commit.
    if (file->path.starts_with("pg_commit_ts/")) flush_inserted_wal();
    return next_pwrite(descriptor, copy, size, offset);
  });
}

ssize_t send(int descriptor, const void* data, size_t size, int flags) {
  FTA_DECLARE_NEXT(send);
  while (state != nullptr && state->table.is_replication_suspended() &&
         (is_wal_receiver() || is_physical_wal_sender())) {
    ::pause();
  }
  return next_send(descriptor, data, size, flags);
}

ssize_t pread(int descriptor, void* buffer, size_t size, off_t offset) {
  FTA_DECLARE_NEXT(pread);
  const auto read_data = [&] { return next_pread(descriptor, buffer, size, offset); };
  const GuardedFile* file = find_guarded_file(descriptor);
  if (file == nullptr) return read_data();
  if (file->reader == Reader::server && is_status_file(*file)) {
    lock_status_file(descriptor, LOCK_SH);
    if (is_unlinked(descriptor)) return read_data();
  }
  const ReadOutcome outcome = state->table.read_pages(file->path, offset, {static_cast<char*>(buffer), size},
                                                      file->reader, std::ref(read_data));
  if (!outcome.damaged_block) return outcome.result;
  // A copy can still read a dropped file whose path another file has taken.
  if (file->reader == Reader::copy && is_unlinked(descriptor)) return outcome.result;
  return report_damage("block " + std::to_string(*outcome.damaged_block) + " of " + file->path +
                       " differs from its last written or read content");
}

off_t lseek(int descriptor, off_t offset, int origin) noexcept {
  FTA_DECLARE_NEXT(lseek);
  off_t result = -1;
  const auto seek_file = [&] { return result = next_lseek(descriptor, offset, origin); };
  const GuardedFile* file = origin == SEEK_END && offset == 0 ? find_guarded_file(descriptor) : nullptr;
  if (file == nullptr) return seek_file();
  return state->table.has_lost_pages(file->path, std::ref(seek_file)) ? report_lost_pages(file->path) : result;
}

int ftruncate(int descriptor, off_t size) noexcept {
  FTA_DECLARE_NEXT(ftruncate);
  const auto truncate_file = [&] { return next_ftruncate(descriptor, size); };
  const GuardedFile* file = find_guarded_file(descriptor);
  return file != nullptr && size >= 0 ? state->table.truncate_file(file->path, size, truncate_file) : truncate_file();
}

int truncate(const char* path, off_t size) noexcept {
  FTA_DECLARE_NEXT(truncate);
  const auto truncate_file = [&] { return next_truncate(path, size); };
  const std::optional<GuardedFile> file = classify_path(path);
  return file && size >= 0 ? state->table.truncate_file(file->path, size, truncate_file) : truncate_file();
}

int unlink(const char* path) noexcept {
  FTA_DECLARE_NEXT(unlink);
  const std::optional<GuardedFile> file = classify_path(path);
  if (!file) return next_unlink(path);
  const int descriptor = is_status_file(*file) ? ::openat(AT_FDCWD, path, O_RDWR | O_CLOEXEC) : -1;
  if (descriptor >= 0) lock_status_file(descriptor, LOCK_EX);
  state->table.forget_file(file->path);
  const int result = next_unlink(path);
  if (descriptor >= 0) ::close(descriptor);
  return result;
}
}
#pragma GCC visibility pop
