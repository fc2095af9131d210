#include "client/archive/output_name.hpp"

#include <gtest/gtest.h>

#include <map>

namespace larkspur {
namespace {

using platform::NameRules;

TEST(OutputNameTest, EscapesWhatWindowsWouldReinterpret) {
  const std::map<std::string, std::string> expected_names = {
      {R"(day1\clip.mov)", "day1%5Cclip.mov"},
      {R"(..\x)", "..%5Cx"},
      {"C:x", "C%3Ax"},
      {"what?.mov", "what%3F.mov"},
      {"dot.", "dot%2E"},
      {".. ", "..%20"},
      {"line\nbreak", "line%0Abreak"},
      {"aux.txt", "%61ux.txt"},
      {"NUL .tar.gz", "%4EUL .tar.gz"},
      {"COM¹", "%43OM¹"},
      {"caf\xe9", "caf%E9"}};
  for (const auto& [name, expected] : expected_names) {
    EXPECT_EQ(get_output_name(name, NameRules::kWindows), expected);
    EXPECT_EQ(get_output_name(name, NameRules::kAnyBytes), name);
  }
}

TEST(OutputNameTest, KeepsOrdinaryNames) {
  for (const char* name : {"A001.mov", ".hidden", "100%.mov", "COM10", "console.mov", "夕日 é"}) {
    EXPECT_EQ(get_output_name(name, NameRules::kWindows), name);
  }
  EXPECT_EQ(get_output_name("a:é", NameRules::kUnicode), "a:é");
  EXPECT_EQ(get_output_name("a:\xe9", NameRules::kUnicode), "a:%E9");
}

}  // namespace
}  // namespace larkspur
