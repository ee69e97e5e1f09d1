#include "common/host_patterns.h"

#include <gtest/gtest.h>

namespace fta {
namespace {

TEST(HostPatterns, MatchWholeNamesWithOrWithoutAPort) {
  for (const char* hosts : {"peer.test", "other.test, PEER.test:8443", "*.TEST", "p*.test:8443", "*", "peer.test:*"}) {
    EXPECT_TRUE(check_host_patterns(hosts)) << hosts;
    EXPECT_TRUE(matches_host_patterns(hosts, "peer.test", 8443)) << hosts;
  }
  for (const char* hosts : {"", ",", "test", "peer", "a.peer.test", "peer.test:844", "peer.test:443", "*.peer.test",
                            "*.tes", "*.test:443", "peer*r.test"}) {
    EXPECT_FALSE(matches_host_patterns(hosts, "peer.test", 8443)) << hosts;
  }
  EXPECT_TRUE(matches_host_patterns("[::1]:80", "::1", 80));
  EXPECT_TRUE(matches_host_patterns("[::1]", "::1", 80));
  EXPECT_TRUE(matches_host_patterns("*.site.test", "pool.disk.site.test", 80));
  EXPECT_FALSE(matches_host_patterns("*.site.test", "othersite.test", 80));
}

TEST(HostPatterns, RefuseAWildcardWithoutADomainAndAUrl) {
  for (const char* hosts : {"10.0.0.*", "*.0.0.1", "peer.*", "peer*", "*.*.test", "*.", "https://peer.test", "a;b"}) {
    EXPECT_FALSE(check_host_patterns(hosts)) << hosts;
  }
}

}  // namespace
}  // namespace fta
