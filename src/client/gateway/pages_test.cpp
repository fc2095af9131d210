#include "client/gateway/pages.hpp"

#include <gmock/gmock.h>

#include "client/gateway/media_type.hpp"

namespace larkspur::gateway {
namespace {

TEST(MediaTypeTest, ServesMarkupAsPlainText) {
  EXPECT_EQ(get_media_type("A001.MOV"), "video/quicktime");
  EXPECT_THAT(get_media_type("page.html"), testing::StartsWith("text/plain"));
  EXPECT_EQ(get_media_type("page.xhtml"), "application/octet-stream");
}

TEST(PagesTest, EscapesNames) {
  EXPECT_THAT(
      DirectoryPageRenderer({"card"}, {}).render_item({.metadata = {.name = "\"><b>\n\xff"}}),
      testing::HasSubstr(R"(<a href="%22%3E%3Cb%3E%0A%FF">&#34;&#62;&#60;b&#62;\x0a\xff</a>)"));
}

}  // namespace
}  // namespace larkspur::gateway
