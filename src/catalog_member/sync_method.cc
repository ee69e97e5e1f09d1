#include "catalog_member/sync_method.h"

#include <linux/magic.h>
#include <sys/statfs.h>
#include <sys/utsname.h>

#include <cstring>
#include <string_view>

#include "common/file.h"

namespace fta::catalog_member {

constexpr int64_t kMaxUnwrittenKibibytes = 256 << 10;

bool has_little_unwritten_data(const std::string& memory_info) {
  int64_t unwritten_kibibytes = 0;
  for (const std::string_view label : {"\nDirty:", "\nWriteback:"}) {
    const size_t offset = memory_info.find(label);
    if (offset == std::string::npos) return false;
    unwritten_kibibytes += std::strtoll(memory_info.c_str() + offset + label.size(), nullptr, 10);
  }
  return unwritten_kibibytes <= kMaxUnwrittenKibibytes;
}

bool should_sync_file_system(const std::string& path) {
  struct statfs status {};
  utsname system{};
  if (::statfs(path.c_str(), &status) != 0 || ::uname(&system) != 0) return false;
  // Other file systems can ignore syncfs, and older kernels do not report its errors.
  return (status.f_type == EXT4_SUPER_MAGIC || status.f_type == XFS_SUPER_MAGIC ||
          status.f_type == BTRFS_SUPER_MAGIC) &&
         ::strverscmp(system.release, "5.8") >= 0 && has_little_unwritten_data(read_file("/proc/meminfo").value_or(""));
}

}  // namespace fta::catalog_member
