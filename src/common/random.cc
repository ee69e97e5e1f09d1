#include "common/random.h"

#include <openssl/rand.h>

#include <array>
#include <random>

#include "common/result.h"

namespace fta {

std::string generate_random_id() {
  std::array<unsigned char, 16> bytes{};
  FTA_CHECK(RAND_bytes(bytes.data(), bytes.size()) == 1);
  return fmt::format("{:02x}", fmt::join(bytes, ""));
}

double draw_fraction() {
  thread_local std::minstd_rand generator(std::random_device{}());
  return std::uniform_real_distribution<>()(generator);
}

}  // namespace fta
