// Parsers and formatters for the header fields and parameters of the public API. No I/O.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/ids.h"

namespace fta::gateway {

// ROOT's vector reads have up to 1,024 ranges.
inline constexpr size_t kMaxRangeCount = 2048;

struct ByteRange {
  int64_t offset = 0;
  int64_t length = 0;
  friend bool operator==(const ByteRange&, const ByteRange&) = default;
};

// Returns the satisfiable ranges of a Range field in the order requested: an empty list means 416. Returns nullopt if
// the field must be ignored (absent, malformed, or another unit), and invalid_argument beyond kMaxRangeCount.
Result<std::optional<std::vector<ByteRange>>> parse_byte_ranges(std::string_view field, int64_t file_size);

// True if an If-Match or If-None-Match field is "*" or lists `etag`.
bool matches_etag(std::string_view field, std::string_view etag, bool accepts_weak);

// Parses an ISO 8601 duration such as P1DT12H. A year is 365 days and a month is 30.
Result<double> parse_duration_s(std::string_view text);

// Returns the collocation hints of an ArchiveMetadata field (base64 JSON) as one printable key, coarsest level first.
// The field is optional advice, so the key is empty if it is malformed.
std::string parse_collocation_hint(std::string_view field);

}  // namespace fta::gateway
