#include "apps/ledger/bank_export.hpp"

#include <gmock/gmock.h>

#include <regex>

#include "protocol/payment_code.hpp"

namespace larkspur::ledger_app {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

// Returns one line per row or error. "@" in `text` stands for a payment code.
std::vector<std::string> describe_rows(const std::string& text,
                                       const BankExportFormat& format = {}) {
  const std::string code = format_payment_code({{{1}}}).insert(8, " ");
  const auto rows =
      parse_bank_export(std::regex_replace(text, std::regex("@"), code), format, {"EUR", 100});
  if (!rows) return {rows.error().message};
  std::vector<std::string> lines;
  for (const auto& [number, deposit] : *rows) {
    lines.push_back(deposit
                        ? fmt::format("{} {} {}", number, deposit->reference(), deposit->amount())
                        : deposit.error().message);
  }
  return lines;
}

TEST(BankExportTest, ReadsIncomingTransfersOfGermanExport) {
  EXPECT_THAT(describe_rows("Konto;DE02\r\n\r\nName;Verwendungszweck;Referenz;Betrag (EUR)\r\n"
                            "M\xfcller;\"Dorf; @\r\ndanke\";A1;\"1.234,50\"\r\n"
                            "Miete;@;A2;-300,00\r\nLee;@;A3;50\r\nSumme;;;984,50\r\n"),
              ElementsAre("4 A1 123450", "6 A3 5000"));
}

TEST(BankExportTest, SkipsDebitWithPositiveAmount) {
  EXPECT_THAT(describe_rows("id,text,Debit/credit,amount\nA1,@,Debit,5.00\nA2,@,Credit,6.00\n"),
              ElementsAre("3 A2 600"));
  EXPECT_THAT(describe_rows("id,text,Paid out,Paid in\nA1,@,5.00,\nA2,@,,6.00\nA3,@,,\n"),
              ElementsAre("3 A2 600", HasSubstr("amount ''")));
}

TEST(BankExportTest, AsksWhatWholeNumbersCount) {
  const std::string text = "account,amount,reference\n@,50,A1\n";
  EXPECT_THAT(describe_rows(text), ElementsAre(HasSubstr("--amounts-in")));
  EXPECT_THAT(describe_rows(text, {.bare_number = BareNumber::kUnits}), ElementsAre("2 A1 50"));
}

TEST(BankExportTest, NamesCauseOfEachRowThatItCannotCredit) {
  EXPECT_THAT(
      describe_rows(
          "id,text,amount,currency\nA1,gift,5.00,EUR\nA2,@,5.00,USD\n"
          "A3,@,1.500,EUR\na3,@,5.00,EUR\n2.02E+15,@,5.00,EUR\n@,,5.00,EUR\nA4,@,5,00,EUR\n"),
      ElementsAre(HasSubstr("no valid payment code"), HasSubstr("currency USD"),
                  HasSubstr("ambiguous"), HasSubstr("same reference as row 4"),
                  HasSubstr("rounded"), HasSubstr("--reference-column"), HasSubstr("more cells")));
  EXPECT_THAT(describe_rows("id,text,amount\nA1,\"@,5.00\nA2,@,6.00\n"),
              ElementsAre(HasSubstr("not closed")));
}

TEST(BankExportTest, CreditsOnlyCompletedTransfers) {
  EXPECT_THAT(describe_rows("id,text,amount,Status\nA1,@,5.00,Declined\nA2,@,6.00,PENDING\n"
                            "A3,@,7.00,Completed\n"),
              ElementsAre(HasSubstr("'Declined'"), HasSubstr("'PENDING'"), "4 A3 700"));
}

TEST(BankExportTest, RefusesAnotherCurrencyInHeader) {
  EXPECT_THAT(describe_rows("id,text,Amount (USD)\nA1,@,5.00\n"), ElementsAre(HasSubstr("USD")));
  EXPECT_THAT(describe_rows("id,text,Amount [£]\nA1,@,5.00\n"), ElementsAre(HasSubstr("£")));
  EXPECT_THAT(describe_rows("id,text,Amount (€)\nA1,@,5.00\n"), ElementsAre("2 A1 500"));
}

TEST(BankExportTest, RefusesReferenceThatLaterTransfersRepeat) {
  EXPECT_THAT(describe_rows("reference,text,amount\nNOTPROVIDED,@,5.00\n"
                            "Monthly storage fee,@,5.00\n"),
              ElementsAre(HasSubstr("--reference-column"), HasSubstr("--reference-column")));
}

TEST(BankExportTest, SepaTagIsNoRoundedNumber) {
  EXPECT_THAT(describe_rows("id,text,amount\nA1 ABWE+Lee,@,5.00\n"),
              ElementsAre("2 A1 ABWE+Lee 500"));
}

}  // namespace
}  // namespace larkspur::ledger_app
