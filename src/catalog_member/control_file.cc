#include "catalog_member/control_file.h"

#include <cstring>

#include "common/checksum.h"

namespace fta::catalog_member {

// Offsets in ControlFileData. The checksum covers all bytes before it, so a match also confirms the layout.
constexpr size_t kCheckpointTimelineOffset = 48;
constexpr size_t kChecksumOffset = 288;

namespace {

uint32_t compute_checksum(std::string_view content) { return compute_crc32c(content.substr(0, kChecksumOffset)); }

Status verify_checksum(std::string_view content) {
  const uint32_t checksum = compute_checksum(content);
  if (content.size() < kChecksumOffset + sizeof(checksum) ||
      std::memcmp(&content[kChecksumOffset], &checksum, sizeof(checksum)) != 0) {
    return make_error(ErrorCode::corrupt, "pg_control has no valid checksum at offset {}", kChecksumOffset);
  }
  return {};
}

}  // namespace

Result<std::string> parse_system_id(std::string_view content) {
  FTA_TRY(verify_checksum(content));
  uint64_t system_id = 0;
  std::memcpy(&system_id, content.data(), sizeof(system_id));
  return std::to_string(system_id);
}

Result<std::string> set_checkpoint_timeline(std::string content, uint32_t timeline) {
  FTA_TRY(verify_checksum(content));
  std::memcpy(&content[kCheckpointTimelineOffset], &timeline, sizeof(timeline));
  const uint32_t checksum = compute_checksum(content);
  std::memcpy(&content[kChecksumOffset], &checksum, sizeof(checksum));
  return content;
}

}  // namespace fta::catalog_member
