#include "catalog_member/control_file.h"

#include <cstring>

#include "common/checksum.h"

namespace fta::catalog_member {

// Offsets in ControlFileData. The checksum covers all bytes before it, so a match also confirms the layout.
constexpr size_t kCheckpointTimelineOffset = 48;
constexpr size_t kChecksumOffset = 288;

Result<std::string> set_checkpoint_timeline(std::string content, uint32_t timeline) {
  const std::string_view fields = std::string_view(content).substr(0, kChecksumOffset);
  uint32_t checksum = compute_crc32c(fields);
  if (content.size() < kChecksumOffset + sizeof(checksum) ||
      std::memcmp(&content[kChecksumOffset], &checksum, sizeof(checksum)) != 0) {
    return make_error(ErrorCode::corrupt, "pg_control has no valid checksum at offset {}", kChecksumOffset);
  }
  std::memcpy(&content[kCheckpointTimelineOffset], &timeline, sizeof(timeline));
  checksum = compute_crc32c(fields);
  std::memcpy(&content[kChecksumOffset], &checksum, sizeof(checksum));
  return content;
}

}  // namespace fta::catalog_member
