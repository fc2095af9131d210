#include "common/protocol/currency.hpp"

#include <gmock/gmock.h>

#include "common/protocol/payment_code.hpp"

namespace larkspur {
namespace {

using testing::HasSubstr;

Currency get_euro() { return {"EUR", 10'000'000}; }

TEST(CurrencyTest, FormatsExactlyAndParsesBack) {
  for (const auto& [value, text] :
       std::initializer_list<std::pair<int64_t, std::string_view>>{{42'000'000, "EUR 4.20"},
                                                                   {0, "EUR 0.00"},
                                                                   {100, "EUR 0.00001"},
                                                                   {12'340'000, "EUR 1.2340"},
                                                                   {10'000, "EUR 0.001"}}) {
    EXPECT_EQ(format_amount({value}, get_euro()), text);
    EXPECT_EQ(parse_amount(text, get_euro()), Amount{value});
  }
  EXPECT_EQ(format_amount({-5'000'000}, get_euro()), "EUR -0.50");
  EXPECT_EQ(format_amount({42}, {}), "42");
}

TEST(CurrencyTest, ParsesAmountsAsPeopleWriteThem) {
  for (const char* text : {"EUR 1234.50", "eur1,234.5", "1.234,50\u00a0€", "1\u202f234,50 EUR",
                           "+1’234.50", "1234,5", "12345000000", "12,345,000,000"}) {
    EXPECT_EQ(parse_amount(text, get_euro()), Amount{12'345'000'000}) << text;
  }
  EXPECT_EQ(parse_amount("5 EUR", get_euro()), Amount{50'000'000});
  EXPECT_EQ(parse_amount("5", get_euro(), BareNumber::kCurrency), Amount{50'000'000});
}

TEST(CurrencyTest, NamesCauseOfRefusal) {
  const auto get_message = [](std::string_view text) {
    const auto amount = parse_amount(text, get_euro());
    return amount ? "" : amount.error().message;
  };
  EXPECT_THAT(get_message("EUR 1.500"), HasSubstr("write 'EUR 1500' or 'EUR 1.5000'"));
  EXPECT_THAT(get_message("0.00000001"), HasSubstr("more than 7 decimal places"));
  EXPECT_THAT(get_message("EUR 9999999999999"), HasSubstr("too large"));
  for (const char* text : {"USD 4.20", "$4.20", "-4.20", "(4.20)", "", "EUR", "1,23,4", "1.2.3",
                           ".5", "4.2E+07", "12 34"}) {
    EXPECT_THAT(get_message(text), HasSubstr("not a positive amount of EUR")) << text;
  }
  EXPECT_THAT(parse_amount("5.00", {}).error().message, HasSubstr("names no currency"));
}

TEST(PaymentCodeTest, SurvivesRetypingButNoTypingError) {
  const AccountId account{{{0x00, 0x44, 0x32, 0x14, 0xc7, 0x42, 0x54, 0xbf}}};
  const std::string code = format_payment_code(account);
  EXPECT_EQ(code, "RF900123456789AB");
  EXPECT_EQ(parse_payment_code("rf90 ol23-4567 89ab."), account.to_text().substr(0, 15));
  for (size_t index = 0; index < code.size(); ++index) {
    EXPECT_FALSE(parse_payment_code(std::string(code).replace(index, 1, "Z"))) << index;
    EXPECT_FALSE(parse_payment_code(std::string(code).erase(index, 1))) << index;
  }
}

}  // namespace
}  // namespace larkspur
