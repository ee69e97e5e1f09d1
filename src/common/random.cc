#include "common/random.h"

#include <openssl/rand.h>

#include <array>

#include "common/result.h"

namespace fta {

std::string generate_random_id() {
  std::array<unsigned char, 16> bytes{};
  FTA_CHECK(RAND_bytes(bytes.data(), bytes.size()) == 1);
  return fmt::format("{:02x}", fmt::join(bytes, ""));
}

}  // namespace fta
