#include "gateway/path_lists.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <latch>

namespace fta::gateway {
namespace {

TEST(PathListsTest, EveryPartIsChargedToTheCallingUser) {
  const catalog::UserScope user_scope("alice");
  std::latch running_parts(3);  // So each part has its own thread.
  EXPECT_TRUE(process_in_parts(3 * kPartPathCount, [&](size_t, size_t) {
    running_parts.arrive_and_wait();
    EXPECT_EQ(catalog::UserScope::get_current_user(), "alice");
    return Status();
  }));
}

TEST(PathListsTest, LargeItemsMakeShortParts) {
  std::vector<size_t> ends_by_begin(5);
  const auto record_part = [&](size_t begin, size_t end) {
    ends_by_begin[begin] = end;
    return Status();
  };
  EXPECT_TRUE(process_in_parts(5, record_part, [](size_t) { return 3 << 20; }));
  EXPECT_THAT(ends_by_begin, testing::ElementsAre(2, 0, 4, 0, 5));
}

// Returns the items separated by spaces, or the error's message.
std::string format_items(const std::string& body) {
  std::string text;
  const auto size = parse_items(body, {"paths", 3}, [&](const json::value& item, bool is_truncated) {
    text += (is_truncated ? "truncated" : json::serialize(item)) + " ";
    return Status();
  });
  return size ? text : size.error().message;
}

TEST(PathListsTest, ParsesOnlyTheItemsOfTheList) {
  EXPECT_EQ(format_items(R"({"a": [{"paths": [1]}], "paths": ["/a\n", {"b": [null, true, -1]}, []], "c": [2]})"),
            R"("/a\n" {"b":[null,true,-1]} [] )");
  const std::vector<std::string> values(kMaxItemValueCount, R"({"a": ["b"]})");
  EXPECT_EQ(format_items(fmt::format(R"({{"paths": [[{}], 7]}})", fmt::join(values, ","))), "truncated 7 ");
  for (const auto& [body, cause] : {std::pair(R"({"paths": [1, 2, 3, 4]})", "the limit is 3"),
                                    {R"({"paths": {"a": []}})", "array"},
                                    {"[[1]]", "array"},
                                    {R"({"paths": [], "paths": []})", "repeated"},
                                    {R"({"paths": [1)", "malformed"},
                                    {R"({"paths": []} 1)", "malformed"},
                                    {"", "malformed"}}) {
    EXPECT_THAT(format_items(body), testing::HasSubstr(cause)) << body;
  }
}

}  // namespace
}  // namespace fta::gateway
