#include "apps/ledger/bank_export.hpp"

#include <gmock/gmock.h>

#include <regex>

#include "apps/ledger/csv_table.hpp"
#include "protocol/payment_code.hpp"
#include "testing/support/known_bug.hpp"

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
  for (const auto& [number, deposit] : rows->rows) {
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

TEST(BankExportTest, HoldsBackUnknownMarkInAnyColumnUntilItIsAccepted) {
  for (const std::string mark :
       {"Tapahtumalaji=Otto", "Valuta=SEK", "Info=Umsatz vorgemerkt", "Type=D",
        "Type=Transfer sent", "Type=Payment", "Status=not completed", "Ccy=752", "Details=DEBIT",
        "Debit/Credit=1", "X=$", "X=-"}) {
    const size_t index = mark.find('=');
    const std::string text = fmt::format("id,text,amount,{}\nA1,@,5.00,{}\n", mark.substr(0, index),
                                         mark.substr(index + 1));
    EXPECT_THAT(describe_rows(text), ElementsAre(HasSubstr("--accept '" + mark + "'")));
    EXPECT_THAT(describe_rows(text, {.accepted_cells = {mark + "x"}}),
                ElementsAre(HasSubstr("--accept")));
    EXPECT_THAT(describe_rows(text, {.accepted_cells = {mark}}), ElementsAre("2 A1 500"));
  }
}

TEST(BankExportTest, NeutralTypeIsInDoubtBesideIncomingOnes) {
  EXPECT_THAT(describe_rows("id,text,amount,type\nA1,@,5.00,Transfer\n"), ElementsAre("2 A1 500"));
  EXPECT_THAT(describe_rows("id,text,amount,type\nA1,@,5.00,Transfer\nA2,@,6.00,Deposit\n"),
              ElementsAre(HasSubstr("outgoing"), "3 A2 600"));
}

TEST(BankExportTest, OrdinaryExportsNeedNoOption) {
  EXPECT_THAT(
      describe_rows(
          "Auftragskonto;Buchungstag;Buchungstext;Verwendungszweck;Referenz;"
          "Beguenstigter/Zahlungspflichtiger;BIC (SWIFT-Code);Betrag;W\xe4hrung;Info\n"
          "DE02;08.01.27;GUTSCHR. UEBERWEISUNG;@;A1;M\xfcller;BYLADEMM;5,00;EUR;Umsatz gebucht\n"),
      ElementsAre("2 A1 500"));
  EXPECT_THAT(
      describe_rows(
          "Date,TimeZone,Name,Type,Status,Currency,Amount,Transaction ID,Note,Balance Impact\n"
          "1/8/2027,CET,Lee,General Payment,Completed,EUR,5.00,A1,@,Credit\n"
          "1/8/2027,CET,Kim,Express Checkout,Completed,EUR,-5.00,A2,@,Debit\n"),
      ElementsAre("2 A1 500"));
}

TEST(BankExportTest, RefusesAnotherCurrencyAnywhereAboveTheRows) {
  EXPECT_THAT(describe_rows("Currency;USD\nid;text;amount\nA1;@;5.00\n"),
              ElementsAre(HasSubstr("USD")));
  EXPECT_THAT(describe_rows("id,text,Amount (\xa3)\nA1,@,5.00\n"), ElementsAre(HasSubstr("£")));
  EXPECT_THAT(describe_rows("id,text,amount,Balance CHF\nA1,@,5.00,9\n"),
              ElementsAre(HasSubstr("CHF")));
  EXPECT_THAT(describe_rows("id,text,amount_usd\nA1,@,5.00\n", {.amount_column = "amount_usd"}),
              ElementsAre(HasSubstr("another currency")));
}

TEST(BankExportTest, NameIsNoCurrencyAndTotalIsNoHeading) {
  EXPECT_THAT(describe_rows("Account holder,Ron Weber\nPending amount,0.00\n"
                            "id,text,amount,Pending\nA1,@,5.00,false\n"),
              ElementsAre("4 A1 500"));
}

TEST(BankExportTest, UnknownTypeOfUnsettledTransferIsHeldBack) {
  const auto rows =
      describe_rows("id,text,amount,Debit/Credit,Type\nA1,@,5.00,Credit,Katevaraus\n");
  ASSERT_EQ(rows.size(), 1);
  EXPECT_THAT(rows[0], HasSubstr("--accept 'Type=Katevaraus'"));
}

TEST(BankExportTest, OrdinaryTypeOrCompletedStatusNeedsNoOption) {
  for (const char* cells : {"FPI,", "SEPA Credit Transfer,", "Echtzeitüberweisung,", "ACH_CREDIT,",
                            "Dauerauftragsgutschr,", "166,", "Tilisiirto,Booked"}) {
    EXPECT_THAT(describe_rows(fmt::format("id,text,amount,Type,Status\nA1,@,+5.00,{}\n", cells)),
                ElementsAre("2 A1 500"));
  }
}

TEST(BankExportTest, RowsBelowUnknownHeadingAreHeldBack) {
  EXPECT_THAT(describe_rows("Film Bank\nid,text,amount\nOpening balance,,\nTransfers,,\n"
                            "Deposits,,\nA1,@,5.00\n,thank you,\nA2,@,6.00\nKatevaraukset,,\n"
                            "A3,@,7.00\nBooked,,\nA4,@,8.00\n"),
              ElementsAre("6 A1 500", "8 A2 600", HasSubstr("heading in row 9"), "12 A4 800"));
}

TEST(BankExportTest, DateIsNoUnknownHeading) {
  EXPECT_THAT(describe_rows("date,id,text,amount\n5 January 2027,,,\n5.1.27,A1,@,5.00\n"),
              ElementsAre("3 A1 500"));
}

TEST(BankExportTest, HeadingWithTotalHoldsRowsBack) {
  for (const char* heading :
       {"In progress,Total: 5.00", "In progress,not included in balance", "In progress,5.00",
        "In progress (total 5.00),", "Not included in balance,", "Pending,5.00", "Pending,-"}) {
    EXPECT_THAT(describe_rows(fmt::format("id,text,amount\n{},\nA1,@,5.00\n", heading)),
                testing::Contains(HasSubstr("heading in row 2")))
        << heading;
  }
}

TEST(BankExportTest, PageNumberWeekdayOrTotalHoldsNoRowBack) {
  for (const char* note :
       {"Page 1 of 2,", "Seite 1 von 2,", "Monday 4 January 2027,", "Mo 04.01.2027,",
        "Balance brought forward,", "Opening balance (EUR),9.00", "Alter Kontostand,",
        "4.1.2027,Closing balance", "Pending amount,0.00"}) {
    EXPECT_THAT(describe_rows(fmt::format("date,text,id,amount\n{},,\n4.1.27,@,A1,5.00\n", note)),
                ElementsAre("3 A1 500"))
        << note;
  }
}

TEST(BankExportTest, StatusInAnyCellOrWithExplanationHoldsRowsBack) {
  for (const char* heading :
       {"Pending - not yet booked,,", "Pending (not included in balance),,",
        "Vorgemerkte Umsätze (nicht im Saldo enthalten),,",
        "Pending transactions for account no. 1234,,", "Not yet booked,Total,7.00",
        "In progress,Total,7.00", "Pending transactions (1),Total,7.00",
        "Pending transactions (1),,7.00", "08.01.2027,Pending total,7.00",
        "Incoming transfers,Pending,", "Total,Pending,7.00", "Today,In progress,",
        "Pending,,-7.00"}) {
    EXPECT_THAT(describe_rows(fmt::format("id,text,amount\n{}\nA1,@,5.00\n", heading)).back(),
                HasSubstr("heading in row 2"))
        << heading;
  }
  for (const char* first : {"Status,Pending", "Pending transactions,7.00"}) {
    for (const char* second : {"Yesterday,Booked", "Transactions"}) {
      EXPECT_THAT(describe_rows(
                      fmt::format("{}\nid,text,amount\nB1,@,7.00\n{}\nid,text,amount\nA1,@,5.00\n",
                                  first, second))
                      .front(),
                  HasSubstr("heading in row 1"))
          << first << ", " << second;
    }
  }
}

TEST(BankExportTest, TextOfTransferIsNoHeading) {
  const auto describe_last_row = [](const char* heading, const std::string& row) {
    return describe_rows(
               fmt::format("Date,Description,ID,Paid out,Paid in\n{},,,,\n{}\n8/1/27,@,B1,,7.00\n",
                           heading, row))
        .back();
  };
  for (const char* text : {"Rent paid", "Book shop", "Refund to Lee", "Hosting USD 12.00"}) {
    for (const char* cells : {"C1,3.00,", ",3.00,", ",,3.00"}) {
      const std::string row = fmt::format("07/01/2027,{},{}", text, cells);
      EXPECT_THAT(describe_last_row("Pending", row), HasSubstr("heading in row 2")) << row;
      EXPECT_EQ(describe_last_row("Transactions", row), "4 B1 700") << row;
    }
  }
}

TEST(BankExportTest, NameNegatedStatusOrBalanceHoldsNoRowBack) {
  EXPECT_THAT(describe_rows(
                  "DE02120300000000202051,Return Films\nid,text,amount\nNo pending transactions,,\n"
                  "Opening ledger balance,,9.00\nBalance excluding pending items,,9.00\nRefund to "
                  "Lee,,-3.00\nA1,@,5.00\n"),
              ElementsAre("7 A1 500"));
}

TEST(BankExportTest, OnlyDateColumnsDateRow) {
  const auto get_time = [](const char* cells) {
    const std::string text = fmt::format("Date,Value date,Memo,text,id,amount\n{},{},A1,5.00\n",
                                         cells, format_payment_code({{{1}}}));
    return parse_bank_export(text, {}, {"EUR", 100})
        .value()
        .rows.at(0)
        .deposit.value()
        .min_unix_time_s();
  };
  constexpr int64_t kExpectedTime = 1'799'366'400;  // 8 January 2027.
  EXPECT_EQ(get_time("2027-01-08,09.01.27,20-11-45"), kExpectedTime);
  for (const char* cells :
       {"08 Jan 2027,,20-11-45", "20270108,,09.03.2027 shoot", "08 Jan 2027,2027-03-09,"})
    EXPECT_EQ(get_time(cells), 0) << cells;
  EXPECT_LT(get_time("26-12-30,,"), kExpectedTime);
}

TEST(BankExportTest, UnknownTitleOfUnsettledTransfersHoldsThemBack) {
  const auto rows = describe_rows("Katevaraukset\nid,text,amount\nA1,@,5.00\n");
  ASSERT_EQ(rows.size(), 1);
  EXPECT_THAT(rows[0], HasSubstr("heading"));
}

TEST(BankExportTest, OrdinaryOrAcceptedTitleHoldsNoRowBack) {
  const std::string rows = "\nid,text,amount\nA1,@,5.00\n";
  for (const char* title :
       {"Film Bank", "Umsatzanzeige", "Statement of Film Collective", "Owner,Anna Berg",
        "Owner: Anna Berg", "DE02120300000000202051", "January 2027"})
    EXPECT_THAT(describe_rows(title + rows), ElementsAre("3 A1 500")) << title;
  EXPECT_THAT(describe_rows("Nordea" + rows), ElementsAre(HasSubstr("--accept")));
  EXPECT_THAT(describe_rows("Nordea" + rows, {.accepted_cells = {"nordea"}}),
              ElementsAre("3 A1 500"));
  EXPECT_THAT(describe_rows("Nordea\nid,text,amount,Status\nA1,@,5.00,Booked\n"),
              ElementsAre("3 A1 500"));
}

// "Tila" means status, and this bank's code for a pending transfer is 2.
TEST(BankExportTest, NumericCodeOfUnsettledTransferHoldsItBack) {
  const auto rows = describe_rows("id,text,amount,Tila\nA1,@,5.00,2\n");
  ASSERT_EQ(rows.size(), 1);
  EXPECT_KNOWN_BUG(rows[0].contains("--accept"));
}

TEST(BankExportTest, AccountsForEveryRow) {
  const auto result = parse_bank_export(
      "date,id,text,amount\n2027-01-02,A1,rent,-5.00\n2027-01-03,,RF9001,5.00\n"
      "2027-01-04,A3,gift,\"5,-\"\n2027-01-31,,Closing balance,5.00\n",
      {}, {"EUR", 100});
  ASSERT_TRUE(result);
  EXPECT_THAT(result->outgoing_row_numbers, ElementsAre(2));
  EXPECT_THAT(result->rows, ElementsAre(testing::Field(&BankRow::number, 3),
                                        testing::Field(&BankRow::number, 4)));
  EXPECT_THAT(result->note_row_numbers, ElementsAre(5));
}

TEST(BankExportTest, RefusesRowsThatTheHeaderDoesNotDescribe) {
  EXPECT_THAT(describe_rows("id;text;amount\nA1;\"Dune @;5.00\nA2;@ Dune\";7.00\n"),
              ElementsAre(HasSubstr("row 2: a quotation mark joins")));
  EXPECT_THAT(
      describe_rows("id,text,amount,balance\nA1,@,5.00,9\nid,text,balance,amount\nA2,@,900,5\n"),
      ElementsAre(HasSubstr("row 3 is a header")));
  EXPECT_THAT(describe_rows("A1,@,5.00\nid,text,amount\nA2,@,6.00\n"),
              ElementsAre(HasSubstr("above the header"), "3 A2 600"));
}

TEST(BankExportTest, DecimalPlacesDoNotTurnUnitsIntoCurrency) {
  EXPECT_THAT(describe_rows("account,amount,reference\n@,5000.00,A1\n@,EUR 5.00,A2\n",
                            {.bare_number = BareNumber::kUnits}),
              ElementsAre(HasSubstr("whole number of units"), "3 A2 500"));
}

TEST(BankExportTest, TextCellHasNoFormulaUnderAnyDelimiter) {
  EXPECT_EQ(format_text_cell("a;=1;b| +2\t\"@c"), "\"a;'=1;b|' +2\t'\"\"@c\"");
}

}  // namespace
}  // namespace larkspur::ledger_app
