#include <gmock/gmock.h>

#include <map>

#include "common/checksum.h"
#include "common/json.h"
#include "common/path.h"

namespace fta {
namespace {

using testing::HasSubstr;

struct Sample {
  FileId file_id;
  std::optional<int> count;
  std::vector<ErrorCode> codes;
  std::map<std::string, double> totals;
  FTA_FIELDS(Sample, file_id, count, codes, totals)
};

TEST(Checksum, MatchesCheckValuesWhenComputedIncrementally) {
  EXPECT_EQ(compute_crc32c("6789", compute_crc32c("12345")), 0xe3069283);
  EXPECT_EQ(compute_adler32({}, compute_adler32("6789", compute_adler32("12345"))), 0x091e01de);
}

TEST(Json, RoundTripsAllFieldTypes) {
  const std::string text = R"({"file_id":9007199254740993,"count":null,"codes":["timeout"],"totals":{"a":5E-1}})";
  EXPECT_EQ(format_json(parse_json<Sample>(text).value()), text);
}

TEST(Json, ErrorNamesTheMember) {
  EXPECT_EQ(parse_json<Sample>(R"({"codes":3})").error().message, "codes: expected an array");
}

TEST(Path, NormalizesSlashesAndKeepsOtherCharacters) {
  EXPECT_EQ(normalize_path("//a b//'é%+\"/").value(), "/a b/'é%+\"");
  EXPECT_EQ(normalize_path("//").value(), "/");
}

TEST(Path, RejectsMalformedPathsWithTheCause) {
  EXPECT_THAT(normalize_path("a").error().message, HasSubstr("start with /"));
  EXPECT_THAT(normalize_path("/a/../b").error().message, HasSubstr("\"..\""));
  EXPECT_THAT(normalize_path("/a\xc3").error().message, HasSubstr("UTF-8"));
  EXPECT_THAT(normalize_path("/a\n").error().message, HasSubstr("control character"));
  EXPECT_THAT(normalize_path("/" + std::string(256, 'a')).error().message, HasSubstr("limit is 255"));
}

TEST(Path, ContainmentUsesWholeComponents) {
  EXPECT_TRUE(is_within_directory("/a/b", "/a"));
  EXPECT_FALSE(is_within_directory("/ab", "/a"));
}

}  // namespace
}  // namespace fta
