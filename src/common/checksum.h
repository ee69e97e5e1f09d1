// Incremental checksums.
#pragma once

#include <cstdint>
#include <string_view>

namespace fta {

inline constexpr uint32_t kInitialAdler32 = 1;

// Extends `previous` (the checksum of the preceding bytes) over `data`.
uint32_t compute_adler32(std::string_view data, uint32_t previous = kInitialAdler32);
uint32_t compute_crc32c(std::string_view data, uint32_t previous = 0);

}  // namespace fta
