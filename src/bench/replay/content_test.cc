#include "bench/replay/content.h"

#include <gmock/gmock.h>

namespace fta::bench {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

std::string make_content(int64_t seed, int64_t offset, size_t size) {
  std::string bytes(size, '\0');
  generate_content(seed, offset, bytes);
  return bytes;
}

TEST(Content, EveryRangeAgreesWithTheWholeFile) {
  const std::string whole = make_content(7, 0, 64);
  for (int64_t offset = 0; offset < 20; ++offset) {
    for (size_t size = 0; size < 40; ++size) EXPECT_EQ(make_content(7, offset, size), whole.substr(offset, size));
  }
  EXPECT_EQ(make_content(8, 0, 4096).find(whole.substr(8, 8)), std::string::npos);
}

TEST(ContentMatcher, IdentifiesTheVersionAlsoAfterARestart) {
  ContentMatcher matcher({{1, 100}, {2, 100}});
  EXPECT_TRUE(matcher.compare_bytes(0, make_content(1, 0, 30)));
  EXPECT_TRUE(matcher.compare_bytes(0, make_content(2, 0, 33)));
  EXPECT_TRUE(matcher.compare_bytes(33, make_content(2, 33, 67)));
  EXPECT_THAT(matcher.get_matching_seeds(100), ElementsAre(2));
}

TEST(ContentMatcher, RejectsFlippedMixedSkippedAndExtraBytes) {
  std::string flipped = make_content(1, 50, 50);
  flipped.back() ^= 1;
  const std::vector<std::pair<int64_t, std::string>> second_parts = {
      {50, flipped}, {50, make_content(2, 50, 50)}, {60, make_content(1, 60, 40)}, {50, make_content(1, 50, 51)}};
  for (const auto& [offset, data] : second_parts) {
    ContentMatcher matcher({{1, 100}, {2, 100}});
    EXPECT_TRUE(matcher.compare_bytes(0, make_content(1, 0, 50)));
    EXPECT_FALSE(matcher.compare_bytes(offset, data));
  }
}

TEST(ContentMatcher, PartialDownloadMatchesNothing) {
  ContentMatcher matcher({{1, 100}});
  EXPECT_THAT(matcher.get_matching_seeds(0), IsEmpty());
  EXPECT_TRUE(matcher.compare_bytes(0, make_content(1, 0, 99)));
  EXPECT_THAT(matcher.get_matching_seeds(99), IsEmpty());
  EXPECT_THAT(matcher.get_matching_seeds(100), IsEmpty());
  EXPECT_THAT(ContentMatcher({{1, 100}, {2, 0}}).get_matching_seeds(0), ElementsAre(2));
}

}  // namespace
}  // namespace fta::bench
