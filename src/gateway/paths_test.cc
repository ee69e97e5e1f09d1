#include "gateway/paths.h"

#include <gtest/gtest.h>

namespace fta::gateway {
namespace {

TEST(JsonPath, DecodesOnce) {
  EXPECT_EQ(parse_json_path("//a%20b/c+d \"e\"/").value(), "/a b/c+d \"e\"");
  EXPECT_EQ(parse_json_path("/a%2520b").value(), "/a%20b");
}

TEST(JsonPath, IsLiteralIfItCannotBeDecoded) {
  for (const char* path : {"/100%", "/a%20b/100%.txt", "/50%de", "/50%00"})
    EXPECT_EQ(parse_json_path(path).value(), path);
}

TEST(JsonPath, ValidatesTheDecodedPath) {
  for (const char* path : {"", "a", "/a/%2e%2e/b", "/a\nb"}) EXPECT_FALSE(parse_json_path(path)) << path;
}

TEST(UrlPath, DropsTheAuthorityAndTheQuery) {
  EXPECT_EQ(parse_url_path("https://127.0.0.1:8443//a%20b/[c]+?d=/e").value(), "/a b/[c]+");
  EXPECT_EQ(parse_url_path("/a/http://b").value(), "/a/http:/b");
  for (const char* url : {"", "a/b", "/100%", "http://127.0.0.1"}) EXPECT_FALSE(parse_url_path(url)) << url;
}

TEST(ReservedPrefix, MatchesWholeComponents) {
  EXPECT_FALSE(check_not_reserved("/api"));
  EXPECT_FALSE(check_not_reserved("/ui/a"));
  for (const char* path : {"/", "/apiary", "/a/api"}) EXPECT_TRUE(check_not_reserved(path)) << path;
}

}  // namespace
}  // namespace fta::gateway
