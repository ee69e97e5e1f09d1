#include "cli/format.h"

#include <gtest/gtest.h>

namespace fta::cli {
namespace {

TEST(Format, BytesHaveThreeDigitsAndDecimalUnits) {
  EXPECT_EQ(format_bytes(0), "0 B");
  EXPECT_EQ(format_bytes(999), "999 B");
  EXPECT_EQ(format_bytes(1500), "1.50 kB");
  EXPECT_EQ(format_bytes(999'999), "1.00 MB");
  EXPECT_EQ(format_bytes(20e9), "20.0 GB");
  EXPECT_EQ(format_bytes(300e15), "300 PB");
}

TEST(Format, DurationsUseTheLargestUnitThatFitsTwice) {
  EXPECT_EQ(format_duration(0.42), "0.4 s");
  EXPECT_EQ(format_duration(119), "119 s");
  EXPECT_EQ(format_duration(3.5 * 3600), "3.5 h");
  EXPECT_EQ(format_duration(90 * 86'400), "90 d");
}

TEST(Format, TableAlignsColumnsAndConvertsUnits) {
  const json::value rows = json::parse(R"([{"name": "a", "live_bytes": 2000, "age_s": null},
                                           {"name": "longer", "live_bytes": 1, "age_s": 600}])");
  EXPECT_EQ(format_table(rows.as_array()),
            "NAME    LIVE     AGE\n"
            "a       2.00 kB  -\n"
            "longer  1 B      10 min\n");
}

TEST(Format, ControlCharactersAreEscaped) {
  EXPECT_EQ(escape_for_terminal("données"), "données");
  EXPECT_EQ(escape_for_terminal("a\033[2J"), R"("a\x1b[2J")");
}

TEST(Format, EscapesC1ControlsAndEachLine) {
  EXPECT_EQ(escape_for_terminal("\u00b5\u00a0m"), "\u00b5\u00a0m");
  EXPECT_EQ(escape_for_terminal("a\xc2\x9b"), R"("a\x9b")");
  EXPECT_EQ(escape_lines_for_terminal("first\n\033[2J"), "first\n\"\\x1b[2J\"");
}

}  // namespace
}  // namespace fta::cli
