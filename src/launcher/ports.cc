#include "launcher/ports.h"

#include <netdb.h>
#include <netinet/in.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <random>

namespace fta::launcher {
namespace {

constexpr int kBlockSize = 32;
constexpr int kLowestPort = 320 * kBlockSize;

bool is_port_free(int port) {
  const int descriptor = ::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0);
  const int is_enabled = 1;
  ::setsockopt(descriptor, SOL_SOCKET, SO_REUSEADDR, &is_enabled, sizeof(is_enabled));
  const sockaddr_in address{.sin_family = AF_INET, .sin_port = htons(port), .sin_addr = {htonl(INADDR_LOOPBACK)}};
  const bool is_free = ::bind(descriptor, reinterpret_cast<const sockaddr*>(&address), sizeof(address)) == 0;
  ::close(descriptor);
  return is_free;
}

// Returns the possible first ports in random order; those whose range avoids the ephemeral ports come first.
std::vector<int> list_candidates(int count) {
  int first_ephemeral_port = 32768;
  int last_ephemeral_port = 60999;
  std::ifstream("/proc/sys/net/ipv4/ip_local_port_range") >> first_ephemeral_port >> last_ephemeral_port;
  std::vector<int> candidates;
  for (int port = kLowestPort; port + count <= 65536; port += kBlockSize) candidates.push_back(port);
  std::shuffle(candidates.begin(), candidates.end(), std::random_device());
  std::stable_partition(candidates.begin(), candidates.end(),
                        [&](int port) { return port + count <= first_ephemeral_port || port > last_ephemeral_port; });
  return candidates;
}

}  // namespace

Result<std::unique_ptr<PortReservation>> PortReservation::reserve(int count, int preferred_port) {
  std::vector<int> candidates = list_candidates(count);
  if (preferred_port != 0) candidates.insert(candidates.begin(), preferred_port);
  for (const int port : candidates) {
    if (auto reservation = try_reserve(port, count)) return reservation;
  }
  return make_error(ErrorCode::unavailable, "no {} consecutive loopback ports are free", count);
}

PortReservation::~PortReservation() {
  for (const int descriptor : descriptors_) ::close(descriptor);
}

std::unique_ptr<PortReservation> PortReservation::try_reserve(int first_port, int count) {
  auto reservation = std::make_unique<PortReservation>();
  reservation->first_port_ = first_port;
  for (int port = first_port; port < first_port + count; ++port) {
    if (port % kBlockSize == 0) {
      const int descriptor = reservation->descriptors_.emplace_back(::socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0));
      sockaddr_un address{.sun_family = AF_UNIX};
      fmt::format_to(address.sun_path + 1, "fta-ports-{}", port);
      if (::bind(descriptor, reinterpret_cast<const sockaddr*>(&address), sizeof(address)) != 0) return nullptr;
    }
    if (!is_port_free(port)) return nullptr;
  }
  return reservation;
}

}  // namespace fta::launcher
