#include "ledger/app/payout_file.hpp"

#include <gmock/gmock.h>

#include <regex>

#include "common/protocol/types.hpp"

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
  EXPECT_EQ(PayoutFile::from_csv(saved).value().to_csv({}), make_csv());
}

TEST(PayoutFileTest, NamesCauseOfDamage) {
  const auto get_message = [](const char* pattern, const char* replacement) {
    return PayoutFile::from_csv(replace_all(make_csv(), pattern, replacement)).error().message;
  };
  EXPECT_THAT(get_message("\n02.*", ""), HasSubstr("add up to 30"));
  EXPECT_THAT(get_message("\n02", "\n03"), HasSubstr("checksum"));
  EXPECT_THAT(get_message("12,2027-01", "12,2027-02"), HasSubstr("another payout"));
  EXPECT_THAT(get_message("^account", "name"), HasSubstr("no row is a header"));
}

TEST(PayoutFileTest, FindsAddedAndReorderedColumns) {
  const std::string edited = replace_all(make_csv(), "([^,\n]+),(.*)", "\"a, b\",$2,$1");
  EXPECT_EQ(PayoutFile::from_csv("Payout\n\n" + edited).value().to_csv({}), make_csv());
}

TEST(PayoutFileTest, DetectsReferenceThatSpreadsheetHasRewritten) {
  const auto verify = [](const char* reference, const char* file_name) {
    return PayoutFile::from_csv(replace_all(make_csv(), "2027-01", reference))
        ->verify_reference(file_name);
  };
  for (const char* name : {"2027-01.csv", "000004_2027-01.csv", "payout-2027-01 (1).csv"}) {
    EXPECT_TRUE(verify("2027-01", name)) << name;
    for (const char* reference : {"Jan-27", "2027-01-01", "01.01.2027", "46388", "2027", "ene-27",
                                  "janv.-27", "1-sty-27", "tammi.27"}) {
      EXPECT_FALSE(verify(reference, name)) << reference;
    }
  }
  EXPECT_TRUE(verify("spring-payout-2027", "any.csv"));
  EXPECT_TRUE(verify("spring-2027", "000004_spring-2027.csv"));
}

TEST(PayoutFileTest, LabelStaysText) {
  PayoutFile file = PayoutFile::from_csv(make_csv()).value();
  file.items[0].set_label("=1+\"2\"");
  file.items[1].set_label("Åsa, Malmö");
  const std::string csv = file.to_csv({"EUR", 100});
  EXPECT_THAT(csv, HasSubstr(",EUR,0.30,\"'=1+\"\"2\"\"\"\n"));
  EXPECT_THAT(csv, HasSubstr(",\"Åsa, Malmö\"\n"));
  EXPECT_EQ(PayoutFile::from_csv(csv).value().to_csv({}), make_csv());
}

}  // namespace
}  // namespace larkspur::ledger_app
