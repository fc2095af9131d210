#include "client/home/pasted_text.hpp"

#include <gtest/gtest.h>

namespace larkspur {
namespace {

const Link kLink{{.offset = 5, .length = 100}};

Result<LinkPath> parse_pattern(std::string_view pattern) {
  return parse_pasted_link(fmt::format(fmt::runtime(pattern), kLink.to_text()));
}

TEST(PastedText, IgnoresCharactersAroundLink) {
  for (const auto* pattern :
       {"{}\u00a0", "\u200b{}", "{}.", "<{}>", "\"{}\",", "http://[::1]:80/{}/"}) {
    const LinkPath location = parse_pattern(pattern).value();
    EXPECT_EQ(location.link, kLink) << pattern;
    EXPECT_EQ(location.path, "") << pattern;
  }
}

TEST(PastedText, DecodesPathOnlyInUrl) {
  EXPECT_EQ(parse_pattern("<https://example.org/media/{}/A%201.mov?download>.")->path, "A 1.mov");
  EXPECT_EQ(parse_pattern("<{}/A%201 (2)>")->path, "A%201 (2)");
  EXPECT_EQ(parse_pattern("https://example.org/x{}").error().code, ErrorCode::kInvalidLink);
}

TEST(PastedText, KeepsEveryCharacterOfThePath) {
  for (const std::string path : {"a \u2013 b", "a  b", "\u201cb\u201d", "\uff21", "a\u200cb",
                                 "a<b>/c", "a<b>", "a -> b", "\u2764\ufe0f"}) {
    for (const std::string& pattern :
         {"{}/" + path, "<{}>/" + path, "<{}/" + path + ">.", "http://host/{}/" + path + "\u00a0\n",
          "<http://host/{}/>" + path, "127.0.0.1:8080/{}/" + path + "?format=zip"}) {
      EXPECT_EQ(parse_pattern(pattern).value().path, path) << pattern;
    }
  }
}

TEST(PastedText, RefusesTextThatMayBePartOfThePath) {
  for (const auto* pattern :
       {"http://host/{}/#1 selects", "http://host/{}/Why?", "<{}/Day>2",
        "http://host/{}/Who? Me/a.mov", "http://host/{}/100%", "<{}> /Press"}) {
    EXPECT_FALSE(parse_pattern(pattern)) << pattern;
  }
}

TEST(PastedText, RecognizesKeyInOptionAndDamagedLink) {
  const std::string word(60, 'A');
  for (const std::string& argument :
       {"--into=lark2" + word + "/Day01", "lark2?" + word,
        "--recovery-key=LARKSPUR-SECRET-1" + word, "--into=http://host/lark2" + word})
    EXPECT_TRUE(may_disclose_key(argument)) << argument;
  EXPECT_FALSE(may_disclose_key("--home=/home/user/.local/share/larkspur/" + word));
}

}  // namespace
}  // namespace larkspur
