#include "catalog_member/sync_method.h"

#include <string_view>

#include "common/file.h"

namespace fta::catalog_member {

constexpr int64_t kMaxUnwrittenKibibytes = 256 << 10;

bool should_sync_file_system(const std::string& memory_info) {
  int64_t unwritten_kibibytes = 0;
  for (const std::string_view label : {"\nDirty:", "\nWriteback:"}) {
    const size_t offset = memory_info.find(label);
    if (offset == std::string::npos) return false;
    unwritten_kibibytes += std::strtoll(memory_info.c_str() + offset + label.size(), nullptr, 10);
  }
  return unwritten_kibibytes <= kMaxUnwrittenKibibytes;
}

bool should_sync_file_system() { return should_sync_file_system(read_file("/proc/meminfo").value_or("")); }

}  // namespace fta::catalog_member
