#include "archive/path_patterns.hpp"

#include <gtest/gtest.h>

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
       {"x.tmp", "b/c/x.tmp", "MISC", "MISC/x", "b/Proxy/x", "b/CLIP/1.xml", "a/z", "a/b/c/z"}) {
    EXPECT_TRUE(patterns.matches(path)) << path;
  }
  for (const char* path : {"", "x.tmp2", "b/MISC", "Proxy", "CLIP/b/1.xml", "b/a/z", "a"}) {
    EXPECT_FALSE(patterns.matches(path)) << path;
  }
  EXPECT_TRUE(patterns.matches("Proxy", true));
  EXPECT_FALSE(PathPatterns({"*", "**", "", "/"}).matches("", true));
}

TEST(PathPatternsTest, IgnoresNormalizationForm) {
  EXPECT_TRUE(PathPatterns({"Sc\u00e8ne*"}).matches("Sce\u0300ne.mov"));
  EXPECT_TRUE(PathPatterns({"Sce\u0300ne*"}).matches("Sc\u00e8ne.mov"));
}

}  // namespace
}  // namespace larkspur
