// The body of a response to a ReadRequest. The range is split at the replica's block boundaries, and each part is
// followed by its checksum, so that the receiver can verify it before it passes on any of its bytes.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <boost/endian/conversion.hpp>

#include "buffer/replica_file.h"

namespace fta::buffer {

using FrameChecksum = std::array<char, 4>;
inline constexpr int64_t kFrameChecksumBytes = sizeof(FrameChecksum);

// The size of the first part of a range.
inline int64_t get_frame_payload_bytes(int64_t offset, int64_t length) {
  return std::min(length, kBlockPayloadBytes - offset % kBlockPayloadBytes);
}

inline int64_t get_framed_length(int64_t offset, int64_t length) {
  if (length == 0) return 0;
  const int64_t frame_count = (offset + length - 1) / kBlockPayloadBytes - offset / kBlockPayloadBytes + 1;
  return length + frame_count * kFrameChecksumBytes;
}

// Covers `file_id` and `offset` too, so that the response to a corrupted request is detected.
inline FrameChecksum compute_frame_checksum(FileId file_id, int64_t offset, std::string_view payload) {
  using boost::endian::native_to_little;
  const auto address = std::bit_cast<std::array<char, 16>>(
      std::array<int64_t, 2>{native_to_little(file_id.value), native_to_little(offset)});
  const uint32_t checksum = compute_crc32c(payload, compute_crc32c({address.data(), address.size()}));
  return std::bit_cast<FrameChecksum>(native_to_little(checksum));
}

}  // namespace fta::buffer
