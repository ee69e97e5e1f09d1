// How a request names one copy of a deleted file: a route's prefix, followed by TAPE/POSITION/FILE_ID.
#pragma once

#include "common/ids.h"
#include "common/result.h"

namespace fta {

inline constexpr const char* kDeletedCopyPrefix = "/api/admin/deleted-copies/";  // On buffer nodes.
inline constexpr const char* kExtractionPrefix = "/api/internal/extract/";       // On tape servers.

// A tape server follows the copy's bytes with their CRC32C, which the relaying node verifies and removes.
inline constexpr int64_t kExtractionChecksumBytes = 8;
inline std::string format_extraction_checksum(uint32_t crc32c) { return fmt::format("{:08x}", crc32c); }

struct CopyAddress {
  std::string tape;
  int64_t position = 0;
  FileId file_id;
};

// Returns a path that is not yet percent-encoded.
std::string format_copy_address(std::string_view prefix, const CopyAddress& address);

// The tape's name has no slash. Errors: invalid_argument.
Result<CopyAddress> parse_copy_address(std::string_view prefix, const std::string& path);

}  // namespace fta
