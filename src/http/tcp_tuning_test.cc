#include "http/tcp_tuning.h"

#include <gtest/gtest.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <unistd.h>

#include <array>

namespace fta::http {
namespace {

std::string get_algorithm(int descriptor) {
  std::array<char, 32> name{};
  socklen_t size = name.size() - 1;
  EXPECT_EQ(getsockopt(descriptor, IPPROTO_TCP, TCP_CONGESTION, name.data(), &size), 0);
  return name.data();
}

TEST(TcpTuningTest, RestoresTheDefaultAlgorithmWithoutAShortRoundTrip) {
  const int descriptor = socket(AF_INET, SOCK_STREAM, 0);
  const std::string default_algorithm = get_algorithm(descriptor);
  tune_new_socket(descriptor);
  EXPECT_EQ(get_algorithm(descriptor), default_algorithm.starts_with("bbr") ? "reno" : default_algorithm);
  tune_connection(descriptor);
  EXPECT_EQ(get_algorithm(descriptor), default_algorithm);
  close(descriptor);
}

}  // namespace
}  // namespace fta::http
