#include <gmock/gmock.h>

#include <map>

#include "common/base64.h"
#include "common/checksum.h"
#include "common/json.h"
#include "common/parallel.h"
#include "common/path.h"
#include "common/strict_json.h"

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

TEST(Json, OnlyStrictReadingRejectsAnUnknownMember) {
  const json::value source = {{"count", 1}, {"total", 2}};
  EXPECT_TRUE(from_json<Sample>(source));
  EXPECT_EQ(from_strict_json<Sample>(source).error().message,
            "unknown member \"total\"; the members are [file_id, count, codes, totals]");
  EXPECT_EQ(from_strict_json<Sample>({{"count", 1}, {"file_id", 2}}).value().count, 1);
  EXPECT_EQ(from_strict_json<Sample>(json::array()).error().message, "expected an object");
}

TEST(Base64, DecodesEveryPaddingAndNulBytes) {
  EXPECT_EQ(decode_base64("Zm9vYg==").value(), "foob");
  const char* texts[] = {"", "AA==", "AP8=", "AP8A", "AP8AAA==", "AP8AAAA="};
  const std::string bytes("\0\xff\0\0\0", 5);
  for (size_t size = 0; size <= bytes.size(); ++size) {
    EXPECT_EQ(decode_base64(texts[size]).value(), bytes.substr(0, size));
  }
  for (const char* text : {"Z", "Zm9vYg", "Zm9!", "=="}) EXPECT_FALSE(decode_base64(text)) << text;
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

TEST(RunInParallel, VisitsEachIndexOnce) {
  std::vector<int> visit_counts(1000);
  EXPECT_TRUE(run_in_parallel(visit_counts.size(), 4, [&](size_t index) {
    ++visit_counts[index];
    return Status();
  }));
  EXPECT_THAT(visit_counts, testing::Each(1));
}

TEST(RunInParallel, StopsAtTheFirstError) {
  int call_count = 0;
  const Status status = run_in_parallel(10, 1, [&](size_t index) -> Status {
    ++call_count;
    if (index < 2) return {};
    return make_error(ErrorCode::internal, "index {}", index);
  });
  ASSERT_FALSE(status);
  EXPECT_EQ(status.error().message, "index 2");
  EXPECT_EQ(call_count, 3);
}

}  // namespace
}  // namespace fta
