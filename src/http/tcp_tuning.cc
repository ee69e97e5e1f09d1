#include "http/tcp_tuning.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>
#include <unistd.h>

#include <array>
#include <string>

namespace fta::http {
namespace {

constexpr uint32_t kMaxShortRoundTripUs = 100;
constexpr size_t kMaxAlgorithmNameBytes = 16;

const std::string& get_default_algorithm() {
  static const std::string algorithm = [] {
    std::array<char, kMaxAlgorithmNameBytes + 1> name{};
    socklen_t size = kMaxAlgorithmNameBytes;
    const int descriptor = socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0);
    getsockopt(descriptor, IPPROTO_TCP, TCP_CONGESTION, name.data(), &size);
    close(descriptor);
    return std::string(name.data());
  }();
  return algorithm;
}

void replace_bbr(int descriptor, std::string_view algorithm) {
  if (!get_default_algorithm().starts_with("bbr")) return;
  setsockopt(descriptor, IPPROTO_TCP, TCP_CONGESTION, algorithm.data(), algorithm.size());
}

}  // namespace

void tune_new_socket(int descriptor) { replace_bbr(descriptor, "reno"); }

void tune_connection(int descriptor) {
  tcp_info state{};
  socklen_t size = sizeof state;
  getsockopt(descriptor, IPPROTO_TCP, TCP_INFO, &state, &size);
  if (state.tcpi_rtt == 0 || state.tcpi_rtt > kMaxShortRoundTripUs) replace_bbr(descriptor, get_default_algorithm());
}

}  // namespace fta::http
