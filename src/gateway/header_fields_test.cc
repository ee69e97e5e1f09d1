#include "gateway/header_fields.h"

#include <gtest/gtest.h>

namespace fta::gateway {
namespace {

using Ranges = std::vector<ByteRange>;

std::optional<Ranges> parse_ranges_of_100_bytes(std::string_view field) {
  return parse_byte_ranges(field, 100).value();
}

TEST(ByteRanges, ClampsToTheFileAndKeepsTheOrder) {
  EXPECT_EQ(parse_ranges_of_100_bytes("bytes=0-0"), (Ranges{{0, 1}}));
  EXPECT_EQ(parse_ranges_of_100_bytes("bytes=90-, -5,10-19"), (Ranges{{90, 10}, {95, 5}, {10, 10}}));
  EXPECT_EQ(parse_ranges_of_100_bytes("Bytes=-500"), (Ranges{{0, 100}}));
  EXPECT_EQ(parse_ranges_of_100_bytes("bytes=99-99999999999999999999999"), (Ranges{{99, 1}}));
}

TEST(ByteRanges, DropsUnsatisfiableRanges) {
  EXPECT_EQ(parse_ranges_of_100_bytes("bytes=100-,-0,200-300,99999999999999999999999-"), Ranges{});
  EXPECT_EQ(parse_ranges_of_100_bytes("bytes=100-200,1-2"), (Ranges{{1, 2}}));
  EXPECT_EQ(parse_byte_ranges("bytes=0-,0-0,-1", 0).value(), Ranges{});
}

TEST(ByteRanges, IgnoresMalformedFields) {
  for (const char* field : {"", "bytes=", "lines=1-2", "bytes=-", "bytes=5", "bytes=5-4", "bytes=1-2,x", "bytes=--1"}) {
    EXPECT_EQ(parse_ranges_of_100_bytes(field), std::nullopt) << field;
  }
}

TEST(ByteRanges, LimitsTheRangeCount) {
  std::string field = "bytes=";
  for (size_t index = 0; index < kMaxRangeCount; ++index) field += "1-2,";
  EXPECT_TRUE(parse_byte_ranges(field, 100));
  EXPECT_FALSE(parse_byte_ranges(field + "1-2", 100));
}

TEST(Etag, ComparesStronglyOrWeakly) {
  const std::string etag = R"("7")";
  EXPECT_TRUE(matches_etag(R"("6", "7")", etag, false));
  EXPECT_TRUE(matches_etag("*", etag, false));
  EXPECT_TRUE(matches_etag(R"(W/"7")", etag, true));
  EXPECT_FALSE(matches_etag(R"(W/"7")", etag, false));
  EXPECT_FALSE(matches_etag(R"("77")", etag, true));
}

TEST(Duration, AddsUpComponents) {
  EXPECT_EQ(parse_duration_s("PT1.5S").value(), 1.5);
  EXPECT_EQ(parse_duration_s("P2W").value(), 14 * 86'400);
  EXPECT_EQ(parse_duration_s("P1Y1M1DT1H1M1S").value(), 396 * 86'400 + 3661);
}

TEST(Duration, RejectsMalformedText) {
  for (const char* text : {"", "P", "PT", "P1DT", "3600", "P1H", "PT1D", "PT1S1M", "P1D1D", "P-1D", "PinfD", "P1"}) {
    EXPECT_FALSE(parse_duration_s(text)) << text;
  }
}

TEST(CollocationHint, OrdersTheLevels) {
  // {"collocation_hints":{"1":"raw","0":"run7"}}
  EXPECT_EQ(parse_collocation_hint("eyJjb2xsb2NhdGlvbl9oaW50cyI6eyIxIjoicmF3IiwiMCI6InJ1bjcifX0="),
            R"(["run7","raw"])");
}

TEST(CollocationHint, IsEmptyForMalformedMetadata) {
  for (const char* field : {"", "not base64!", "bm90IGpzb24=", "e30=", "WzFd"}) {
    EXPECT_EQ(parse_collocation_hint(field), "") << field;
  }
}

}  // namespace
}  // namespace fta::gateway
