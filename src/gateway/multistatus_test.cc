#include "gateway/multistatus.h"

#include <gtest/gtest.h>

#include <pugixml.hpp>

namespace fta::gateway {
namespace {

TEST(Multistatus, IsWellFormedForAnyName) {
  const std::string xml = fmt::format(
      "{}{}{}{}", kMultistatusStart, format_response_element("/a b", {.is_directory = true}),
      format_response_element("/a b/<x>&\"", {.file_id = FileId{7}, .size = 5'000'000'000}), kMultistatusEnd);
  pugi::xml_document document;
  ASSERT_TRUE(document.load_string(xml.c_str()));
  const pugi::xml_node directory = document.document_element().first_child();
  EXPECT_STREQ(directory.child_value("D:href"), "/a%20b/");
  EXPECT_TRUE(directory.first_element_by_path("D:propstat/D:prop/D:resourcetype/D:collection"));
  const pugi::xml_node file = directory.next_sibling();
  EXPECT_STREQ(file.child_value("D:href"), "/a%20b/%3Cx%3E&%22");
  EXPECT_STREQ(file.first_element_by_path("D:propstat/D:prop/D:getcontentlength").child_value(), "5000000000");
}

TEST(PropfindBody, MustBeEmptyOrAPropfindDocument) {
  EXPECT_TRUE(check_propfind_body(""));
  EXPECT_TRUE(check_propfind_body(R"(<x:propfind xmlns:x="DAV:"><x:allprop/></x:propfind>)"));
  EXPECT_FALSE(check_propfind_body("<propfind>"));
  EXPECT_FALSE(check_propfind_body("<other/>"));
}

}  // namespace
}  // namespace fta::gateway
