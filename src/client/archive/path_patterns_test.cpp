#include "client/archive/path_patterns.hpp"

#include <gtest/gtest.h>

#include <array>

namespace larkspur {
namespace {

TEST(PathPatternsTest, GlobMatchesCharactersAndSets) {
  for (const char* pattern : {"*", "sc?ne [1].mov", "*.mov*", "sc[à-ï]ne*", "[!a-r]*.[lm]ov"}) {
    EXPECT_TRUE(matches_glob(pattern, "scène 1.mov")) << pattern;
  }
  for (const char* pattern : {"", "*.MOV", "sc??ne*", "sc[a-z]ne*", "[!s]*", "*.mo", "[s*"}) {
    EXPECT_FALSE(matches_glob(pattern, "scène 1.mov")) << pattern;
  }
  EXPECT_TRUE(matches_glob("take [1].mov", "take [1].mov"));
  EXPECT_FALSE(matches_glob("*a*a*a*a*a*a*a*a*a*a*a*a*b", std::string(255, 'a')));
}

TEST(PathPatternsTest, FollowsRsyncRules) {
  const PathPatterns patterns({"*.tmp", "/MISC", "Proxy/", "CLIP/*.xml", "/a/**/z"});
  for (const char* path :
       {"x.tmp", "b/c/x.tmp", "MISC", "MISC/x", "b/Proxy/x", "b/CLIP/1.xml", "a/b/z", "a/b/c/z"}) {
    EXPECT_TRUE(patterns.matches(path)) << path;
  }
  for (const char* path : {"", "x.tmp2", "b/MISC", "Proxy", "CLIP/b/1.xml", "b/a/z", "a", "a/z"}) {
    EXPECT_FALSE(patterns.matches(path)) << path;
  }
  EXPECT_TRUE(patterns.matches("Proxy", true));
  EXPECT_FALSE(PathPatterns({"*", "**", "", "/"}).matches("", true));
}

TEST(PathPatternsTest, IgnoresNormalizationForm) {
  EXPECT_TRUE(PathPatterns({"Sc\u00e8ne*"}).matches("Sce\u0300ne.mov"));
  EXPECT_TRUE(PathPatterns({"Sce\u0300ne*"}).matches("Sc\u00e8ne.mov"));
}

TEST(PathPatternsTest, WildcardsAndEscapesAreThoseOfRsync) {
  const std::vector<std::array<const char*, 3>> cases = {
      // The pattern, a path that it matches, and one that it does not.
      {"CLIPS/**/*.mov", "x/CLIPS/a/b/1.mov", "CLIPS/1.mov"},
      {"/CLIPS/**.mov", "CLIPS/a/1.mov", "x/CLIPS/1.mov"},
      {"**/1.mov", "1.mov", "a1.mov"},
      {"***/1.mov", "1.mov", "a1.mov"},
      {"a**z", "x/ab/yz", "xa/z"},
      {"a?b", "a-b", "a/b"},
      {"a[!x]b", "a-b", "a/b"},
      {"C[[:digit:]x].mov", "C7.mov", "Cd.mov"},
      {"[]-]", "-", "a"},
      {R"(take\*)", "take*", "take1"},
      {R"(a\b)", R"(a\b)", "ab"},
      {"dir/***", "dir/a/b", "dir"},
      {"dir/**", "dir/a/b", "dir"}};
  for (const auto& [pattern, matching_path, other_path] : cases) {
    EXPECT_TRUE(PathPatterns({pattern}).matches(matching_path)) << pattern;
    EXPECT_FALSE(PathPatterns({pattern}).matches(other_path)) << pattern;
  }
  EXPECT_TRUE(PathPatterns({"dir/***"}).matches("dir", true));
  EXPECT_TRUE(PathPatterns({"/a/**.mov"}).may_match_below("a/b"));
  EXPECT_FALSE(PathPatterns({"/a/*.mov"}).may_match_below("a/b"));
  EXPECT_FALSE(PathPatterns({"/"}).is_empty()) << "--include / must not select everything";
}

TEST(PathPatternsTest, GitignoreAnchorsAndSkipsComponents) {
  const PathPatterns patterns({"a/**/z"}, PatternSyntax::kGitignore);
  for (const char* path : {"a/z", "a/b/c/z"}) EXPECT_TRUE(patterns.matches(path)) << path;
  for (const char* path : {"b/a/z", "a/bz"}) EXPECT_FALSE(patterns.matches(path)) << path;
}

}  // namespace
}  // namespace larkspur
