#include "gateway/third_party_copy.h"

#include <gtest/gtest.h>

namespace fta::gateway {
namespace {

TEST(AllowedHosts, MatchWholeNamesWithOrWithoutAPort) {
  const http::Url url{.host = "peer.test", .port = 8443};
  for (const char* hosts : {"peer.test", "other.test, PEER.test:8443"})
    EXPECT_TRUE(is_host_allowed(url, hosts)) << hosts;
  for (const char* hosts : {"", ",", "test", "peer", "a.peer.test", "peer.test:844", "peer.test:443"}) {
    EXPECT_FALSE(is_host_allowed(url, hosts)) << hosts;
  }
  EXPECT_TRUE(is_host_allowed({.host = "::1", .port = 80}, "[::1]:80"));
}

}  // namespace
}  // namespace fta::gateway
