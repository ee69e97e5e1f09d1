#include "common/file.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>

#include "common/fault_point.h"
#include "common/progress.h"

namespace fta {
namespace {

int fail_with(int error_number) {
  errno = error_number;
  return -1;
}

std::filesystem::path get_parent(const std::filesystem::path& path) {
  return path.has_parent_path() ? path.parent_path() : ".";
}

}  // namespace

Result<File> File::open(const std::filesystem::path& path, int flags, mode_t mode) {
  File file;
  file.path_ = path;
  file.descriptor_ = ::open(path.c_str(), flags | O_CLOEXEC, mode);
  if (file.descriptor_ < 0) return make_system_error("open", file.path_);
  return file;
}

File& File::operator=(File&& other) noexcept {
  std::swap(descriptor_, other.descriptor_);
  std::swap(path_, other.path_);
  return *this;
}

File::~File() {
  if (descriptor_ >= 0) ::close(descriptor_);
}

Result<size_t> File::read_at(int64_t offset, std::span<char> buffer) const {
  size_t total_bytes = 0;
  while (total_bytes < buffer.size()) {
    const ssize_t byte_count = FTA_INJECT_ERROR("disk.read_error")
                                   ? fail_with(EIO)
                                   : ::pread(descriptor_, buffer.data() + total_bytes, buffer.size() - total_bytes,
                                             offset + static_cast<int64_t>(total_bytes));
    if (byte_count < 0) return make_system_error("read", path_);
    if (byte_count == 0) break;
    total_bytes += byte_count;
    report_progress();
  }
  return total_bytes;
}

Status File::write_at(int64_t offset, std::string_view data) const {
  while (!data.empty()) {
    const ssize_t byte_count = FTA_INJECT_ERROR("disk.full") ? fail_with(ENOSPC)
                               : FTA_INJECT_ERROR("disk.write_error")
                                   ? fail_with(EIO)
                                   : ::pwrite(descriptor_, data.data(), data.size(), offset);
    if (byte_count < 0) return make_system_error("write", path_);
    data.remove_prefix(byte_count);
    offset += byte_count;
    report_progress();
  }
  return {};
}

Status File::truncate(int64_t size) const {
  if (::ftruncate(descriptor_, size) != 0) return make_system_error("truncate", path_);
  return {};
}

Result<int64_t> File::get_size() const {
  struct stat attributes {};
  if (::fstat(descriptor_, &attributes) != 0) return make_system_error("stat", path_);
  return attributes.st_size;
}

Status File::sync() const {
  const int result = FTA_INJECT_ERROR("disk.sync_error") ? fail_with(EIO) : ::fdatasync(descriptor_);
  if (result != 0) return make_system_error("sync", path_);
  return {};
}

Status File::check_deferred_writes() const {
  const int duplicate = ::fcntl(descriptor_, F_DUPFD_CLOEXEC, 0);
  if (duplicate < 0 || ::close(duplicate) != 0) return make_system_error("write", path_);
  return {};
}

Result<bool> File::try_lock() const {
  if (::flock(descriptor_, LOCK_EX | LOCK_NB) == 0) return true;
  if (errno == EWOULDBLOCK) return false;
  return make_system_error("lock", path_);
}

Status sync_directory(const std::filesystem::path& directory) {
  const File file = FTA_TRY(File::open(directory, O_RDONLY | O_DIRECTORY));
  if (::fsync(file.get_descriptor()) != 0) return make_system_error("sync", file.get_path());
  return {};
}

Status create_synced_directories(const std::filesystem::path& directory) {
  if (::access(directory.c_str(), F_OK) == 0) return {};
  FTA_TRY(create_synced_directories(get_parent(directory)));
  if (::mkdir(directory.c_str(), 0755) != 0 && errno != EEXIST) return make_system_error("create", directory.native());
  return sync_directory(get_parent(directory));
}

Status rename_file(const std::filesystem::path& source, const std::filesystem::path& destination) {
  if (::rename(source.c_str(), destination.c_str()) != 0) return make_system_error("rename", source.native());
  return {};
}

Status remove_file(const std::filesystem::path& path) {
  if (::unlink(path.c_str()) != 0 && errno != ENOENT) return make_system_error("unlink", path.native());
  return {};
}

Result<std::string> read_file(const std::filesystem::path& path) {
  const File file = FTA_TRY(File::open(path, O_RDONLY));
  std::string content;
  std::array<char, 65536> buffer;  // read(2), not read_at: `path` may be a pipe.
  while (const ssize_t byte_count = ::read(file.get_descriptor(), buffer.data(), buffer.size())) {
    if (byte_count < 0) return make_system_error("read", file.get_path());
    content.append(buffer.data(), byte_count);
  }
  return content;
}

Status replace_file(const std::filesystem::path& path, std::string_view content, mode_t mode) {
  const std::filesystem::path temporary_path = path.native() + ".tmp";
  const File file = FTA_TRY(File::open(temporary_path, O_WRONLY | O_CREAT | O_TRUNC, mode));
  FTA_TRY(file.write_at(0, content));
  FTA_TRY(file.sync());
  FTA_TRY(rename_file(temporary_path, path));
  return sync_directory(get_parent(path));
}

}  // namespace fta
