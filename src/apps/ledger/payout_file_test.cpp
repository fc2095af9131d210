#include "apps/ledger/payout_file.hpp"

#include <gmock/gmock.h>

#include <regex>

#include "protocol/types.hpp"

namespace larkspur::ledger_app {
namespace {

using testing::HasSubstr;

std::string make_csv() {
  return fmt::format(
      "account,amount,reference,payout_number,payout_total\n{},30,2027-01,4,42\n"
      "{},12,2027-01,4,42\n",
      AccountId{{{1}}}.to_text(), AccountId{{{2}}}.to_text());
}

std::string replace_all(const std::string& text, const char* pattern, const char* replacement) {
  return std::regex_replace(text, std::regex(pattern), replacement);
}

TEST(PayoutFileTest, ReadsFileAsSpreadsheetSavesIt) {
  const std::string quoted = replace_all(make_csv() + ",,,,\n", "[^,\n]+", "\"$&\"");
  const std::string saved =
      "\xEF\xBB\xBF" + replace_all(replace_all(quoted, ",", ";"), "\n", "\r\n");
  EXPECT_EQ(PayoutFile::from_csv(saved).value().to_csv(), make_csv());
}

TEST(PayoutFileTest, NamesCauseOfDamage) {
  const auto get_message = [](const char* pattern, const char* replacement) {
    return PayoutFile::from_csv(replace_all(make_csv(), pattern, replacement)).error().message;
  };
  EXPECT_THAT(get_message("\n02.*", ""), HasSubstr("add up to 30"));
  EXPECT_THAT(get_message("\n02", "\n03"), HasSubstr("checksum"));
  EXPECT_THAT(get_message("12,2027-01", "12,2027-02"), HasSubstr("another payout"));
  EXPECT_THAT(get_message("^account", "name"), HasSubstr("first line"));
}

}  // namespace
}  // namespace larkspur::ledger_app
