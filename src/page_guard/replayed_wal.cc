#include "page_guard/replayed_wal.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cinttypes>
#include <cstdio>
#include <filesystem>

#include "page_guard/server_functions.h"

namespace fta::page_guard {
namespace {

constexpr size_t kSegmentIndexLength = 16;  // The end of a segment's name, after its timeline.

}  // namespace

std::optional<std::string> merge_replayed_wal(int descriptor, std::string_view data, int64_t offset) {
  if (!is_wal_receiver()) return {};
  static const auto get_replay_lsn = find_server_symbol<uint64_t(uint32_t*)>("GetXLogReplayRecPtr");
  uint32_t timeline = 0;
  const uint64_t lsn = get_replay_lsn(&timeline);
  const int64_t replayed_bytes = std::min(static_cast<int64_t>(lsn % kSegmentBytes) - offset, std::ssize(data));
  if (replayed_bytes <= 0) return {};

  // No stream begins in an earlier segment than that of the replay position.
  std::array<char, 64> buffer{};
  const size_t length = std::snprintf(buffer.data(), buffer.size(), "pg_wal/%08X%08" PRIX64 "%08" PRIX64, timeline,
                                      lsn >> 32, (lsn & UINT32_MAX) / kSegmentBytes);
  const std::string path(buffer.data(), length);
  std::error_code error;
  const std::string written_path = std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(descriptor), error);
  if (!written_path.ends_with(path.substr(length - kSegmentIndexLength))) return {};

  const int source = ::open(path.c_str(), O_RDONLY | O_CLOEXEC);
  if (source < 0) return {};
  std::string merged(data);
  const bool is_read = ::pread(source, merged.data(), replayed_bytes, offset) == replayed_bytes;
  ::close(source);
  // The sender's copy is better than an unreadable one.
  return is_read ? std::optional(std::move(merged)) : std::nullopt;
}

}  // namespace fta::page_guard
