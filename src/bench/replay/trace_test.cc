#include "bench/replay/trace.h"

#include <gmock/gmock.h>

#include <sstream>

namespace fta::bench {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

constexpr const char* kHeader = "{\"version\":1,\"cluster\":{}}\n";

Result<Trace> parse_text(const std::string& text) {
  std::istringstream input(text);
  return parse_trace(input);
}

std::string get_error_message(const std::string& text) {
  const Result<Trace> trace = parse_text(text);
  return trace ? "no error" : trace.error().message;
}

TEST(Trace, ReadsEveryOperationInTimeOrder) {
  const Trace trace = parse_text(R"({"version":1,"cluster":{"drives":4,"flush_s":0.3,"preload_capacity_bytes":9}}
      {"op":"preload","path":"/a//old","size":5,"tape":2}
      {"t":6,"op":"kill","role":"catalog","restart_after_s":1.5}
      {"t":1,"op":"put","user":"daq","path":"/a/new","size":0}
      {"t":1,"op":"recall","user":"u","paths":["/a/old","/a/new","/a//old"]}
      {"t":2,"op":"get","user":"u","path":"/a/new"}
      {"t":3,"op":"delete","user":"u","paths":[]}
      {"t":4,"op":"delete_prefix","user":"u","path":"/a/"}
      {"t":5,"op":"set_drives_up","count":3})")
                          .value();
  const std::map<std::string, std::string> expected_settings = {
      {"drives", "4"}, {"flush_s", "0.3"}, {"libraries", "2"}, {"reclaim_deadline_s", "600"}};
  EXPECT_EQ(trace.settings, expected_settings);
  EXPECT_EQ(trace.preload_capacity_bytes, 9);
  EXPECT_EQ(trace.preloads.at(0).path, "/a/old");
  ASSERT_EQ(trace.operations.size(), 7);
  EXPECT_EQ(trace.operations[0].line_number, 4);
  EXPECT_THAT(trace.operations[1].paths, ElementsAre("/a/old", "/a/new"));
  EXPECT_THAT(trace.operations[4].paths, ElementsAre("/a"));
  EXPECT_EQ(trace.operations[5].drive_count, 3);
  EXPECT_EQ(trace.operations[6].role, Role::catalog);
  EXPECT_TRUE(trace.has_faults());
}

TEST(Trace, AcceptsByteOrderMarkCrlfAndBlankLines) {
  const Result<Trace> trace = parse_text(
      "\xEF\xBB\xBF{\"version\":1,\"cluster\":{}}\r\n\r\n{\"t\":0,\"op\":\"set_drives_up\",\"count\":0}\r\n");
  EXPECT_EQ(trace.value().operations.at(0).line_number, 3);
}

TEST(Trace, ErrorNamesLineAndCause) {
  const auto get_line_error = [](const std::string& line) { return get_error_message(kHeader + line); };
  EXPECT_EQ(get_error_message(""), "line 1: the trace is empty");
  EXPECT_EQ(get_error_message(R"({"version":2,"cluster":{}})"), "line 1: version is 2, expected 1");
  EXPECT_THAT(get_error_message(R"({"op":"get"})"), HasSubstr("line 1: expected the header"));
  EXPECT_THAT(get_error_message(R"({"version":1,"cluster":{"drivs":2}})"), HasSubstr("drivs"));
  EXPECT_THAT(get_error_message(R"({"version":1,"cluster":{"preload_capacity_bytes":3e56}})"), HasSubstr("0 to 1e18"));
  EXPECT_THAT(get_line_error("\n{"), HasSubstr("line 3: malformed JSON"));
  EXPECT_EQ(get_line_error(R"({"t":0,"op":"copy"})"), "line 2: unknown op \"copy\"");
  EXPECT_EQ(get_line_error(R"({"t":0,"op":"put","user":"u","path":"/a"})"), "line 2: size is missing");
  EXPECT_THAT(get_line_error(R"({"t":-1,"op":"get","user":"u","path":"/a"})"), HasSubstr("t must not be negative"));
  EXPECT_THAT(get_line_error(R"({"t":0,"op":"get","user":"u","path":"/a/../b"})"), HasSubstr("line 2: "));
  const std::string preload = "{\"op\":\"preload\",\"path\":\"/a\",\"size\":1,\"tape\":0}\n";
  EXPECT_EQ(get_line_error(preload + preload), "line 3: /a is already preloaded");
}

}  // namespace
}  // namespace fta::bench
