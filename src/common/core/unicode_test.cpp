#include "common/core/unicode.hpp"

#include <gtest/gtest.h>

namespace larkspur {
namespace {

TEST(Unicode, ComposesAndFoldsNames) {
  EXPECT_EQ(normalize_unicode("Sce\u0300ne.MOV"), "Sc\u00e8ne.MOV");
  EXPECT_EQ(fold_case("SCE\u0300NE Stra\u00dfe"), "sc\u00e8ne strasse");
  EXPECT_EQ(fold_case("A001.MOV"), "a001.mov");
}

TEST(Unicode, PreservesBytesThatAreNotUtf8) {
  EXPECT_EQ(normalize_unicode("caf\xe9"), "caf\xe9");
  EXPECT_EQ(fold_case("CAF\xe9"), "caf\xe9");
  EXPECT_EQ(clean_pasted_text(" caf\xe9 "), "caf\xe9");
}

TEST(Unicode, CleansPastedText) {
  EXPECT_EQ(clean_pasted_text("\ufeff INV\u20132027\u200b \t\r\n\uff11\u00ad2\u00a0"),
            "INV-2027 12");
  EXPECT_EQ(clean_pasted_text(""), "");
}

TEST(Unicode, CleansPastedTokens) {
  for (const auto* text : {"<ab-cd>.", "\u201cab\u2011cd\u201d,", "(a b-\r\n c\u200bd)\u00a0"}) {
    EXPECT_EQ(clean_pasted_token(text), "ab-cd") << text;
  }
  EXPECT_EQ(clean_pasted_token("<.>"), "");
}

}  // namespace
}  // namespace larkspur
