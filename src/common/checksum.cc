#include "common/checksum.h"

#include <isa-l/crc.h>
#include <libdeflate.h>

#include <climits>

#include "common/result.h"

namespace fta {

uint32_t compute_adler32(std::string_view data, uint32_t previous) {
  // libdeflate returns the initial value for a null pointer, which an empty view may hold.
  return data.empty() ? previous : libdeflate_adler32(previous, data.data(), data.size());
}

uint32_t compute_crc32c(std::string_view data, uint32_t previous) {
  FTA_CHECK(data.size() <= INT_MAX);
  auto* bytes = reinterpret_cast<unsigned char*>(const_cast<char*>(data.data()));
  return ~crc32_iscsi(bytes, static_cast<int>(data.size()), ~previous);
}

}  // namespace fta
