#include "client/archive/link.hpp"

#include "client/archive/archive_fixture.hpp"

namespace larkspur {
namespace {

Link make_link() {
  SeededRandom random(1);
  return {{{random.generate_id<ChunkAddress>(), 3}, 700'000, 300, random.generate_id<CipherKey>()}};
}

TEST(LinkTest, IsOneUrlSafeWord) {
  const std::string text = make_link().to_text();
  EXPECT_THAT(text, testing::MatchesRegex("lark1[A-Za-z0-9_-]{100}"));
  EXPECT_EQ(Link::from_text(text), make_link());
}

TEST(LinkTest, AcceptsPastedText) {
  const std::string text = make_link().to_text();
  EXPECT_EQ(
      Link::from_text("\xEF\xBB\xBF  " + text.substr(0, 72) + "\r\n" + text.substr(72) + "\r\n"),
      make_link());
  EXPECT_EQ(LinkPath::from_text(" " + text + "/a b/c")->path, "a b/c");
}

TEST(LinkTest, RejectsEveryChangedCharacterAndTruncation) {
  const std::string text = make_link().to_text();
  for (size_t index = 0; index < text.size(); ++index) {
    std::string changed = text;
    changed[index] = changed[index] == 'A' ? 'B' : 'A';
    EXPECT_EQ(get_outcome(Link::from_text(changed)), "invalid_link") << index;
    EXPECT_EQ(get_outcome(Link::from_text(text.substr(0, index))), "invalid_link") << index;
  }
}

TEST(LinkTest, RefusesNewerVersion) {
  EXPECT_EQ(get_outcome(Link::from_text("lark3anything")), "unsupported_version");
}

}  // namespace
}  // namespace larkspur
