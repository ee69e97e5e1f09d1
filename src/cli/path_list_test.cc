#include "cli/path_list.h"

#include <gmock/gmock.h>

namespace fta::cli {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

TEST(PathList, AcceptsListsAsEditorsSaveThem) {
  for (const char* text : {"/a\n/b c\n", "/a\r\n/b c", "/a\r/b c\r", "\xEF\xBB\xBF/a\r\n\r\n \t\r\n/b c\r\n",
                           "# run 7\n  /a\n\t//b c/\n"}) {
    EXPECT_THAT(parse_path_list(text, "list").value(), ElementsAre("/a", "/b c")) << text;
  }
}

TEST(PathList, KeepsCharactersThatCanBelongToAName) {
  EXPECT_THAT(parse_path_list("/a \n/100%+#\"\n", "list").value(), ElementsAre("/a ", "/100%+#\""));
}

TEST(PathList, ErrorNamesTheLine) {
  EXPECT_THAT(parse_path_list("/a\r\n\r\nb\r\n", "list").error().message, HasSubstr("list, line 3: path \"b\""));
  EXPECT_THAT(parse_path_list(std::string_view("\xFF\xFE/\0a\0", 6), "list").error().message, HasSubstr("UTF-8"));
}

}  // namespace
}  // namespace fta::cli
