#include <cmath>

#include "common/path.h"
#include "fuzz.h"
#include "gateway/header_fields.h"
#include "http/message.h"

void check_input(std::string_view input) {
  namespace gateway = fta::gateway;
  for (const int64_t size : {int64_t{0}, int64_t{1}, int64_t{100}, int64_t{1} << 50}) {
    const auto ranges = gateway::parse_byte_ranges(input, size);
    if (!ranges || !*ranges) continue;
    FTA_CHECK((*ranges)->size() <= gateway::kMaxRangeCount);
    for (const auto& [offset, length] : **ranges) FTA_CHECK(offset >= 0 && length > 0 && length <= size - offset);
  }
  if (const auto digest = http::parse_digest(input); digest && *digest) {
    FTA_CHECK(http::parse_digest(http::format_digest(**digest)).value() == *digest);
  }
  if (const auto duration_s = gateway::parse_duration_s(input))
    FTA_CHECK(std::isfinite(*duration_s) && *duration_s >= 0);
  FTA_CHECK(fta::is_printable_text(gateway::parse_collocation_hint(input)));
  FTA_CHECK(!gateway::matches_etag(input, "\"7\"", false) || gateway::matches_etag(input, "\"7\"", true));
}
