#include "tape/record.h"

#include <array>

namespace fta::tape {

Result<std::string_view> append_record(std::string& output, RecordType type, size_t body_bytes,
                                       const ByteSource& body) {
  const size_t record_offset = output.size();
  output.push_back(static_cast<char>(type));
  append_integer<uint32_t>(output, body_bytes);
  const size_t body_offset = output.size();
  output.resize(body_offset + body_bytes);
  FTA_TRY(body(std::span(output).subspan(body_offset)));
  append_integer(output, compute_crc32c(std::string_view(output).substr(record_offset)));
  return std::string_view(output).substr(body_offset, body_bytes);
}

void append_record(std::string& output, RecordType type, std::string_view body) {
  FTA_CHECK(append_record(output, type, body.size(), make_memory_source(body)));
}

Result<std::string_view> read_record(const ByteSource& source, RecordType type, size_t min_bytes, size_t max_bytes,
                                     std::string& buffer) {
  std::array<char, kRecordPrefixBytes> prefix_buffer{};
  FTA_TRY(source(prefix_buffer));
  const std::string_view prefix(prefix_buffer.data(), prefix_buffer.size());
  std::string_view length_field = prefix.substr(1);
  const size_t body_bytes = take_integer<uint32_t>(length_field);
  if (prefix[0] != static_cast<char>(type) || body_bytes < min_bytes || body_bytes > max_bytes) {
    return make_error(ErrorCode::corrupt,
                      "expected a record of type {} with {} to {} bytes, found type {:#04x} with {}",
                      static_cast<char>(type), min_bytes, max_bytes, static_cast<uint8_t>(prefix[0]), body_bytes);
  }
  buffer.resize(body_bytes + sizeof(uint32_t));
  FTA_TRY(source(buffer));
  const std::string_view body = std::string_view(buffer).substr(0, body_bytes);
  std::string_view checksum_field = std::string_view(buffer).substr(body_bytes);
  if (take_integer<uint32_t>(checksum_field) != compute_crc32c(body, compute_crc32c(prefix))) {
    return make_error(ErrorCode::corrupt, "CRC32C mismatch in a record of type {}", static_cast<char>(type));
  }
  return body;
}

ByteSource make_memory_source(std::string_view data) {
  return [data](std::span<char> buffer) mutable -> Status {
    if (data.size() < buffer.size()) {
      return make_error(ErrorCode::corrupt, "expected {} more bytes, found {}", buffer.size(), data.size());
    }
    data.remove_prefix(data.copy(buffer.data(), buffer.size()));
    return {};
  };
}

}  // namespace fta::tape
